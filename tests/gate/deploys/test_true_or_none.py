"""However notices are shuffled, delayed and repeated, a rollback is the true one, or a page is raised."""

import random

import pytest

from tests.gate.deploys.test_undated_notices import undated_notice
from tests.gate.pods import Web, listed, pods

HOSTS = range(4)
LATE_S = 110


class History:
    """A service whose versions are good, bad or never ready, and whose notices take their time."""

    def __init__(self, seed):
        self._random = draw = random.Random(seed)
        self._shape = draw.choice(["hosts", "listed", "mixed"])
        self._undated_share, self._delay_s = draw.choice([0, 0, 0.2]), draw.choice([1, 30, LATE_S])
        self._own = list(HOSTS) if self._shape == "hosts" else pods("v1", HOSTS)
        self.web = Web(len(HOSTS), None if self._shape == "hosts" else self._own)
        self._unversioned = pods("any", [0]) * (self._shape == "mixed")
        for name in self._unversioned:
            self.web.patch(updates=[{"service": "web", "instances": [listed(name) | {"version": None}]}])
        self._in_transit, self._stuck = [], []
        self.last_good, self.last_good_ts, self.last_undated = "v1", self.web.time, -1.0
        self.run(5)

    def deploy(self, version, kind):
        web, draw = self.web, self._random
        web.wait(0.5)
        arrival = web.time + draw.uniform(0, self._delay_s)
        while True:
            self._in_transit.append((arrival, web.time, version, draw.random() < self._undated_share))
            if draw.random() < 0.6:
                break
            arrival += draw.uniform(0, 2 * LATE_S)
        if self._shape != "hosts":
            new = pods(version, HOSTS)
            web.update(new, self._stuck + self._own * (kind != "stuck"), ready=kind != "stuck")
            self._own, self._stuck = (self._own, new) if kind == "stuck" else (new, [])
        return web.time

    def pass_through(self, version):
        # Beside stuck instances, those of the version before go on serving. So that one must be good.
        may_stick = self._shape != "hosts" and self._own[0].startswith(self.last_good) and not self._stuck
        kind = self._random.choice(["good", "bad", *["stuck"] * may_stick])
        ts = self.deploy(version, kind)
        self.run(self._random.randint(6, 20), is_bad=kind == "bad")
        if kind == "good":
            self.last_good, self.last_good_ts = version, ts

    def run(self, scrapes, is_bad=False):
        web = self.web
        for _ in range(scrapes):
            good, bad = ([], self._own) if is_bad else (self._own, [])
            web.scrape([*good, *self._unversioned, *self._stuck], bad, times=1)
            for notice in sorted(notice for notice in self._in_transit if notice[0] <= web.time):
                self._in_transit.remove(notice)
                self._deliver(*notice[1:])

    def _deliver(self, ts, version, is_undated):
        if is_undated:
            undated_notice(self.web, version)
            self.last_undated = self.web.time
        else:
            self.web.send("deploy", None, service="web", text=version, age_s=self.web.time - ts)


@pytest.mark.parametrize("seed", range(60))
def test_a_rollback_is_the_true_one_and_only_an_undated_notice_can_make_it_a_page(seed):
    history = History(seed)
    for number in range(2, 3 + seed % 4):
        history.pass_through(f"v{number}")
    history.deploy("last", "bad")
    history.run(LATE_S // 2 + 2)  # Nothing can be known of a deploy until one of its notices has come.
    web, proposed = history.web, None
    for _ in range(10):
        history.run(1, is_bad=True)
        proposed = proposed or web.proposed
        assert web.proposed in (None, ("last", history.last_good))
    assert proposed or (history.last_undated > history.last_good_ts and "deploy cannot tell" in web.pages)
