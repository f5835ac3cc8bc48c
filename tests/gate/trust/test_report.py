"""What the report counts. The gate restarts often, since no count may rest on anything that it forgets."""

import pytest

from galewatch.gate import records
from galewatch.gate.history import index, report_counts, rows
from tests.gate.incidents.racks import POLICY, host_entry
from tests.gate.trust.scene import TrustRig

NOTHING = dict.fromkeys(["ran", "helped", "shadowed", "cleared_by_itself", "blocked", "vetoed"], 0)
ONE_DRAIN = POLICY.replace(b"share: 0.5, at_least: 1", b"share: 0, at_least: 1")


@pytest.fixture(autouse=True)
def small_units(monkeypatch):
    monkeypatch.setattr(rows, "CHUNK_ROWS", 2)
    monkeypatch.setattr(index, "BLOCK_ROWS", 4)
    monkeypatch.setattr(report_counts, "CHUNKS_CACHED", 1)


@pytest.fixture
def counted(tmp_path):
    def of_kind(rig, kind, since=0.0):
        """Leaves out what is zero or null, and rounds the seconds."""
        counts = rig.trust_report(tmp_path, since)[kind]
        seconds = {name: round(s) for name, s in counts.pop("recovery_s").items() if s is not None}
        assert counts.keys() == NOTHING.keys()
        return {name: count for name, count in counts.items() if count} | seconds

    return of_kind


def recover_after(rig, seconds, *hosts):
    rig.restart()
    rig.scrape(seconds)
    rig.restart()
    rig.cure(*hosts)


def test_real_actions_and_shadows_are_counted_apart_with_their_median_recoveries(counted):
    rig = TrustRig()
    rig.mode("drain", "shadow", "rack=b")
    rig.ail("hw_errors", "a1", "b1", "b2", "b3")
    rig.run_all()
    assert counted(rig, "drain") == {"ran": 1, "shadowed": 3}
    for seconds, host in (10, "a1"), (10, "b1"), (30, "b2"), (50, "b3"):
        recover_after(rig, seconds, host)
        rig.run_all()
    rig.run_and_settle()
    expected = {"ran": 1, "helped": 1, "shadowed": 3, "cleared_by_itself": 3, "with": 10, "without": 50}
    assert counted(rig, "drain") == expected
    assert counted(rig, "undrain") == {"ran": 1, "shadowed": 3}
    assert counted(rig, "restart") == {}


def test_only_what_was_decided_since_then_counts(counted):
    rig, times = TrustRig(), []
    rig.mode("drain", "shadow")
    for host in "a1", "a2", "a3", "b1", "b2", "b3":
        rig.ail("hw_errors", host)
        rig.vote_for_all()
        times.append(rig.decisions[-1].time)
        rig.scrape(10)
    rig.cure()
    for left, since in enumerate(reversed(times), 1):
        expected = {"shadowed": left, "cleared_by_itself": left, "without": 5 + 5 * left}
        assert counted(rig, "drain", since) == expected
    assert counted(rig, "drain", times[-1] + 0.001) == {}


def test_a_symptom_may_go_before_its_action_ends(counted):
    rig = TrustRig()
    rig.ail("unit_failed", "a1")
    rig.vote_for_all()
    rig.claim(act := rig.last_act())
    recover_after(rig, 7)
    rig.result(act, "started")
    rig.scrape(20)
    rig.result(act, "done")
    assert counted(rig, "restart") == {"ran": 1, "with": 7}


def test_an_action_that_never_ran_has_no_recovery(counted):
    rig = TrustRig()
    rig.ail("unit_failed", "a1", "a2")
    rig.vote_for_all()
    rig.claim(act := rig.last_act())
    rig.result(act, "unsent")
    recover_after(rig, 7)
    assert counted(rig, "restart") == {}


@pytest.mark.parametrize("remedy", ["by a person", "of another kind", "once live", "before it"])
def test_a_shadow_has_not_cleared_by_itself_beside_a_real_action(counted, remedy):
    rig, kind = TrustRig(), "reboot" if remedy == "before it" else "restart"
    rig.mode(kind, "shadow")
    rig.ail("unit_failed", "a1")
    rig.climb(2)
    if remedy == "by a person":
        rig.request("drain", "a1")
    elif remedy == "of another kind":
        rig.ail("hw_errors", "a1")
    elif remedy == "once live":
        rig.mode(kind, "live")
    rig.run_all()
    recover_after(rig, 2)
    assert counted(rig, kind) == {"shadowed": 1} | ({"ran": 1, "with": 2} if remedy == "once live" else {})
    assert not rig.gate.decider.state.episodes


def test_each_repeat_of_a_shadow_clears_and_the_episode_has_one_recovery(counted):
    rig = TrustRig(POLICY.replace(b"times: 1", b"times: 9"))
    rig.mode("replace", "shadow")
    rig.ail("probe", "a1")
    rig.climb(3)
    rig.cure()
    assert counted(rig, "replace") == {"shadowed": 3, "cleared_by_itself": 3, "without": 24}


@pytest.mark.parametrize("how", ["leaves", "is silent", "is no longer selected", "is renamed"])
def test_a_symptom_that_is_only_out_of_sight_has_not_cleared(counted, how):
    rig = TrustRig(policy := POLICY.replace(b"  drain: {", b"  drain: {select: [team=web], "))
    rig.mode("drain", "shadow")
    rig.ail("hw_errors", "a5")
    rig.vote_for_all()
    if how == "leaves":
        assert not rig.patch(remove={"hosts": ["a5"]}).error
    elif how == "is silent":
        rig.silent.add("a5")
    elif how == "is renamed":
        rig.configure(policy.replace(b"drain", b"evacuate"))
    else:
        rig.patch(hosts=[host_entry("a5", team="db")])
    for _ in range(5):
        rig.scrape(60)
    assert counted(rig, "drain") == {"shadowed": 1}
    assert len(rig.gate.decider.state.episodes) <= (how in ("is silent", "is no longer selected"))


@pytest.mark.parametrize("mode", ["live", "shadow"])
def test_a_target_is_blocked_once_in_an_episode(counted, mode):
    rig = TrustRig(ONE_DRAIN)
    rig.mode("drain", mode)
    rig.record(records.Hold("host", "a2", True))
    rig.ail("hw_errors", "a2")
    rig.record(records.Hold("host", "a2", False))
    rig.restart()
    rig.record(records.Hold("host", "a2", True))
    assert rig.outcomes("drain", "a2") == ["hold", "hold"]
    assert counted(rig, "drain") == {"blocked": 1}
    recover_after(rig, 5)
    rig.ail("hw_errors", "a2")
    rig.request("drain", "a2")  # A person's own is not the agent's.
    assert counted(rig, "drain") == {"blocked": 2}


def test_each_real_action_that_people_overturn_is_vetoed_once(counted):
    rig = TrustRig()
    rig.mode("drain", "approve", "rack=c", expires_s=5)
    rig.mode("drain", "shadow", "id=b3")
    rig.ail("hw_errors", "a1", "a2", "a3", "a4", "b1", "b3", "c1")
    rig.vote_for_all()
    acts = {act.target: act for act in rig.live.values()}
    for host in "a2", "a3", "a4", "b1":
        rig.claim(acts[host])
    for author, host in ("ada", "a1"), ("ada", "a2"), ("bob", "a2"):
        rig.record(records.Approve(acts[host].id, False, author=author))
        rig.restart()
    for host in "a2", "a3", "a4", "b1":
        rig.result(acts[host], "done")
    since = rig.time + 1
    rig.scrape(10)  # Nobody approves c1's.
    rig.record(records.Reverted(acts["a3"].id, "drain", "a3", "someone reopened it"))
    rig.cure("b1")  # To undo this one says nothing against it.
    for host in "a2", "a4", "b1", "b3":
        assert rig.request("undrain", host).outcome == "act"
    assert counted(rig, "drain")["vetoed"] == 4
    assert "vetoed" not in counted(rig, "drain", since)
