"""Pods with no listed version were ready on a version or were not, whenever the notices come."""

from itertools import permutations

import pytest

from tests.gate.pods import Web, pods

NAMES = pods("v1", [0])
ORDERS = [(), ("v2",), ("v3",), *permutations(("v2", "v3"))]


def set_ready(web, ready, **fields):
    web.wait(1)
    web.patch(
        updates=[{"service": "web", "instances": [{"id": NAMES[0], "host": "h0", "ready": ready}], **fields}]
    )


class Deploys:
    """The notices of the versions in `late` are held back, and then sent in that order."""

    def __init__(self, late):
        self.web, self._late, self._dates = Web(1, NAMES), late, {}
        set_ready(self.web, True)
        self.web.scrape(NAMES)

    def deploy(self, version):
        self.web.wait(1)
        self._dates[version] = self.web.time
        if version not in self._late:
            self.web.deploy(version, age_s=0.5)
        self.web.scrape(NAMES)

    def fail(self):
        for version in self._late:
            self.web.deploy(version, age_s=self.web.time + 0.5 - self._dates[version])
        self.web.scrape(bad=NAMES, times=10)
        return self.web.proposed


@pytest.mark.parametrize("late", ORDERS)
@pytest.mark.parametrize("flaps", [0, 3])
@pytest.mark.parametrize(("has_served", "last_good"), [(False, "v1"), (True, "v2")])
def test_a_version_is_passed_over_only_if_it_was_never_ready(late, flaps, has_served, last_good):
    web = (deploys := Deploys(late)).web
    set_ready(web, False)
    deploys.deploy("v2")
    for ready in [True, False] * has_served:
        set_ready(web, ready)
    deploys.deploy("v3")
    for ready in [True, *[False, True] * flaps]:
        set_ready(web, ready)
    assert deploys.fail() == ("v3", last_good)


@pytest.mark.parametrize("late", ORDERS)
def test_a_lagging_inventory_can_still_show_that_a_version_was_ready(late):
    web = (deploys := Deploys(late)).web
    set_ready(web, False)
    deploys.deploy("v2")
    deploys.deploy("v3")
    set_ready(web, True, version="v2")
    set_ready(web, True, version="v3")
    assert deploys.fail() == ("v3", "v2")


def last_good_beside_stuck_pods(notice):
    """v2's pods are never ready, beside v1's that serve and one that lists no version."""

    def change(version, count, ready=True, remove=()):
        names = [f"{version}-0-{number + 1}" for number in range(count)]
        listed = [{"id": name, "host": "h0", "version": version, "ready": ready} for name in names]
        web.patch(updates=[{"service": "web", "instances": listed, "remove": list(remove)}])
        return names

    def tell_of_v2(when):
        if when == notice:
            web.deploy("v2", age_s=web.time - began)

    web = Web(1, NAMES)
    set_ready(web, True)
    old = change("v1", 4)
    web.scrape([*NAMES, *old])
    web.wait(1)
    began = web.time
    tell_of_v2("on time")
    stuck = change("v2", 2, ready=False)
    web.scrape([*NAMES, *old, *stuck], times=12)
    web.deploy("v3")
    change("v2", 0, remove=stuck)
    web.scrape([*NAMES, *old])
    tell_of_v2("before v3 is ready")
    new = change("v3", 4, remove=old)
    web.scrape([*NAMES, *new], times=8)
    tell_of_v2("after v3 is ready")
    web.scrape(NAMES, new, times=10)
    return web.proposed and web.proposed[1]


@pytest.mark.parametrize("notice", ["on time", "before v3 is ready", "after v3 is ready"])
def test_a_version_whose_own_pods_were_stuck_is_passed_over(notice):
    assert last_good_beside_stuck_pods(notice) == "v1"
