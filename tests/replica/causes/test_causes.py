"""Votes about causes, and summaries between workers: the real gate and replicas in virtual time."""

import asyncio
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from galewatch.backtest.rehearsal import NAME, Rehearsal
from galewatch.backtest.zone import fetch_witnesses
from galewatch.cluster.config import ReasonerSettings
from galewatch.evidence.event import Event
from galewatch.evidence.retraction import Retraction
from galewatch.gate import records
from galewatch.gate.dealer.opening import opening
from galewatch.gate.state.memory import Retracted
from galewatch.policy.inventory import Host, Inventory, Service, Tenant
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.world import Need
from galewatch.replica.beliefs.texts import read_texts
from galewatch.replica.reasoner import Seat
from galewatch.replica.repair import exchange
from galewatch.replica.voting.options import Options
from galewatch.replica.voting.stances import Stances
from tests.replica.mates import Mates

USERS = [f"user{number}" for number in range(12)]
OTHERS = [f"other{number}" for number in range(48)]


class Shop(Rehearsal):
    """Each user depends on `db`, which is in another group. Every service has two hosts to itself."""

    def __init__(self, db_period_s=1, calls="eager", unknown_after_s=120, samples=3, within_s=900, own=USERS):
        self.names, self.db_period_s, self.asked, self.second = ["db", *USERS, *OTHERS], db_period_s, [], 0
        services = [
            Service(name, "shop" if name in own else "rest", "t", (f"{name}-a", f"{name}-b"), "v1",
                    ("db",) * (name in USERS))
            for name in self.names
        ]  # fmt: skip
        hosts = [Host(host, host) for service in services for host in service.hosts]
        text = default_policy_text().replace(b"at_least: 4", b"at_least: 40")
        text = text.replace(b"reset_by_deploy: true}", b"reset_by_deploy: true, samples: %d}" % samples)
        text = text.replace(b"reverts_deploy_within_s: 900", b"reverts_deploy_within_s: %d" % within_s)
        policy = parse_policy(text.replace(b"unknown_after_s: 120", b"unknown_after_s: %d" % unknown_after_s))
        super().__init__(policy, Inventory(hosts, [Tenant("t")], services), 1.8e9, ReasonerSettings(1, 1, 0))
        think, self._random = self._reasoner.think, np.random.default_rng(1)
        self._reasoner.think = lambda question: self.asked.append(question) or think(question)
        for _, stances in self._replicas.values():
            stances.options = Options(calls)
        self.run(20)

    def deploy(self, *services):
        self.send([Event(self.time, "deploy", service, text="v2") for service in services])

    def run(self, seconds, failing=(), faint=()):
        for _ in range(seconds):
            self.second += 1
            self.run_until(1.8e9 + self.second)
            heard = [name for name in self.names if name != "db" or self.second % self.db_period_s == 0]
            values = self._random.uniform(0.001, 0.003, (len(heard), 2)).tolist()
            self.send(
                [
                    Event(
                        self.time,
                        "error_rate",
                        name,
                        f"{name}-{side}",
                        value=0.5 if name in failing else 0.018 if name in faint else value,
                    )
                    for name, its in zip(heard, values, strict=True)
                    for side, value in zip("ab", its, strict=True)
                ]
            )

    def rolled_back(self):
        return [decision.subject for decision in self.decisions if decision.action]

    def stances(self, number=1):
        return self._replicas[f"n{number}"][1]

    def series_of(self, service):
        return np.array(self._gate.world.series_about("error_rate", "service", service))


def test_deploys_that_fail_with_their_dependency_share_calls_and_are_judged_afresh_once_it_is_over():
    shop = Shop()
    shop.deploy(*USERS[:8])
    shop.run(15, failing=["db", *USERS])
    assert {str(d.cause) for d in shop.decisions if d.cause} == {"the dependency db"}
    assert len({d.subject for d in shop.decisions if d.cause}) == 8 and not shop.rolled_back()
    assert len(shop.asked) <= 5  # One for each replica, and not three for each deploy.
    shop.run(15, failing=["user0"])
    assert shop.rolled_back() == ["user0"]


@pytest.mark.parametrize("db_fails", [False, True])
def test_a_vote_waits_for_a_quiet_dependency_and_the_call_does_not(db_fails):
    shop = Shop(db_period_s=10)
    shop.deploy("user0")
    failing = ["user0", *(["db", *USERS] if db_fails else [])]
    shop.run(9, failing=failing[:1])
    assert shop.asked and not shop.rolled_back()
    shop.run(2, failing=failing)
    assert shop.rolled_back() == ([] if db_fails else ["user0"])
    assert db_fails or max(question.began for question in shop.asked) < shop.time - 6


def test_a_yes_that_its_own_survey_contradicts_is_not_cast_and_no_need_waits_for_such_calls():
    shop = Shop()
    think = shop._reasoner.think
    shop._reasoner.think = lambda question: think(question.__class__(**vars(question) | {"suspects": ()}))
    shop.deploy(*USERS[:8])
    shop.run(20, failing=["db", *USERS])
    assert {question.need.target for question in shop.asked} == set(USERS[:8]) and not shop.rolled_back()
    assert {d.subject for d in shop.decisions if d.outcome == "escalated"} == set(USERS[:8])
    shop.run(15, failing=USERS[:2])
    calls = [(voter.replica, voter.call) for d in shop.decisions if d.action for voter in d.supporters]
    assert sorted(shop.rolled_back()) == USERS[:2] and len(set(calls)) == len(calls)


def test_while_much_fails_for_no_known_reason_a_person_is_paged_and_the_rollback_waits():
    shop = Shop()
    shop.deploy("other0")
    shop.run(30, failing=OTHERS[:16])
    assert not shop.rolled_back() and any(page.key.startswith("escalated") for page in shop.pages)
    shop.run(15, failing=OTHERS[:1])
    assert shop.rolled_back() == ["other0"]


@pytest.mark.parametrize(("first", "is_spared"), [(["user1", *OTHERS[:3]], True), (OTHERS[:4], False)])
def test_an_outages_first_victim_is_spared_if_failures_are_rising_and_one_is_near_it(first, is_spared):
    shop = Shop()
    shop.deploy("user0")
    shop.run(6, failing=["user0", *first])
    shop.run(10, failing=["db", *USERS])
    assert shop.rolled_back() == ([] if is_spared else ["user0"])


@pytest.mark.parametrize(("calls", "made"), [("eager", 5), ("moderate", 3), ("thrifty", 2)])
def test_a_schedule_trades_calls_for_speed(calls, made):
    shop = Shop(calls=calls)
    shop.deploy("other0")
    shop.run(7, failing=["other0"])
    assert (shop.rolled_back(), len(shop.asked)) == (["other0"], made)


def over_the_wire(offer):
    return msgspec.msgpack.decode(msgspec.msgpack.encode(offer), type=exchange.Offer | None)


def offer_of(stances, slots):
    return over_the_wire(
        exchange.offer(
            stances.beliefs, stances.prefix, exchange.SummariesWanted("error_rate", slots.tobytes())
        )
    )


def worker(shop, *groups, has_peers=False):
    """One that starts now, and follows the shop with a slice of these groups, unless it is `frozen`."""
    shop._apply()
    zone, absorb = Mates(shop._gate, shop._feeds, NAME, it=groups), shop.stances().absorb
    stances = zone.workers["it"] = Stances(0)
    stances.frozen, stances.beliefs.surroundings.has_peers = False, has_peers
    shop.stances().absorb = lambda update: (absorb(update), stances.frozen or zone.catch_up())
    return zone.start("it")


def test_a_worker_with_some_groups_surveys_only_once_it_has_fetched_the_others_summaries():
    shop = Shop()
    partial = worker(shop, "shop")
    shop.deploy("user0")
    shop.run(2, failing=["db", *USERS])
    shop.run_until(shop.time + 0.2)
    assert partial.beliefs.surroundings.wants_summaries and not partial.calls
    for _ in range(3):
        fetch_witnesses(partial, [shop.stances(2)])
    (question,) = partial.calls.values()
    assert [str(one.cause) for one in question.suspects if one.is_implicated] == ["the dependency db"]


def wiped(shop):
    stances = Stances(0)
    stances.start_from(opening(shop._gate, shop._feeds.open("n1", NAME)))
    return stances


def test_grafting_brings_a_wiped_workers_summaries_back_within_the_bound():
    shop = Shop()
    shop.run(40)
    new = wiped(shop)
    offer = offer_of(shop.stances(2), new.beliefs.surroundings.sources["error_rate"].read_slots())
    assert exchange.distance(new.beliefs, [offer]) > 16
    assert len(exchange.graft(new.beliefs, offer)) == 2 * len(shop.names)
    assert exchange.distance(new.beliefs, [offer]) == 0


def test_summaries_outlast_a_session_and_obey_a_retraction_that_a_peer_has_yet_to():
    shop = Shop()
    stances, series = shop.stances(), shop.series_of("db")
    stale = offer_of(shop.stances(2), np.array(shop._gate.world.instances_of("db")))
    assert len(exchange.graft(stances.beliefs, stale)) == 2
    stances.start_from(opening(shop._gate, shop._feeds.open("n1", NAME)))
    surroundings = stances.beliefs.surroundings
    assert (surroundings.summaries.of(series)["learnt"] > 15).all()
    surroundings.retract([Retracted(shop.position + 1, Retraction(series.tolist(), 1, 100))])
    assert len(exchange.graft(stances.beliefs, stale)) == 0
    assert (surroundings.summaries.of(series)["learnt"] <= 4).all()


def test_a_model_is_given_recent_values_their_texts_and_what_earlier_actions_achieved():
    shop, entries = Shop(), []
    append = shop._append
    shop._append = lambda *given: (append(*given), entries.append(shop._unapplied[-1]))
    stances = shop.stances()
    stances.is_detailed = True
    shop.deploy("other0", "other1")
    shop.run(7, failing=["other0"])
    shop.run(65)
    for _ in range(3):
        shop.time += 0.01
        shop.send(
            [
                Event(shop.time, "error_rate", "other1", f"other1-{side}", value=0.5, text="disk full")
                for side in "ab"
            ]
        )
    shop.run_until(shop.time + 0.3)
    (question,) = [q for q in shop.asked if q.seat == Seat(Need("rollback_deploy", "other1")) and q.readings]
    assert [(one.subject, one.values[-1], round(one.usual, 2)) for one in question.readings] == [
        (f"other1-{side}", 0.5, 0) for side in "ab"
    ]
    assert any("1 of the last 1 times" in belief.claim for belief in question.beliefs)

    async def entries_at(position, _):
        return [entry for entry in entries if entry.first <= position <= entry.last]

    log = SimpleNamespace(entries_at=entries_at)
    assert asyncio.run(read_texts(log, stances.sampled_at(question))) == ("disk full",)


def test_a_retraction_voids_only_the_votes_that_read_its_series_and_ends_no_session():
    shop = Shop()
    shop.deploy("other0", "other1")
    shop.run(2, failing=["other0", "other1"])
    shop.run_until(shop.time + 0.3)
    retraction = Retraction([], shop.position - 500, shop.position, shop.time)
    shop.order(records.Retract("error_rate", {"service": "other0"}, retraction, author="ana"))
    shop.run(2, failing=["other0", "other1"])
    shop.run_until(shop.time + 0.3)
    assert shop.rolled_back() == ["other1"]
    assert bytes(shop.stances().beliefs.observations.save().records) == bytes(
        shop._gate.observations.save().records
    )
    shop.run(4, failing=["other0"])
    assert shop.rolled_back() == ["other1", "other0"]


@pytest.mark.parametrize("failing", [["user0"], ["db", *USERS]])
@pytest.mark.parametrize("seconds", [2, 9])
def test_a_quiet_hour_takes_few_steps_whatever_was_in_question(failing, seconds):
    shop, steps = Shop(unknown_after_s=10**6), []
    shop.deploy("user0")
    shop.run(seconds, failing)
    step = shop._step
    shop._step = lambda: steps.append(step())
    shop.run_until(shop.time + 3600)
    assert len(steps) < 1000


@pytest.mark.parametrize(("failing", "seconds"), [(["user0"], 5), (["user0", "db", *USERS], 0)])
def test_a_second_group_joins_a_sudden_rollback_unless_its_worker_suspects_another_cause(failing, seconds):
    shop = Shop(samples=1)
    shop.run(3, failing=failing[1:2] + failing[3:])
    shop.deploy("user0")
    need, seconders = Need("rollback_deploy", "user0"), set()
    for _ in range(4):
        shop.run(1, failing=failing)
        shop.run_until(shop.time + 0.3)
        seconders |= {name for name, (_, stances) in shop._replicas.items() if need in stances._seconds}
    assert len(seconders) == seconds
    assert shop.rolled_back() == ["user0"] * bool(seconds)
