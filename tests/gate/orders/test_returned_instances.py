"""A veto outlasts an instance's absence, until the series that fired has recovered or been replaced."""

import random

import pytest

from tests.gate.orders.test_each_persons_word import POLICY, SPARE, Mounts

WHOLE_HOST = POLICY.replace("    params: {mount: {label: mount}}\n", "")


class Pods(Mounts):
    """Mount `a` of pod `p` is full, and its action has been decided."""

    def __init__(self, policy=POLICY, target="spare", params=None):
        super().__init__(policy.replace("used: {of: host}", "used: {of: instance}"))
        self.place("p")
        self.use("p", "a", 1)
        self.vote("seal", target, params={"mount": "a"} if params is None else params)
        assert self.live

    def place(self, *pods, version="v1"):
        other = self.gate.world.topology[min(self.gate.world.topology)]
        service = {"id": "store", "group": other.group, "tenant": other.tenant, "version": version}
        instances = [{"id": pod, "host": "spare"} for pod in pods]
        assert not self.patch(hosts=[SPARE], services=[service | {"instances": instances}]).error
        self.wait(1)

    def use(self, pod, mount, used, wait_s=11):
        labels = {"mount": mount}
        self.send("used", *[used] * 3, service="store", host="spare", instance=pod, labels=labels)
        if wait_s:
            self.wait(wait_s)

    def take_away(self, what):
        if what in ("pod", "pod, then host"):
            self.place()
        remove = {"services": ["store"] * ("service" in what), "hosts": ["spare"] * ("host" in what)}
        if what != "pod":
            assert not self.patch(remove=remove).error
        self.wait(30)


WAYS = "pod", "pod, then host", "service", "service and host"


@pytest.mark.parametrize("seed", range(8))
def test_only_the_series_that_fired_ends_the_veto(seed):
    rig, draw = Pods() if seed < 4 else Pods(WHOLE_HOST, params={}), random.Random(seed)
    rig.cancel("ada")
    for way in WAYS[seed % 4], *draw.choices(WAYS, k=2):
        rig.take_away(way)
        rig.place("p")
        for used in *draw.choices([0, 1], k=2), 0:
            rig.use("p", "b", used)
        assert rig.standing()
    rig.use("p", "a", 0)
    assert not rig.standing()


def test_a_veto_that_was_cast_during_the_absence_waits_too():
    rig = Pods(WHOLE_HOST, params={})
    rig.finish()
    rig.place()
    rig.request("unseal", "spare")
    rig.finish()
    assert rig.standing()
    rig.place("p")
    rig.use("p", "b", 0)
    assert rig.standing()


@pytest.mark.parametrize(("between", "pod", "version"), [("", "q", "v1"), ("pq", "q", "v1"), ("", "p", "v2")])
@pytest.mark.parametrize("by_mount", [False, True])
def test_a_healthy_replacement_ends_the_veto(between, pod, version, by_mount):
    """Only a veto for one mount needs the replacement to have that mount."""
    rig = Pods() if by_mount else Pods(WHOLE_HOST, params={})
    rig.cancel("ada")
    rig.place(*between)
    rig.place(pod, version=version)
    assert rig.standing()
    rig.use(pod, "a" if by_mount else "b", 0)
    assert not rig.standing()


@pytest.mark.parametrize("by_mount", [False, True])
@pytest.mark.parametrize("is_still_full", [False, True])
def test_a_veto_that_a_neighbour_ended_stands_again_when_its_instance_returns(by_mount, is_still_full):
    rig = Pods() if by_mount else Pods(WHOLE_HOST, params={})
    rig.cancel("ada")
    rig.place("p", "q")
    rig.place("q")
    rig.use("q", "a", 0)
    assert not rig.standing()
    rig.place("p", "q")
    rig.use("q", "a", 0)
    assert rig.standing()
    if is_still_full:
        rig.use("p", "a", 1)
        assert rig.standing()
    rig.use("p", "a", 0)
    assert not rig.standing()
    rig.place("q")
    rig.place("p", "q")
    assert not rig.standing()


def test_a_recovery_counts_though_the_instance_leaves_again_at_once():
    rig = Pods(WHOLE_HOST, params={})
    rig.cancel("ada")
    rig.place()
    rig.place("p")
    rig.use("p", "b", 0)
    rig.use("p", "a", 0, wait_s=0)
    rig.place()
    assert not rig.standing()


@pytest.mark.parametrize(
    ("of", "params"), [("service", {}), ("instance", {"instance": "p", "host": "spare"})]
)
def test_a_veto_on_the_service_or_the_instance_itself_waits_too(of, params):
    action = f"actions: {{seal: {{target: {of}, when: [{{condition: full, is: firing}}], timeout_s: 600}}}}"
    rig = Pods(POLICY.partition("actions:")[0] + action, "store", params)
    rig.cancel("ada")
    rig.take_away("pod")
    rig.place("p")
    for used in 0, 1, 0:
        rig.use("p", "b", used)
        assert rig.gate.memory.controls.holds
    rig.use("p", "a", 0)
    assert not rig.standing()
