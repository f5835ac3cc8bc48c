"""An excused deploy's window stands still, so its errors accuse nobody however long the outage lasts."""

from types import SimpleNamespace

import pytest

from galewatch.backtest.rehearsal import NAME
from galewatch.backtest.zone import fetch_witnesses
from tests.replica.causes.test_causes import USERS, Shop
from tests.replica.mates import Mates

WITHIN_S = 30
DEPLOYED = USERS[:8]


class SlicedShop(Shop):
    """Once sliced, each zone's voter reads only `user0`, and hears of the rest from a mate with no say."""

    def __init__(self):
        self._zones = {}
        super().__init__(within_s=WITHIN_S, own=["user0"])

    def slice(self):
        self._apply()
        for number, name in enumerate(self._replicas):
            feeds = SimpleNamespace(open=lambda _, *more, name=name: self._feeds.open(name, *more))
            zone = Mates(self._gate, feeds, NAME, number, **{name: ["shop"], "mate": ["rest"]})
            self._zones[name], self._replicas[name] = zone, (None, zone.start(name))
            zone.start("mate")
        self.run(10, failing=["db", *USERS])

    def _catch_up(self):
        if not self._zones:
            super()._catch_up()
        for name, zone in self._zones.items():
            zone.catch_up()
            for _ in range(3):
                if zone.workers[name].beliefs.surroundings.wants_summaries:
                    fetch_witnesses(zone.workers[name], [zone.workers["mate"]])


def after_a_long_outage(shop, failing=("db", *USERS)):
    shop.deploy(*DEPLOYED)
    shop.run(2 * WITHIN_S, failing=failing)
    assert {str(one.cause) for one in shop.decisions} == {"the dependency db"}
    return shop


@pytest.mark.parametrize("bad", [[], ["user0"], DEPLOYED], ids=["none", "one", "all"])
def test_those_that_go_on_failing_are_rolled_back(bad):
    shop = after_a_long_outage(Shop(within_s=WITHIN_S))
    shop.run(WITHIN_S, failing=bad)
    assert sorted(shop.rolled_back()) == bad


def test_an_excused_deploy_in_another_workers_group_accuses_nobody():
    shop = after_a_long_outage(SlicedShop())
    shop.slice()
    shop.run(WITHIN_S, failing=DEPLOYED)
    assert shop.rolled_back() == ["user0"]


def test_a_dependency_that_looks_well_stays_blamed_while_services_with_no_deploy_fail():
    shop = after_a_long_outage(Shop(within_s=WITHIN_S), failing=USERS)
    shop.run(WITHIN_S)
    assert not shop.rolled_back()


@pytest.mark.parametrize("outage_s", [60, 100, 135, 270])
@pytest.mark.parametrize("is_bad", [False, True])
def test_services_that_have_recovered_delay_no_rollback_however_long_their_outage_was(outage_s, is_bad):
    shop = Shop(within_s=WITHIN_S)
    shop.deploy("user0")
    shop.run(outage_s, failing=["db", *USERS])
    shop.run(15, failing=["user0"] * is_bad)
    assert [decision.outcome for decision in shop.decisions] == ["no_action", *["act"] * is_bad]
