"""A supporter's prefix must include whatever made the premises hold, even if no series began to fire."""

import pytest

from tests.gate.rig import Rig

ROLLBACK, TO_V1 = ("rollback_deploy", "s1"), {"from": "v2", "to": "v1"}


def end_the_wait(rig, value, by):
    """Returns the last position at which h5's sender was still catching up."""
    rig.wait(14 if by == "time" else 1)
    prefix = rig.head
    if by == "time":
        rig.wait(1.2)
    else:
        rig.send("hw_errors", value, host="h5")
    return prefix


def assert_acts_only_on_a_later_prefix(rig, need, prefix, **options):
    assert rig.vote(*need, ".....", prefix=prefix, **options) == []
    assert rig.vote(*need, "..", **options) == ["act"]
    assert rig.decisions[-1].prefix > prefix


@pytest.mark.parametrize("by", ["time", "a sample in time"])
def test_the_end_of_a_senders_backlog_is_a_change_to_a_drains_premise(by):
    rig = Rig()
    rig.send("hw_errors", 50, 50, 50, host="h5", age_s=20)
    rig.wait(0)
    assert rig.vote("drain_host", "h5", "yyyyy") == []
    prefix = end_the_wait(rig, 50, by)
    assert_acts_only_on_a_later_prefix(rig, ("drain_host", "h5"), prefix)
    assert rig.decisions[-1].premises[0]["since"] > prefix


@pytest.mark.parametrize("by", ["time", "a sample in time"])
def test_the_end_of_a_senders_backlog_is_a_change_to_an_undos_premise(by):
    rig = Rig()
    rig.fail("h5")
    rig.do("drain_host", "h5")
    rig.wait(50)
    rig.fail("h5")
    rig.wait(21)
    rig.send("hw_errors", 0, 0, 0, host="h5", age_s=20)
    rig.wait(0)
    assert rig.vote("undrain_host", "h5", "yyyyy") == []
    assert_acts_only_on_a_later_prefix(rig, ("undrain_host", "h5"), end_the_wait(rig, 0, by))


def test_a_healthy_pod_that_ceases_to_count_is_a_change_to_the_premise():
    """Two failing pods of four are too few, and two of three are enough."""
    rig = Rig()
    hosts = rig.gate.world.topology["s1"].hosts
    pods = [(hosts[0], "a", 0.5), (hosts[0], "b", 0.0), (hosts[1], "c", 0.5), (hosts[2], "d", 0.0)]
    rig.send("deploy", None, service="s1", text="v2")
    for second in range(60):
        for host, pod, value in pods:
            if pod != "b" or second < 5:
                rig.send("error_rate", value, service="s1", host=host, instance=pod)
        if second == 4:
            assert rig.vote(*ROLLBACK, "yyyyy", params=TO_V1) == []
        prefix = rig.head
        rig.wait(1)
        if second > 4 and rig.gate.shard.watches[ROLLBACK].told.symptoms:
            break
    assert_acts_only_on_a_later_prefix(rig, ROLLBACK, prefix)


def test_a_new_hosts_first_bad_sample_is_a_change_to_the_premise():
    """Until then the errors may be those of the old version. The sample changes no state."""
    rig = Rig()
    rig.send("deploy", None, service="s1", text="v2")
    rig.wait(1)
    rig.move("s1", "h1", "h2", "h3", "h9")
    rig.wait(1)
    rig.errors("s1", instances=3)
    rig.wait(0)
    assert rig.vote(*ROLLBACK, "yyyyy", params=TO_V1) == []
    rig.wait(0.95)
    prefix = rig.head
    rig.send("error_rate", 0.5, service="s1", host="h9")
    rig.wait(0.1)
    assert_acts_only_on_a_later_prefix(rig, ROLLBACK, prefix)
