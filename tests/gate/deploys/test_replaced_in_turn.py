"""A bad deploy whose pods are replaced as they fail, so that most never fire at once."""

import pytest

from galewatch.evidence.frames.variants import Origin, variant
from galewatch.gate import records
from galewatch.policy.parse import default_policy_text
from tests.gate.pods import Web, pods

HOSTS = range(6)
V1, V2 = pods("v1", HOSTS), pods("v2", HOSTS)


def deleting_pods(condition="service_errors"):
    """A policy with a kind that is aimed at instances. `pod_errors` is a copy of `service_errors`."""
    text = default_policy_text().decode()
    errors = next(line for line in text.splitlines(keepends=True) if line.startswith("  service_errors:"))
    kind = f"  delete_pod: {{target: instance, when: [{{condition: {condition}, is: firing}}]}}\n"
    text = text.replace(errors, errors + errors.replace("service_errors", "pod_errors"))
    return text.replace("\nactions:\n", "\nactions:\n" + kind).encode()


def on_v2(width=6, policy=None):
    web = Web(width, V1[:width], policy)
    web.scrape(V1[:width])
    web.deploy("v2")
    web.update(names := V2[:width], V1[:width], version="v2")
    return web, names


def swap(web, names, at, is_one_patch=True, has_version=True):
    old, names[at] = names[at], names[at] + "1"
    new = {"id": names[at], "host": f"h{at}"} | ({"version": "v2"} if has_version else {})
    parts = {"remove": [old]}, {"instances": [new]}
    for part in [parts[0] | parts[1]] if is_one_patch else parts:
        web.patch(updates=[{"service": "web", **part}])


def paged(web):
    return [key for key in web.paged if key.startswith("deploy")]


@pytest.mark.parametrize("width", [2, 6])
@pytest.mark.parametrize("is_one_patch", [False, True])
@pytest.mark.parametrize("policy", [None, deleting_pods()], ids=["default", "deleting"])
def test_pods_that_fire_and_are_replaced_in_turn_page(width, is_one_patch, policy):
    web, names = on_v2(width, policy)
    for turn in range(14):
        web.scrape(names)
        at = turn % width
        web.scrape(names[:at] + names[at + 1 :], [names[at]])
        swap(web, names, at, is_one_patch)
    assert (web.proposed, paged(web)) == (None, ["deploy cut short"])


def test_pods_whose_errors_come_only_as_alerts_page_too():
    policy = default_policy_text().replace(b"reset_by_deploy:", b"samples: 1, reset_by_deploy:")
    web, alert = Web(6, V1, policy), variant(Origin.ALERT, {"alertname": "Errors"})
    web.deploy("v2")
    web.update(names := list(V2), V1, version="v2")
    for turn in range(14):
        web.scrape(bad=[names[turn % 6]], times=1, variant=alert)
        web.wait(10)
        swap(web, names, turn % 6, is_one_patch=False)
    assert paged(web) == ["deploy cut short"]


def test_a_lone_canary_that_is_replaced_whenever_it_fires_pages():
    web, names = Web(6, V1), V2[:1]
    web.scrape(V1)
    web.deploy("v2")
    web.update(names)
    for _ in range(20):
        web.scrape(V1, names)
        swap(web, names, 0, is_one_patch=False)
    assert paged(web) == ["deploy cut short"]


def test_a_few_pods_that_fire_among_healthy_ones_that_leave_do_not_page():
    web, names = on_v2()
    for turn in range(30):
        at = turn % 6
        web.scrape(names[:at] + names[at + 1 :] if at % 2 else names, [names[at]] * (at % 2), times=6)
        swap(web, names, at)
    assert paged(web) == []


@pytest.mark.parametrize("has_version", [False, True])
@pytest.mark.parametrize("is_hotfix", [False, True])
def test_a_failure_of_all_that_their_replacement_cures_does_not_page(has_version, is_hotfix):
    web, names = on_v2()
    web.record(records.Hold("service", "web", True))
    for at in HOSTS:
        swap(web, names, at, has_version=has_version)
    web.scrape(bad=names)
    if is_hotfix:
        web.deploy("v3")
    for at in HOSTS:
        swap(web, names, at, is_one_patch=False, has_version=has_version and not is_hotfix)
        web.scrape(names[: at + 1], names[at + 1 :])
    web.record(records.Hold("service", "web", False))
    web.scrape(names, times=70)
    assert paged(web) == []


def test_half_of_the_pods_that_fail_once_and_leave_together_do_not_page():
    web, names = Web(6, V1), [*V2, *(f"{name}b" for name in V2)]
    web.scrape(V1)
    web.deploy("v2")
    listed = [{"id": name, "host": f"h{at % 6}", "version": "v2"} for at, name in enumerate(names)]
    web.patch(updates=[{"service": "web", "instances": listed, "remove": V1, "version": "v2"}])
    web.scrape(names)
    web.scrape(names[:6], names[6:])
    web.patch(updates=[{"service": "web", "remove": names[6:]}])
    web.scrape(names[:6], times=70)
    assert (web.proposed, paged(web)) == (None, [])
