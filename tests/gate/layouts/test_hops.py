"""A late gate catches up only if no process of it sleeps for a reply in every round."""

import time
from types import SimpleNamespace

from galewatch.gate.gate import Gate
from galewatch.gate.parts import assembly
from galewatch.gate.pipeline import plumbing
from galewatch.gate.transport import COMMONS, DEALER, Address
from galewatch.log.entries import Kind
from tests.gate.rig import Rig

DECIDER = Address("decider")


def messages_while_a_host_is_drained(deciders, monkeypatch):
    """Returns the sender and the receiver of each that would pass between processes."""
    pairs, copy, rig = [], assembly.copy_as_sent, Rig()

    def noted_copy(sender, receiver, message):
        pairs.append((sender, receiver))
        return copy(sender, receiver, message)

    monkeypatch.setattr(assembly, "copy_as_sent", noted_copy)
    rig.gate = Gate(rig.gate.checkpoint(), shards=1, deciders=deciders)
    pairs.clear()
    rig.fail("h1")
    assert rig.vote("drain_host", "h1") == ["act"] and (DEALER, COMMONS) in pairs
    return pairs


def test_an_only_decider_and_the_commons_send_each_other_nothing(monkeypatch):
    assert not any(DECIDER in pair for pair in messages_while_a_host_is_drained(1, monkeypatch))


def test_a_decider_stays_awake_only_for_the_commons_and_only_while_another_pass_waits(monkeypatch):
    rig, held = Rig(), []
    rig.gate = gate = Gate(rig.gate.checkpoint(), shards=1, deciders=2)
    decider = gate.parts[DECIDER]
    receive = decider.receive
    monkeypatch.setattr(decider, "receive", lambda *sent: held.append(sent))
    for _ in range(2):
        gate.dealer.apply([rig.entry(Kind.TICK)])

    def is_awake_after_one_from(role):
        held.remove(sent := next(sent for sent in held if sent[0].role == role))
        receive(*sent)
        gate._carrier._deliver_all()
        return decider.is_late_in_an_exchange

    senders = "dealer", "dealer", "shard", "commons", "commons", "shard", "commons", "commons"
    assert [*map(is_awake_after_one_from, senders)] == [False, False, True, True, *[False] * 4]
    assert not held and not decider.is_waiting


def test_a_part_polls_until_its_message_has_come_or_its_patience_has_run_out(monkeypatch):
    part, polls, now = plumbing.Plumbing(None), [], time.monotonic()
    part.peers.close()
    part.peers = SimpleNamespace(poll=lambda: polls.append(None))
    clock = SimpleNamespace(monotonic=lambda: now + len(polls) * plumbing.AWAKE_S / 9.5)
    monkeypatch.setattr(plumbing, "time", clock)
    part.stay_awake_until(lambda: len(polls) == 3)
    assert len(polls) == 3
    part.stay_awake_until(lambda: False)
    assert len(polls) == 13 and part._idle.reading()[1] > plumbing.AWAKE_S
