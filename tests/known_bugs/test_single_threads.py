"""Work of a gate that more processes do not divide. Each test asserts that four shards share it."""

from collections import Counter

import pytest

from galewatch.gate.gate import Gate
from galewatch.gate.shard.shard import Shard
from tests.gate.rig import Rig, policy_with

HOSTS = [f"h{number}" for number in range(20)]


def by_doer(monkeypatch, rig, owner, method, weigh):
    """Folds the rig's log with four shards. `weigh` takes each call's arguments, and says which part of the
    gate works, and how much."""
    work, original = Counter(), getattr(owner, method)

    def counted(*arguments):
        doer, amount = weigh(*arguments)
        work[id(doer)] += amount
        return original(*arguments)

    monkeypatch.setattr(owner, method, counted)
    Gate(shards=4).apply(rig.entries)
    if work.total() < 8:
        pytest.fail("the log has too little of this work to share")
    return work


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 706: the first shard gets every partition")
def test_706_shards_share_the_work_though_an_action_on_a_host_reads_its_instances(monkeypatch):
    action = "reboot: {target: host, when: [{condition: service_slow, is: firing}]}"
    (rig := Rig(policy_with(actions=[action]))).fail(*HOSTS)
    rig.wait(0)
    work = by_doer(monkeypatch, rig, Shard, "news", lambda shard, levels: (shard, len(levels)))
    assert max(work.values()) < work.total()
