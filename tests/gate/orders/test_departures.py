"""Once its target or a failing instance has left the inventory, only a person ends a veto."""

import random

import pytest
from msgspec.structs import replace

from galewatch.evidence.retraction import Retraction
from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.log.entries import Kind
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
        self.send("busy", 0, 0, 0, host="spare")
        if wait_s:
            self.wait(wait_s)

    def ends(self):
        return [hold.until for hold in self.gate.memory.controls.all_holds]

    def take_away(self, what):
        if what in ("pod", "pod, then host"):
            self.place()
        remove = {"services": ["store"] * ("service" in what), "hosts": ["spare"] * ("host" in what)}
        if what != "pod":
            assert not self.patch(remove=remove).error
        self.wait(30)


WAYS = "pod", "pod, then host", "service", "service and host"


def vetoed(by_mount):
    rig = Pods() if by_mount else Pods(WHOLE_HOST, params={})
    rig.cancel("ada")
    return rig


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("by_mount", [False, True])
@pytest.mark.parametrize(("pod", "version"), [("p", "v1"), ("q", "v1"), ("p", "v2")])
def test_no_sample_ends_it_and_it_pages_when_it_blocks(way, by_mount, pod, version):
    rig, params = vetoed(by_mount), {"mount": "a"} if by_mount else {}
    rig.take_away(way)
    rig.place(pod, version=version)
    for mount, used in ("b", 0), ("a", 0), ("a", 1), ("a", 0):
        rig.use(pod, mount, used)
    rig.wait(61)
    assert (rig.ends(), "old_veto seal" in rig.pages) == (["person"], False)
    rig.use(pod, "a", 1)
    assert rig.vote("seal", "spare", params=params)[-1] == "operator"
    rig.wait(61)
    assert "galewatch release spare --kind seal" in rig.pages["old_veto seal"].summary
    assert rig.hold("ada", False, prefix=rig.head).error is None
    assert rig.vote("seal", "spare", params=params)[-1] == "act"
    assert "old_veto seal" not in rig.pages


@pytest.mark.parametrize("by_mount", [False, True])
def test_a_recovery_still_ends_it_if_only_healthy_instances_have_left(by_mount):
    rig = vetoed(by_mount)
    rig.place("p", "q", "unheard")
    rig.use("q", "a", 0)
    rig.place("p")
    assert rig.ends() == ["recovery"]
    rig.use("p", "a", 0)
    assert not rig.ends()


def test_a_recovery_counts_though_the_instance_leaves_at_once():
    rig = vetoed(by_mount=False)
    rig.use("p", "a", 0, wait_s=0)
    rig.place()
    assert not rig.ends()


def test_another_failing_instances_departure_does_not_end_an_items_veto():
    """Bug 2750."""
    rig = vetoed(by_mount=True)
    rig.place("p", "q")
    rig.use("q", "a", 1)
    rig.place("q")
    rig.place("p", "q")
    rig.send("used", 1, service="store", host="spare", instance="p", labels={"mount": "a"})
    rig.place("p")
    rig.use("p", "a", 1)
    assert not rig.offer("a")


@pytest.mark.parametrize("is_halted", [False, True])
def test_an_absence_counts_however_brief_and_even_while_the_gates_are_halted(is_halted):
    rig = vetoed(by_mount=False)
    for _ in range(3 * is_halted):
        rig.take(rig.gate.set_aside(rig.entry(Kind.EVENTS, b"not a frame", 3)))
    assert rig.gate.memory.controls.is_halted == is_halted
    rig.place()
    rig.place("p")
    rig.use("p", "b", 0)
    assert rig.ends() == ["person"]


@pytest.mark.parametrize("seems_well", [False, True])
def test_a_departure_between_the_action_and_its_veto_counts(seems_well):
    rig = Pods(WHOLE_HOST, params={})
    rig.finish()
    rig.place("q")
    if seems_well:
        rig.use("q", "a", 0)
    rig.wait(3600)
    rig.gate = Gate(rig.gate.checkpoint())
    rig.request("unseal", "spare")
    rig.finish()
    rig.place("p")
    rig.use("p", "b", 0)
    rig.use("p", "a", 1)
    assert (rig.ends(), rig.vote("seal", "spare")[-1]) == (["person"], "operator")


def test_a_departure_before_the_vetoed_action_does_not_count():
    rig = Pods(WHOLE_HOST, params={})
    rig.finish()
    rig.place("q")
    rig.use("q", "a", 0)
    rig.do("unseal", "spare")
    rig.use("q", "a", 1)
    rig.vote("seal", "spare")
    rig.cancel("ada")
    assert rig.ends() == ["recovery"]


@pytest.mark.parametrize(("leaver", "until"), [("p", "person"), ("q", "recovery")])
def test_the_veto_on_one_instance_heeds_only_that_ones_departure(leaver, until):
    action = "actions: {seal: {target: instance, when: [{condition: full, is: firing}]}}"
    rig = Pods(POLICY.partition("actions:")[0] + action, "store", {"instance": "p", "host": "spare"})
    rig.cancel("ada")
    rig.place("p", "q")
    rig.use("q", "a", 1)
    rig.place(*{"p", "q"} - {leaver})
    assert rig.ends() == [until]


@pytest.mark.parametrize("shards", [0, 3])
@pytest.mark.parametrize("by_mount", [False, True])
@pytest.mark.parametrize("way", ["stays", "leaves", "returns", "returns with its host"])
def test_a_retraction_brings_back_a_veto_that_knows_of_departures_since_its_end(way, by_mount, shards):
    """Bug 3142."""
    rig = vetoed(by_mount)
    rig.gate = Gate(rig.gate.checkpoint(), shards=shards)
    rig.place("p", "q")
    rig.use("q", "a", 0)
    first = rig.head + 1
    rig.use("p", "a", 0)
    false_samples = Retraction([], first, rig.head, rig.time)
    assert not rig.ends()
    if way == "returns with its host":
        rig.take_away("service and host")
    rig.place(*"pq" if way == "stays" else "q")
    if way.startswith("returns"):
        rig.place("p", "q")
        rig.use("p", "b", 0)
    rig.use("q", "a", 0)
    assert not rig.record(records.Retract("used", {"service": "store"}, false_samples)).error
    rig.use("q", "a", 0)
    assert rig.ends() == ["recovery" if way == "stays" else "person"]


def test_a_resume_of_ones_own_stop_lifts_no_other_however_often_it_comes():
    """Bug 3143."""
    rig = Mounts()

    def resume(author, only_own=True):
        answer = rig.record(records.Stop(False, only_own, author=author, prefix=rig.head))
        rig.gate = Gate(rig.gate.checkpoint())
        return answer.error, [stop.author for stop in rig.gate.memory.controls.stops]

    def stop(*authors):
        for author in authors:
            rig.record(records.Stop(True, author=author))

    stop("ada", "agent", "bob", "admin")
    assert resume("bob") == (None, ["ada", "agent", "admin"])
    assert resume("bob") == ("conflict", ["ada", "agent", "admin"])
    assert resume("admin-0123abcd") == (None, ["ada", "agent"])
    assert resume("cy") == ("conflict", ["ada", "agent"])
    assert resume("ada", only_own=False) == (None, [])
    stop("ada")
    late = records.Stop(False, True, author="bob", prefix=rig.head)
    stop("bob")
    assert (rig.record(late).error, len(rig.gate.memory.controls.stops)) == ("stale", 2)


def test_a_host_that_returns_keeps_all_its_vetoes():
    rig = Mounts()
    for author, mount in ("ada", "a"), ("bob", "b"):
        rig.veto(author, mount)
    rig.leave_and_return()
    rig.veto("cy", "c")
    rig.fill(a=0, b=0, c=0)
    rig.wait(11)
    assert rig.standing() == {("ada", "a"), ("bob", "b")}


class Restraints:
    """What should stand, worked out from the steps alone. Each is kept with the step that placed it."""

    def __init__(self):
        self.stops, self.holds, self.veto = {}, {}, None
        self.has_departed = False


@pytest.mark.parametrize("seed", range(30))
def test_a_restraint_ends_only_by_a_later_release_its_full_time_or_a_recovery_with_no_departure(seed):
    rig, rng, expected = Pods(WHOLE_HOST, params={}), random.Random(seed), Restraints()
    pods, on_their_way = {"p": 1}, []

    def lift(order, given, prefix):
        """A lift with no prefix must lift nothing. One with a prefix may lift only what came before it."""
        named = {"prefix": prefix} if prefix else {"prefix": rig.head, "saw": "nothing"}
        answer = rig.record(replace(order, **named))
        if isinstance(order, records.Stop):
            expected.stops = {who: at for who, at in expected.stops.items() if not prefix or at > given}
        elif not answer.error:
            assert prefix
            if order.kind:
                assert expected.veto < given
                expected.veto = None
            else:
                assert expected.holds.pop(order.placed_by)[0] < given

    rig.cancel("ada")
    expected.veto = -1
    steps = ["sample", "offer", "send", "arrive"] * 3 + ["move", "stop", "hold", "clock", "restart"]
    for step in range(60):
        who, pod = rng.choice(["ada", "bob"]), rng.choice("pq")
        match rng.choice(steps):
            case "sample" if pod in pods:
                pods[pod] = rng.choice([0, 0, 1])
                for name, used in pods.items():
                    rig.use(name, "a", used, wait_s=0)
                rig.wait(11)
                if not (any(pods.values()) or expected.has_departed):
                    expected.veto = None
            case "move":
                if rng.random() < 0.2:
                    rig.take_away("service and host")
                    pods, expected.has_departed = {}, True
                elif pod in pods:
                    expected.has_departed |= bool(pods.pop(pod))
                else:
                    pods[pod] = 1
                rig.place(*pods)
                for name, used in pods.items():
                    rig.use(name, "a", used, wait_s=0)
            case "offer" if pods and all(pods.values()):
                rig.vote("seal", "spare")
                is_free = not (expected.stops or expected.holds) and expected.veto is None
                assert bool(rig.live) == is_free
                if is_free:
                    rig.cancel(who)
                    expected.veto, expected.has_departed = step, False
            case "stop":
                rig.record(records.Stop(True, author=who))
                expected.stops[who] = step
            case "hold":
                for_s, old = rng.choice([None, 7.5, 30.5]), expected.holds.get(who)
                rig.hold(who, kind=None, expires_s=for_s, prefix=rig.head, saw="nothing")
                ends = rig.steady + (for_s or 1e9)
                if not old or ends >= old[1] or not for_s:
                    expected.holds[who] = step, ends
            case "send":
                kind, whose = rng.choice([("seal", None), (None, who)])
                release = records.Hold("host", "spare", False, kind, placed_by=whose, author="cy")
                order = rng.choice([release, release, records.Stop(False, author="cy")])
                on_their_way.append((order, step, rng.choice([None, rig.head, rig.head])))
            case "arrive" if on_their_way:
                lift(*on_their_way.pop(rng.randrange(len(on_their_way))))
            case "clock":
                rig.time, rig.term = rig.time + rng.choice([3, 100, 3600]), rig.term + rng.choice([0, 1])
            case "restart":
                rig.gate = Gate(rig.gate.checkpoint())
        rig.wait(1)
        expected.holds = {who: hold for who, hold in expected.holds.items() if hold[1] > rig.steady}
        controls = rig.gate.memory.controls
        assert {stop.author for stop in controls.stops} == expected.stops.keys()
        assert {hold.author for hold in controls.all_holds if not hold.kind} == expected.holds.keys()
        assert any(hold.is_veto for hold in controls.all_holds) == (expected.veto is not None)
