import io

import pytest
from rich.console import Console

from galewatch_lab.check.api import Action, Decision, Status
from galewatch_lab.check.record import Execute
from galewatch_lab.demo import view
from galewatch_lab.demo.scene import Scene, Vote, Why
from galewatch_lab.demo.show import demo_workload
from galewatch_lab.fleet.script import Script

START = 1_000.0
MACHINES = ["n1", "n2", "n3", "n4", "n5"]


def decided_scene(executions):
    """The moment at which the interrupted incident has just been decided, with n1 dead."""
    script = Script(demo_workload(cores=2, seed=1, scale=None, duration_s=40))
    incident = script.incidents[0]
    now = START + incident.due_s + 0.01
    action = Action("a", script.action(incident.subject), script.fleet.names[incident.subject])
    decision = Decision(1, 9, now, "g/1", now, "act", 8, 8, action)
    executes = [Execute(now, "a", 1, 1, action.kind, action.target, {}, 200, now)] * executions
    statuses = {"n1": None, "n2": Status(True, "n2"), "n3": Status(True, "n2"), "n4": Status(False)}
    votes = [
        Vote(name, name != "n3", f"[red]view[/] of {name}", ["question", f"step of {name}"])
        for name in MACHINES
    ]
    return Scene(
        script, START, MACHINES, executes, statuses, [decision], Why(decision, votes), killed="n1"
    ), now


def draw(scene, now, height):
    console = Console(file=io.StringIO(), width=80, height=height)
    console.print(view.screen(scene, now, height))
    return console.file.getvalue()


@pytest.mark.parametrize("height", [24, 50])
def test_the_whole_story_fits_on_the_screen(height):
    scene, now = decided_scene(executions=1)
    screen = draw(scene, now, height)
    for expected in ("n1 killed", "n2 leader", "n3 ready", "n4 not ready", "ran once", "received it once"):
        assert expected in screen
    for name in MACHINES:
        assert f"[red]view[/] of {name}" in screen
        assert f"step of {name}" in screen


def test_an_action_that_ran_twice_is_shown_as_such():
    screen = draw(*decided_scene(executions=2), height=24)
    assert "ran 2 times" in screen
    assert "received it 2 times" in screen


@pytest.mark.parametrize("cores", [1, 2, 4, 8, 16, 64])
def test_every_host_size_has_a_sudden_incident_to_interrupt(cores):
    script = Script(demo_workload(cores, seed=1, scale=None, duration_s=40))
    incident = script.incidents[0]
    assert (incident.story, incident.start_s) == ("bad deploy", 20)
    assert script.series.period[script.series.of(incident.subject)[0]] < 0.5


def test_a_vote_on_an_earlier_question_is_marked():
    scene, now = decided_scene(executions=1)
    for vote in scene.spotlight.votes:
        vote.basis = 7 if vote.act else 3
    (marked,) = [line for line in draw(scene, now, 24).splitlines() if "Before the evidence changed" in line]
    assert "n3" in marked
