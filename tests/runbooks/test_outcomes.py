"""`settles_s`, and how each action is judged."""

import asyncio
import json
from functools import partial

import pytest

from galewatch.gate import records
from galewatch.gate.history.files import Files
from galewatch.gate.history.reader import HistoryReader
from galewatch.gate.history.rows import CHUNK_ROWS, History, HistoryRow
from galewatch.gate.output import Output
from tests.gate.rig import Rig
from tests.runbooks.site import Site

FAULTY = """format: 1
signals: {hw_errors: {of: host}, busy: {of: host}}
conditions:
  bad: {signal: hw_errors, fires: {above: 10}, clears: {below: 1}}
  busy: {signal: busy, fires: {above: 10}, clears: {below: 1}}
actions:
"""
WHEN = "target: host, when: [{condition: bad, is: firing}]"


def rig_with(*kinds):
    rig = Rig((FAULTY + "".join(f"  {kind}\n" for kind in kinds)).encode())
    rig.fail("h1")
    return rig


def restarted(more=", settles_s: 30"):
    rig = rig_with(f"restart: {{{WHEN}{more}}}")
    rig.do("restart", "h1")
    return rig, rig.last_act()


def go_on(rig, seconds, value=50):
    for _ in range(seconds // 2):
        rig.send("hw_errors", value, host="h1")
        rig.wait(2)


def no_better(rig):
    return sorted(key for key in rig.pages if key.startswith("no better"))


@pytest.mark.parametrize(("value", "outcome"), [(0, "helped"), (50, "did_not_help"), (5, "did_not_help")])
@pytest.mark.parametrize(("more", "settles_s", "late_s"), [(", settles_s: 30", 30, 4), ("", 60, 12)])
def test_an_action_is_judged_once_after_its_settling_time(value, outcome, more, settles_s, late_s):
    rig, act = restarted(more)
    go_on(rig, settles_s - 2, value)
    assert rig.judged == []
    go_on(rig, 2 + late_s, value)
    assert rig.judged == [(act.number, outcome)]
    go_on(rig, 20, 50 - value)
    assert len(rig.judged) == 1


def test_a_kind_is_not_repeated_and_nobody_is_paged_until_it_has_been_judged():
    rig, _ = restarted(", settles_s: 100")
    go_on(rig, 98)
    assert (rig.vote("restart", "h1"), no_better(rig)) == (["act"], [])
    go_on(rig, 10)
    assert (rig.vote("restart", "h1"), no_better(rig)) == (["act", "act"], ["no better restart"])


def test_a_symptom_that_fires_only_on_older_samples_is_no_verdict():
    rig, act = restarted()
    go_on(rig, 28)
    for _ in range(10):
        rig.wait(10)
    assert rig.judged == []
    rig.wait(30)
    assert rig.judged == [(act.number, "unknown")]


def test_a_run_that_is_clearing_at_the_settling_time_is_waited_for():
    rig, act = restarted()
    go_on(rig, 30)
    rig.wait(1)
    go_on(rig, 6, 0)
    assert rig.judged == [(act.number, "helped")]


def test_a_host_that_recovers_and_then_falls_silent_was_not_seen_to_be_helped():
    rig, act = restarted(", settles_s: 200")
    rig.heal("h1")
    rig.wait(0)
    rig.wait(150)
    rig.wait(51)
    assert rig.judged == [(act.number, "unknown")]


def test_that_holds_with_no_settles_s_too():
    site = Site(FAULTY.removeprefix("format: 1") + f"  restart: {{{WHEN}}}\nunknown_after_s: 25")
    site.report("hw_errors", 6, h1=50)
    site.report("hw_errors", 10, h1=0)
    site.wait(60)
    assert site.outcomes == {1: "unknown"}


def test_another_premise_that_nothing_reports_does_not_hide_a_recovery():
    when = "[{condition: bad, is: firing}, {condition: busy, is: clear}]"
    policy = FAULTY.replace("busy: {of: host}", "busy: {of: instance}")
    rig = Rig(f"{policy}  restart: {{target: host, when: {when}, settles_s: 10}}".encode())
    rig.fail("h1")
    rig.do("restart", "h1")
    go_on(rig, 14, 0)
    assert rig.judged == [(1, "helped")]


def test_only_firing_premises_are_the_symptom():
    when = "[{condition: bad, is: firing}, {condition: busy, is: clear}]"
    rig = rig_with(f"restart: {{target: host, when: {when}, settles_s: 10}}")
    rig.do("restart", "h1")
    rig.send("busy", 50, 50, 50, host="h1")
    go_on(rig, 14)
    assert rig.judged == [(1, "did_not_help")]


@pytest.mark.parametrize(
    ("is_aborted", "result", "outcome"),
    [
        (False, "failed", "did_not_help"),
        (False, "refused", "did_not_help"),
        (False, "overruled", "unknown"),
        (True, "failed", "unknown"),
        (True, "done", "unknown"),
    ],
)
def test_some_endings_are_judged_at_once(is_aborted, result, outcome):
    rig = rig_with(f"restart: {{{WHEN}, settles_s: 30}}")
    rig.vote("restart", "h1")
    rig.claim(act := rig.last_act())
    if is_aborted:
        rig.record(records.Approve(act.id, False))
    rig.result(act, result)
    assert rig.judged == [(act.number, outcome)]
    go_on(rig, 10)
    assert no_better(rig) == []


def test_an_unknown_action_settles_from_when_it_is_resolved():
    rig = rig_with(f"restart: {{{WHEN}, settles_s: 10}}")
    rig.vote("restart", "h1")
    rig.claim(act := rig.last_act())
    rig.result(act, "unknown")
    go_on(rig, 20)
    rig.record(records.Resolve(act.id, "done"))
    go_on(rig, 8)
    assert rig.judged == []
    go_on(rig, 6)
    assert rig.judged == [(act.number, "did_not_help")]


def test_a_target_that_leaves_makes_the_outcome_unknown():
    rig = rig_with(f"restart: {{{WHEN}}}")
    rig.patch(hosts=[{"id": "spare", "rack": "r1"}])
    rig.fail("spare")
    rig.do("restart", "spare")
    rig.patch(remove={"hosts": ["spare"]})
    assert rig.judged == [(rig.last_act().number, "unknown")]


def test_a_persons_action_has_no_outcome_but_is_left_to_settle():
    rig = rig_with(f"restart: {{{WHEN}, settles_s: 30}}")
    rig.request("restart", "h1")
    rig.finish()
    go_on(rig, 28)
    assert rig.vote("restart", "h1").count("act") == 1
    go_on(rig, 6)
    assert (rig.vote("restart", "h1").count("act"), rig.judged) == (2, [])


def test_an_outcome_is_read_with_its_action_wherever_each_is_kept(tmp_path):
    files, history, numbers = Files(tmp_path), History(), range(1, CHUNK_ROWS + 3)
    files.make_folder()
    history.actions.recent += [HistoryRow(number, 0.0, b'{"number":%d}' % number) for number in numbers]
    history.write_full_chunks(files)
    history.record(Output(judged=[(number, "helped") for number in reversed(numbers[1:])]))
    history.write_full_chunks(files)
    reader = HistoryReader(history, partial(asyncio.to_thread, files.content), Files(tmp_path, "index"))
    found = [json.loads(asyncio.run(reader.finished_action(number))) for number in (1, 2, 3, numbers[-1])]
    assert len(history.outcomes.chunks) == 1
    assert [one.get("outcome") for one in found] == [None, "helped", "helped", "helped"]


def replay_a_backlog(rig, value, **labels):
    """The sender is silent for most of the settling time, and is still catching up at its end."""
    rig.wait(22)
    for step in range(8):
        rig.send("hw_errors", value, host="h1", age_s=21 - step / 2, **labels)
        rig.wait(2)


@pytest.mark.parametrize("more", ["", ", params: {unit: {label: name}}"])
@pytest.mark.parametrize(("then", "outcome"), [(0, "helped"), (50, "did_not_help"), (None, "unknown")])
def test_an_outcome_waits_for_a_sender_that_is_catching_up(more, then, outcome):
    labels = {"labels": {"name": "a"}} if more else {}
    rig = Rig(f"{FAULTY}  restart: {{{WHEN}, settles_s: 30{more}}}\n".encode())
    rig.send("hw_errors", 50, 50, 50, host="h1", **labels)
    rig.do("restart", "h1", params={"unit": "a"} if more else {})
    replay_a_backlog(rig, 50, **labels)
    assert rig.judged == []
    for _ in range(70):
        if then is not None:
            rig.send("hw_errors", then, host="h1", **labels)
        rig.wait(2)
    assert rig.judged == [(rig.last_act().number, outcome)]
