"""What takes effect at its own position, and what waits for the end of its round."""

import contextlib

import msgspec
import pytest

from galewatch.gate import records
from galewatch.gate.decider.attempts import Attempts
from galewatch.gate.gate import Gate
from galewatch.gate.history.cadence import SEAL_EVERY_S
from galewatch.gate.history.rows import History
from galewatch.gate.server.fold import Failed
from galewatch.log.entries import Entry, Kind
from galewatch.log.ledger.attestations import Attested, Failure
from galewatch.policy.parse import parse_policy
from tests.gate.fold import GateFold
from tests.gate.rig import Rig, policy_with


class Rounds(Rig):
    is_open = False

    @contextlib.contextmanager
    def round(self, ends_with=None):
        """No tick comes until the block ends. Then one does, unless an order ends the round."""
        self.is_open = True
        yield
        self.is_open = False
        self.take(self.gate.apply([self.order_entry(ends_with) if ends_with else self.entry(Kind.TICK)]))

    def order_entry(self, order):
        return self.entry(Kind.RECORD, records.pack_record(order))

    def append(self, kind, payload=b"", count=1):
        if self.is_open:
            self.take(self.gate.apply([self.entry(kind, payload, count)]))
        else:
            super().append(kind, payload, count)


@pytest.fixture
def rig():
    return Rounds()


def pending_drain(rig, host="h5"):
    rig.fail(host)
    assert rig.vote("drain_host", host) == ["act"]
    return rig.last_act()


def test_a_decision_falls_at_the_tick_and_cites_each_vote_at_its_own_position(rig):
    with rig.round():
        rig.fail("h5")
        assert rig.vote("drain_host", "h5") == []
    (decision,) = rig.decisions
    assert (decision.outcome, decision.position) == ("act", rig.head)
    assert [voter.position for voter in decision.supporters] == [rig.head - 2, rig.head - 1]


def test_nothing_commits_on_a_symptom_that_ends_later_in_the_round(rig):
    with rig.round():
        rig.fail("h5")
        rig.vote("drain_host", "h5")
        rig.heal("h5")
    assert not rig.live


def test_a_claim_is_judged_on_all_the_evidence_of_its_round(rig):
    granted, cancelled = pending_drain(rig), pending_drain(rig, "h15")
    with rig.round():
        rig.claim(granted)
        rig.claim(cancelled)
        rig.send("burn_in", 1, host="h15")
        assert granted.state == "pending"
    assert (granted.state, granted.claimed_position) == ("claimed", rig.head)
    assert (cancelled.state, cancelled.finished_position) == ("cancelled", rig.head)


def test_an_order_needs_no_tick_and_comes_after_the_claims_of_its_round(rig):
    claimed, unclaimed = pending_drain(rig), pending_drain(rig, "h15")
    with rig.round(ends_with=records.Stop(True)):
        rig.claim(claimed)
    assert (claimed.state, bool(claimed.abort), unclaimed.state) == ("claimed", True, "cancelled")


def test_a_new_policy_that_ends_a_round_loses_none_of_its_claims_and_results(rig):
    ending, starting = pending_drain(rig), pending_drain(rig, "h15")
    rig.claim(ending)
    policy = parse_policy(policy_with(signals=["other: {of: host}"]))
    with rig.round(ends_with=records.Configure(rig.gate.world.version, "c", policy, "", b"", [])):
        rig.result(ending, "done")
        rig.claim(starting)
    assert "other" in rig.gate.world.policy.signals
    assert (ending.state, starting.state) == ("done", "claimed")
    assert [row.number for row in fold(rig.entries)[0].history.actions.recent] == [ending.number]


@pytest.mark.parametrize("last_step", ["none", "claim", "void"])
def test_half_a_round_before_a_recovery_cancels_no_action(rig, last_step):
    """The lost half may have ended the look-alike, and the action may then have run."""
    act = pending_drain(rig)
    if last_step == "void":
        rig.claim(act)
    with rig.round(ends_with=records.NewGeneration(5, "it was recovered", [])):
        if last_step == "claim":
            rig.claim(act)
        elif last_step == "void":
            rig.result(act, "void")
        rig.send("burn_in", 1, host="h5")
    rig.wait(1)
    assert (act.finished, act.off_limits, act.may_hide_attempts) == (None, True, True)


def test_a_result_in_the_half_round_before_a_recovery_counts(rig):
    rig.claim(act := pending_drain(rig))
    with rig.round(ends_with=records.NewGeneration(5, "it was recovered", [])):
        rig.result(act, "done")
    assert act.state == "done"


def test_each_patch_of_a_round_is_judged_alone_and_an_event_reads_the_ones_before_it(rig):
    with rig.round():
        answers = [
            rig.patch(hosts=[{"id": "new", "rack": "r0"}]),
            rig.patch(remove={"hosts": ["h5"]}),  # Services run there.
        ]
        rig.fail("new")
    assert [bool(answer.error) for answer in answers] == [False, True]
    assert rig.vote("drain_host", "new") == ["act"]


def test_a_host_that_leaves_and_returns_within_a_round_keeps_no_vote_and_no_place_in_a_budget(rig):
    def blink(rig):
        rig.patch(remove={"hosts": ["drained", "voted"]})
        rig.patch(hosts=[{"id": name, "rack": "r9"} for name in ("drained", "voted")])

    other = Rounds()
    for one in rig, other:
        one.patch(hosts=[{"id": name, "rack": "r0"} for name in ("drained", "voted")])
        one.fail("drained", "voted")
        one.do("drain_host", "drained")
        one.vote("drain_host", "voted", "y")
    with rig.round():
        blink(rig)
    blink(other)
    for one in rig, other:
        one.fail("voted", "h1", "h4", "h7")
        assert "act" not in one.vote("drain_host", "voted", ".y")
        for host in "h1", "h4", "h7":
            one.vote("drain_host", host)
    assert [(d.subject, d.outcome, d.rule) for d in rig.decisions if d.subject != "voted"] == [
        (d.subject, d.outcome, d.rule) for d in other.decisions if d.subject != "voted"
    ]


@pytest.mark.parametrize("fails_in_the_round", [False, True])
def test_a_host_that_leaves_and_returns_within_a_round_is_not_dismissed_as_the_old_one_was(
    rig, fails_in_the_round
):
    rig.patch(hosts=[{"id": "x", "rack": "r0"}])
    rig.fail("x")
    rig.vote("drain_host", "x", ".....")
    assert rig.vote("drain_host", "x", "nnnnn") == ["no_action"]
    with rig.round():
        rig.patch(remove={"hosts": ["x"]})
        rig.patch(hosts=[{"id": "x", "rack": "r0"}])
        if fails_in_the_round:
            rig.fail("x")
    rig.fail("x")
    assert rig.vote("drain_host", "x")[-1] == "act"


def fold(entries, attested=None, suspects=range(0)):
    """Returns the fold, and the indexes at which a seal was due."""
    one = GateFold("a", attested or Attested(), Gate(), History(), 0, suspects)
    passes = list(one.read(entries))
    for its in passes:
        one.apply(its)
    ends, size = [(its.period, its.entries[-1].index) for its in passes], one.gate.world.catalog.size
    return one, [index for period, index in ends if period and one.is_seal_due(period, index, size)]


def test_no_mark_and_no_seal_falls_in_an_open_round(rig):
    act = pending_drain(rig)
    last_end = len(rig.entries)
    rig.time, rig.steady = rig.time + 4 * SEAL_EVERY_S, rig.steady + 4 * SEAL_EVERY_S
    with rig.round():
        rig.claim(act)
        rig.fail("h15")
        rig.report("n1")
    open_round, seals = fold(rig.entries[:-1])
    assert (open_round.confirmer.mark().through, seals) == (last_end, [])
    ended, seals = fold(rig.entries)
    assert (ended.confirmer.mark().through, seals) == (len(rig.entries), [len(rig.entries)])


def test_a_record_that_makes_the_tick_fail_is_the_one_that_is_set_aside(rig, monkeypatch):
    good, bad = pending_drain(rig), pending_drain(rig, "h15")
    with rig.round():
        rig.claim(good)
        rig.claim(bad)
        rig.report("n1")
    tick, sound = len(rig.entries), Attempts.claim

    def claim(attempts, act, record):
        if act.id == bad.id:
            raise OverflowError("planted")
        return sound(attempts, act, record)

    monkeypatch.setattr(Attempts, "claim", claim)
    attested, failed_at = Attested(index=tick), []
    for _ in range(2):
        with pytest.raises(Failed) as raised:
            fold(rig.entries, attested, range(1, tick + 1))
        failed_at += raised.value.indexes
        for member in "ab":
            failure = Failure(member, attested.epoch, failed_at[-1], "", raised.value.has_waiting)
            payload = msgspec.msgpack.encode(failure)
            attested.apply(Entry(attested.index + 1, 1, 0, 0, 0.0, 0.0, Kind.MARK, [], [], payload))
    assert (failed_at, attested.set_aside) == ([tick, tick - 2], [tick - 2])
    gate = fold(rig.entries, attested)[0].gate
    assert gate.memory.controls.stop and gate.decider.targets.live[good.id].state == "claimed"
