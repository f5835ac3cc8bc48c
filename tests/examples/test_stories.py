"""Each example runbook acts when its source would, and otherwise does not."""

import json

import pytest

from galewatch.policy.parse import parse_policy
from galewatch.policy.verbs import verb_problem
from galewatch.runner.commands import ExecuteRequest, read_commands
from tests.examples.files import FOLDER, NAMES, merged, policy_text, runner_file
from tests.examples.playback import prometheus_with
from tests.examples.stories import STORIES


@pytest.fixture(scope="module")
def play(tmp_path_factory):
    with prometheus_with(STORIES, tmp_path_factory.mktemp("prometheus")) as play:
        yield play


@pytest.mark.parametrize("story", STORIES, ids=lambda story: f"{story.runbook}: {story.name}")
def test_story(play, story):
    site = play(story)
    minutes = {one.number: int(one.time - site.began) // 60 for one in site.decisions}
    ran = [one for one in site.actions.values() if one.state == "done"]
    acts = [
        f"{minutes[one.number]} {one.kind} {one.target}"
        + "".join(f" {name}={value}" for name, value in sorted(one.params.items()))
        for one in ran
    ]
    pages = {page.key for page in site.pages}
    withheld = {one.rule or one.outcome for one in site.decisions if one.outcome != "act"}

    assert site.heard or story.nodes
    assert (acts, pages, withheld) == (story.acts, set(story.pages), set(story.withheld))
    for one in ran:
        if site.policy.actions[one.kind].actuator and story.runbook != "starter":
            command = read_commands(runner_file(story.runbook))[one.kind]
            assert one.target in command.arguments(
                ExecuteRequest(one.id, 1, 1, one.kind, one.target, one.params)
            )


@pytest.mark.parametrize("name", [*NAMES, "starter"])
def test_each_has_a_story_in_which_it_acts_and_one_in_which_it_does_not(name):
    assert {bool(story.acts) for story in STORIES if story.runbook == name} == {True, False}


def test_they_can_be_pasted_into_one_policy_whose_actuators_can_do_every_kind():
    policy = parse_policy(json.dumps(merged(map(policy_text, NAMES))).encode())
    commands = {kind for path in FOLDER.glob("*.runner.yaml") for kind in read_commands(path)}

    assert policy.named_actuators() == dict.fromkeys(commands, "actuator.scripts")
    assert not any(verb_problem(kind, policy.actions[kind]) for kind in policy.actions.keys() - commands)
