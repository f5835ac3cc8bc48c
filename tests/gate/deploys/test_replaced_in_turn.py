"""A bad deploy whose pods are replaced as they fail, so that most never fire at once."""

import random
from collections import Counter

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


@pytest.mark.parametrize("width", [2, 3, 5])
@pytest.mark.parametrize("are_spared", [False, True])
def test_a_narrow_service_pages_once_each_of_its_pods_has_fired_in_turn(width, are_spared):
    """Six could not fail at this pace within the deploy's 15 minutes."""
    web, names = on_v2(width)
    for at in range(width - are_spared):
        for _ in range(8 // width * 2):
            web.wait(40)
            web.scrape(names, times=1)
        web.scrape(names[:at] + names[at + 1 :], [names[at]])
        swap(web, names, at)
    for _ in range(3):
        web.wait(40)
        web.scrape(names)
    assert (web.proposed, paged(web)) == (None, [] if are_spared else ["deploy cut short"])


def test_a_narrow_service_whose_pods_each_show_errors_as_they_stop_does_not_page():
    web, names = on_v2(3)
    for at in range(3):
        web.scrape(names)
        web.scrape(names[:at] + names[at + 1 :], [names[at]], times=2)
        swap(web, names, at)
    web.scrape(names, times=40)
    assert paged(web) == []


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


@pytest.mark.parametrize("every", [2, 5])
def test_pods_that_fire_in_turn_page_although_an_autoscaler_removes_healthy_ones(every):
    web, names = on_v2()
    for turn in range(28):
        at = turn % 6
        if turn % every == 0:
            web.update(extra := [f"{names[0]}x{turn}"])
            web.scrape(names + extra)
            web.update(remove=extra)
        web.scrape(names[:at] + names[at + 1 :], [names[at]])
        swap(web, names, at)
    assert (web.proposed, paged(web)) == (None, ["deploy cut short"])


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


def replace_all(web, names, is_one_patch):
    old, names[:] = list(names), [name + "1" for name in names]
    if not is_one_patch:
        web.update(remove=old)
        web.wait(1)
    web.update(names, old * is_one_patch)


def barred_on_v2(policy=None):
    """v1 never served, so there is no version to go back to."""
    web = Web(3, [], policy)
    web.update(V1[:3], ready=False)
    web.deploy("v2")
    web.update(names := V2[:3], V1[:3], version="v2")
    return web, names


@pytest.mark.parametrize("is_one_patch", [False, True])
@pytest.mark.parametrize("policy", [None, deleting_pods()], ids=["default", "deleting"])
def test_pods_that_are_replaced_while_most_fire_hide_no_barred_rollback(is_one_patch, policy):
    web, names = barred_on_v2(policy)
    web.scrape(bad=names)
    fired_at = web.time
    while web.time < fired_at + 200:
        replace_all(web, names, is_one_patch)
        web.scrape(bad=names, times=4)
        assert len(web.pages) == 1 or web.time < fired_at + 61
    replace_all(web, names, is_one_patch)
    web.scrape(names, times=6)
    assert (len(paged(web)), web.pages) == (1, {})


def test_failing_canaries_that_a_person_takes_away_do_not_page():
    web = Web(6, V1)
    web.scrape(V1)
    web.deploy("v2")
    web.update(V2[:1])
    web.scrape(V1, V2[:1])
    web.update(remove=V2[:1])
    web.scrape(V1, times=70)
    assert paged(web) == []


@pytest.mark.parametrize("seed", range(40))
def test_however_failing_pods_are_replaced_their_deploy_is_rolled_back_or_paged(seed):
    draw = random.Random(seed)
    policy, is_one_patch = draw.choice([None, deleting_pods()]), draw.random() < 0.5
    web, names = barred_on_v2(policy) if seed % 2 else on_v2(draw.choice([1, 2, 3, 6]), policy)
    warm_up, lives = draw.choice([0, 0, 1, 4]), draw.choice([(1, 2), (3, 3), (2, 5), (3, 12)])
    ages = [draw.randint(0, warm_up + lives[0] - 1) for _ in names]
    limits = [warm_up + draw.randint(*lives) for _ in names]
    due, sent_bad = web.time + 300, Counter()
    while web.time <= due:
        bad = [name for name, age in zip(names, ages, strict=True) if age >= warm_up]
        web.scrape([name for name in names if name not in bad], bad, times=1)
        if web.proposed or paged(web):
            return
        sent_bad.update(bad)
        if not warm_up and 2 * sum(sent_bad[name] >= 3 for name in names) > len(names):
            due = min(due, web.time + 62)  # Most fire, and no pod will ever be well.
        for at in range(len(names)):
            ages[at] += 1
            if ages[at] >= limits[at]:
                swap(web, names, at, is_one_patch)
                ages[at], limits[at] = 0, warm_up + draw.randint(*lives)
    pytest.fail("neither a rollback nor a page came in time")
