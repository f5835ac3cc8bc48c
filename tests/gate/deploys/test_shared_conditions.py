"""A rollback counts an instance's heir even if a kind for instances or hosts reads the same condition."""

import random

import msgspec
import pytest

from galewatch.evidence.conditions.heirs import condition_of
from galewatch.gate.gate import Gate
from galewatch.policy.parse import default_policy_text
from galewatch_compat.from_0_9.heirs import add_tables_for_heirs
from tests.gate.deploys.test_replaced_in_turn import V1, deleting_pods, on_v2, paged, swap
from tests.gate.pods import Web
from tests.gate.rig import refolded


def reading(condition, target="instance"):
    """Returns a policy with a kind for that target. `pod_errors` is a copy of `service_errors`."""
    return deleting_pods(condition).replace(b"{target: instance", f"{{target: {target}".encode())


def with_one_heir(policy):
    """The first of two pods has fired and been replaced, and the second has had one bad sample."""
    web, names = on_v2(2, policy)
    web.scrape(bad=names[:1], times=2)
    web.scrape(bad=names, times=1)
    swap(web, names, 0)
    assert not web.proposed
    return web, names


def accused(web):
    """Lists the hosts and instances that the other kind's premise holds for."""
    found = []
    for need, case in sorted(web.gate.decider.cases.by_need.items()):
        if need.kind == "delete_pod" and case.status.symptoms:
            found += [item for item, status in case.status.items.items() if status.symptoms] or [need.target]
    return found


@pytest.mark.parametrize("target", ["instance", "host"])
def test_the_heir_counts_for_the_rollback_and_not_for_the_other_kind(target):
    web, names = with_one_heir(reading("service_errors", target))
    assert accused(web) == []
    web.scrape(bad=names, times=2)
    assert web.proposed == ("v2", "v1")
    assert len(accused(web)) == 1
    web.scrape(bad=names, times=1)
    assert len(accused(web)) == 2


def test_an_heir_that_has_had_a_healthy_run_supports_no_rollback():
    web, names = with_one_heir(reading("service_errors"))
    web.scrape(names[:1])
    web.scrape(names[:1], names[1:])
    assert not web.proposed


def test_an_heir_outlasts_an_edit_of_something_else():
    web, names = with_one_heir(policy := reading("service_errors"))
    assert web.configure(policy.replace(b"seconds: 30}", b"seconds: 31}")).error is None
    web.scrape(bad=names, times=2)
    assert web.proposed == ("v2", "v1")


@pytest.mark.parametrize("target", ["instance", "host"])
@pytest.mark.parametrize("own_samples", [0, 1, 2, 3])
def test_an_edit_that_brings_the_other_kind_leaves_it_only_the_heirs_own_samples(target, own_samples):
    web, names = with_one_heir(default_policy_text())
    web.scrape(bad=names[:1], times=own_samples)
    assert web.configure(reading("service_errors", target)).error is None
    for count in range(own_samples, 4):
        assert len(accused(web)) == (count >= 3)
        web.scrape(bad=names[:1], times=1)
    assert refolded(web.entries, lambda: 3) == web.gate.checkpoint()


def test_an_edit_that_brings_the_other_kind_leaves_the_heir_to_the_rollback():
    web, names = with_one_heir(default_policy_text())
    assert web.configure(reading("service_errors")).error is None
    web.scrape(bad=names, times=2)
    assert web.proposed == ("v2", "v1")


@pytest.mark.parametrize("condition", ["pod_errors", "service_errors"])
def test_the_heirs_count_in_the_verdict_on_their_version(condition):
    web = Web(4, old := V1[:3], reading(condition))
    web.scrape(old)
    web.wait(1000)
    web.scrape(bad=old)
    web.scrape(old, times=2)
    web.scrape(bad=old, times=1)
    new = [{"id": f"{name}1", "host": f"h{place}"} for place, name in enumerate(old[:2])]
    unready = {"id": V1[3], "host": "h3", "ready": False}
    web.patch(updates=[{"service": "web", "remove": old[:2], "instances": [*new, unready]}])
    web.scrape(names := [*(one["id"] for one in new), old[2]], times=1)
    web.deploy("v2")
    web.scrape(bad=names, times=10)
    assert (web.proposed, paged(web)) == (None, [])  # It is known to have failed before the deploy.


def test_the_upgrade_gives_the_second_table_the_samples_that_0_9_0_stored():
    web, names = on_v2(2, reading("service_errors"))
    web.scrape(bad=names, times=2)
    state = msgspec.msgpack.decode(web.gate.checkpoint())
    for observed in (part["observed"] for name, part in state.items() if name.startswith("partition")):
        tables = observed.get("tables", [])
        tables[:] = [table for table in tables if table["condition"] == condition_of(table["condition"])]
    add_tables_for_heirs(state)
    web.gate = Gate(msgspec.msgpack.encode(state))
    web.scrape(bad=names, times=1)
    assert web.proposed == ("v2", "v1")


@pytest.mark.parametrize("redeploys", [False, True])
@pytest.mark.parametrize("seed", range(30))
def test_sharing_a_condition_changes_nothing_for_either_kind(seed, redeploys):
    def play(condition):
        draw, seen = random.Random(seed), []
        target, has_version = draw.choice(["instance", "host"]), draw.random() < 0.7 and not redeploys
        web, names = on_v2(draw.choice([2, 3, 6]), reading(condition, target))
        is_bad = [False] * len(names)
        for turn in range(30):
            if redeploys and draw.random() < 0.15:
                web.deploy(f"v{turn + 3}")
            is_bad = [draw.random() < (0.9 if was_bad else 0.3) for was_bad in is_bad]
            bad = [name for name, fails in zip(names, is_bad, strict=True) if fails]
            web.scrape([name for name in names if name not in bad], bad, times=1)
            for place in range(len(names)):
                if draw.random() < 0.2:
                    swap(web, names, place, has_version=has_version)
            seen.append((web.proposed, accused(web), web.paged))
        assert refolded(web.entries, lambda: draw.randint(1, 30)) == web.gate.checkpoint()
        return seen

    assert play("service_errors") == play("pod_errors")
