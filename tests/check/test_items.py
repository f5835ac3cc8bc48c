"""An item is read only on its own series. In each story the checker agrees with the gate, and then catches a
gate that reads others' series."""

from unittest import mock

import pytest
from msgspec.structs import replace

from galewatch.evidence.items import Items
from galewatch.evidence.ownership import Ownership
from galewatch_lab.check import api
from galewatch_lab.check.judge import judge
from galewatch_lab.check.policy import REFERENCE, Condition, Kind, Param, Premise, Signal, Threshold
from tests.check.scene import INVENTORY
from tests.check.test_stories import Story

UNIT = {"unit": Param(label="name")}
PROBE = Signal("instance")


class PodStory(Story):
    """`fix` rests on the signal `down`, of the service web's pods p0, p1 and p2."""

    def __init__(self, target, params, undone_on=None, probe=PROBE):
        signals = {"down": Signal("instance"), "probe": probe}
        conditions = {name: Condition(name, Threshold(above=0.5), Threshold(below=0.5)) for name in signals}
        actions = {"fix": Kind(target, [Premise("down", "firing")], params=params, settles_s=20)}
        if undone_on:
            actions["unfix"] = Kind(target, [Premise(undone_on, "clear")], undoes="fix")
        super().__init__(
            replace(REFERENCE, signals=signals, conditions=conditions, actions=actions, rules={})
        )
        self.run_pods("p0 p1 p2")

    def run_pods(self, pods):
        listed = [api.Instance(pod, "h0") for pod in pods.split()]
        self.change(api.Patch(services=[replace(INVENTORY.services[0], hosts=["h0"], instances=listed)]))

    def report(self, pods, signal, seconds, unit=None, **said):
        labels = unit and {"name": unit}
        for _ in range(seconds):
            self.wait(1)
            self.send(
                [
                    api.Event(self.time, signal, service="web", instance=pod, labels=labels, **said)
                    for pod in pods.split()
                ]
            )


def another_units_probe_is_healthy():
    story = PodStory("service", UNIT, undone_on="probe")
    story.report("p0 p1 p2", "down", 15, "a", value=1.0)
    story.report("p0 p1 p2", "probe", 30, "b", value=0.0)
    return story


def another_unit_logs_no_errors():
    story = PodStory("service", UNIT, "probe", Signal("instance", pattern="error", within_s=5))
    story.report("p0 p1 p2", "down", 15, "a", value=1.0)
    story.report("p0 p1 p2", "probe", 30, "b", text="fine")
    return story


def a_fixed_pod_leaves_among_healthy_ones():
    story = PodStory("instance", {}, undone_on="down")
    story.report("p0", "down", 15, value=1.0)
    story.report("p1 p2", "down", 5, value=0.0)
    story.run_pods("p1 p2")
    story.report("p1 p2", "down", 40, value=0.0)
    return story


def a_units_pods_give_way_to_some_without_it():
    story = PodStory("service", UNIT)
    story.report("p0 p1 p2", "down", 5, "a", value=1.0)
    story.wait(5)
    story.report("p0 p1 p2", "down", 3, "a", value=0.0)
    story.run_pods("p3")
    story.report("p3", "down", 40, "b", value=0.0)
    return story


def reads_all_variants():
    def bearing(owners, _, census, series, is_a_guard):
        return owners.variants(series, census.premise.condition)

    return mock.patch.object(Ownership, "bearing", bearing)


def splits_no_pattern():
    return mock.patch("galewatch.policy.parse.with_split_patterns", lambda policy: policy)


def reads_the_rest_once_it_has_left():
    of, has_left = Items.of, Items.has_left
    return mock.patch.multiple(
        Items,
        has_left=lambda *_: False,
        of=lambda items, item: items._whole if has_left(items, item) else of(items, item),
        for_a_vote=lambda items, item: items.of(item),
    )


def takes_old_pods_for_successors():
    successors = Items.successors

    def wrongly(items, item, _):
        return successors(items, item, dict.fromkeys(range(100), items._whole.time))

    return mock.patch.object(Items, "successors", wrongly)


@pytest.mark.parametrize(
    ("tell", "outcome", "bug", "check"),
    [
        (another_units_probe_is_healthy, None, reads_all_variants, "ADMISSIBLE"),
        (another_unit_logs_no_errors, None, splits_no_pattern, "ADMISSIBLE"),
        (a_fixed_pod_leaves_among_healthy_ones, "unknown", reads_the_rest_once_it_has_left, "ADMISSIBLE"),
        (a_fixed_pod_leaves_among_healthy_ones, "unknown", takes_old_pods_for_successors, "OUTCOME"),
        (a_units_pods_give_way_to_some_without_it, "unknown", reads_the_rest_once_it_has_left, "OUTCOME"),
    ],
)
def test_no_other_series_speaks_for_an_item(tell, outcome, bug, check):
    story = tell()
    assert story.taken() == [("fix", "web")]
    assert [story.outcomes.get(act.number) for act in story.actions.values()] == [outcome]
    with bug():
        story = tell()
    assert check in judge(story.record()).broken
