"""A look-alike lasts while its subject is out of the inventory."""

import random

import pytest
from msgspec.structs import replace

from galewatch.evidence.facts import absent
from galewatch.policy.inventory import Host
from tests.evidence.facts.test_early_facts import is_held, say
from tests.evidence.facts.test_fact_successors import SECOND_FACT, SWITCH
from tests.evidence.facts.test_facts import under
from tests.evidence.rationing import limit
from tests.evidence.stage import Stage, edited, fleet


def left(away_s=3):
    """A stage whose h4 left under test."""
    stage = Stage(inventory=fleet(hosts=5))
    say(stage, 1)
    say(stage, 0, "disk")
    stage.edit(inventory=fleet())
    stage.expire(after_s=away_s)
    stage.restart()
    return stage


def with_host(name, *aliases):
    return replace(fleet(), hosts=[*fleet().hosts, Host(name, "r", aliases=list(aliases))])


@pytest.mark.parametrize("away_s", [3, 3600, absent.ABSENT_S_MAX])
def test_a_host_that_returns_is_held_until_its_test_ends_and_pages_if_that_is_silent(away_s):
    stage = left(away_s)
    stage.edit(inventory=fleet(hosts=6))
    stage.expire(after_s=121)
    assert (is_held(stage), is_held(stage, "h5")) == (True, False)
    assert stage.observations.outlived_facts(stage.time) == [stage.series("burn_in", "h4")]
    say(stage, 0)
    assert not is_held(stage)


@pytest.mark.parametrize(("ends", "away_s"), [(True, 3600), (False, absent.ABSENT_S_MAX)])
def test_a_host_returns_free_if_its_test_ended_meanwhile_or_after_30_days(ends, away_s):
    stage = left()
    say(stage, int(not ends))
    stage.expire(after_s=away_s)
    stage.edit(inventory=fleet(hosts=5))
    assert not is_held(stage)


def test_a_host_may_return_with_its_old_id_as_an_alias():
    stage = left()
    stage.edit(inventory=with_host("named", "h4"))
    assert is_held(stage, "named")


@pytest.mark.parametrize("was_listed", [False, True])
def test_a_listed_host_gets_the_facts_of_an_alias_that_it_is_given(was_listed):
    stage = left() if was_listed else Stage()
    say(stage, 1)
    stage.edit(inventory=with_host("named"))
    stage.edit(inventory=with_host("named", "h4"))
    assert is_held(stage, "named")


@pytest.mark.parametrize("was_listed", [False, True])
@pytest.mark.parametrize("renames", [["under_test"], ["testing", "under_test"]])
def test_a_look_alike_is_carried_through_a_rename_of_its_signal(was_listed, renames):
    stage = left() if was_listed else Stage()
    say(stage, 1)
    for name in renames:
        stage.edit(edited(("burn_in", name)))
        stage.restart()
    stage.edit(inventory=fleet(hosts=6))
    assert (is_held(stage), is_held(stage, "h5")) == (True, False)
    stage.send("under_test", 0, host="h4", variant=under("memory", address="h4"))
    assert not is_held(stage)


@pytest.mark.parametrize("is_later", [False, True])
def test_the_new_fact_of_a_host_that_has_yet_to_join_ends_the_old_one_only_if_it_spoke_later(is_later):
    stage = Stage(edited(SECOND_FACT))
    for signal, value in [("under_test", 0), ("burn_in", 1)][:: -1 if is_later else 1]:
        stage.send(signal, value, host="h4", variant=under("memory"))
    stage.edit(edited(SECOND_FACT, SWITCH))
    stage.edit(inventory=fleet(hosts=5))
    assert is_held(stage) != is_later


@pytest.mark.parametrize("seed", range(30))
def test_no_host_is_free_while_its_test_runs_however_the_inventory_blinks(seed, monkeypatch):
    draw, said, signal = random.Random(seed), {}, "burn_in"
    limit(monkeypatch, "absent", room := draw.choice([2, 100]))
    stage, unbroken = stages = Stage(), Stage()
    for turn in range(80):
        host, value, hosts = f"h{draw.randrange(4, 12)}", draw.randrange(2), draw.randint(4, 12)
        renamed, said[host] = f"fact_{turn}" if draw.random() < 0.05 else None, value
        for one in stages:
            one.send(signal, value, host=host, variant=under("memory", address=host))
            one.expire()
            one.edit(renamed and edited(("burn_in", renamed)), fleet(hosts=hosts))
        signal = renamed or signal
        if draw.random() < 0.2:
            stage.restart()
        for host in (f"h{number}" for number in range(4, hosts)):
            assert is_held(stage, host) == bool(said.get(host)) or (room == 2 and is_held(stage, host))
    assert stage.saved() == unbroken.saved()
