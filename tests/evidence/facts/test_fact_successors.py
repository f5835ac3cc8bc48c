"""Only the series that stands for a fact's may end it: after a move, an edit or an upgrade."""

import itertools
import random

import pytest

from galewatch.evidence.event import Event
from galewatch.evidence.frames.variants import ENDED, PLAIN, Origin, variant
from galewatch.evidence.premises import explaining_fact
from galewatch.policy.world import Need
from tests.evidence.facts.test_facts import state, under
from tests.evidence.stage import Stage, edited
from tests.gate.rig import Rig
from tests.gate.test_recoveries import state as state_to_gate
from tests.gate.test_recoveries import status

SECOND_FACT = "\nsignals:", "\nsignals:\n  under_test: {of: host, role: fact}"
SWITCH = "fact: burn_in", "fact: under_test"
MAPPING = "\nsignals:", "\nlabels: {signals: {burn_in: under_test}}\nsignals:"


def is_held(stage):
    return explaining_fact(Need("drain_host", "h0"), stage.observations)[0] is not None


def say(stage, signal, value, which):
    stage.send(signal, value, host="h0", variant=which)
    return is_held(stage)


def post(stage, value, variants=(), **labels):
    stage.time += 1
    stage.append([Event(stage.time, "burn_in", host="h0", value=value, labels=labels or None)], variants)
    return is_held(stage)


def mapped(test):
    return variant(Origin.SCRAPE, {"test": test, "__name__": "burn_in"}, None, {"instance": "10.0.0.1"})


@pytest.mark.parametrize("seed", range(30))
def test_exporters_that_were_scraped_side_by_side_never_end_each_others_facts(seed):
    stage, draw, said = Stage(), random.Random(seed), {}
    exporters = [under("any", address=f"10.0.0.1:{port}") for port in range(draw.randint(2, 3))]
    for one in exporters * 2:
        state(stage, said.setdefault(one, draw.randrange(2)), one)
    for _ in range(100):
        one, after_s = draw.choice(exporters), draw.choice([1, 1, 15, 200])
        if draw.random() < 0.3:
            state(stage, None, one | ENDED, after_s=after_s)
        else:
            said[one] ^= draw.random() < 0.3
            state(stage, said[one], one, after_s=after_s)
        assert is_held(stage) == any(said.values())


def test_an_exporter_that_moves_while_its_neighbours_scrape_fails_takes_its_own_place():
    stage, (busy, idle, moved) = Stage(), (under("any", address=one) for one in "abc")
    for value, one in [(1, busy), (0, idle)] * 2 + [(None, busy | ENDED), (None, idle | ENDED)]:
        state(stage, value, one)
    assert all(state(stage, 0, moved) for _ in range(12))


def test_a_plain_fact_that_an_earlier_release_stored_is_ended_under_its_labels():
    stage = Stage()
    assert post(stage, 1, [PLAIN], test="memory")
    stage.restart()
    assert state(stage, 0, under("disk"))
    assert not post(stage, 0, test="memory")


def test_a_plain_fact_with_no_labels_is_ended_only_under_none():
    stage = Stage()
    assert [post(stage, 1), post(stage, 0, test="memory"), post(stage, 0)] == [True, True, False]
    assert [post(stage, 1), post(stage, 0, [PLAIN])] == [True, False]


@pytest.mark.parametrize(
    ("before", "holds"),
    [
        ([("burn_in", 1, "disk"), ("under_test", 0, "memory")], True),
        ([("under_test", 0, "disk"), ("burn_in", 1, "disk")], True),
        ([("burn_in", 1, "disk"), ("under_test", 0, "disk")], False),
    ],
)
def test_a_look_alike_that_is_switched_to_a_fact_that_has_spoken_keeps_its_running_test(before, holds):
    stage = Stage(edited(SECOND_FACT))
    for signal, value, test in before:
        say(stage, signal, value, under(test))
    stage.edit(edited(SECOND_FACT, SWITCH))
    assert [is_held(stage), say(stage, "under_test", 0, under("memory"))] == [holds, holds]
    assert not say(stage, "under_test", 0, under("disk"))


@pytest.mark.parametrize("ends_first", ["disk", "memory"])
def test_two_look_alikes_that_become_one_keep_both_running_tests(ends_first):
    both = "{fact: burn_in", "{fact: under_test, equals: 1, because: testing}, {fact: burn_in"
    stage = Stage(edited(SECOND_FACT, both))
    say(stage, "burn_in", 1, under("disk"))
    say(stage, "under_test", 1, under("memory"))
    stage.edit(edited(("burn_in", "testing")))
    assert say(stage, "testing", 0, under(ends_first))
    assert not say(stage, "testing", 0, under("disk" if ends_first == "memory" else "memory"))


@pytest.mark.parametrize("labelled", [mapped, under])
@pytest.mark.parametrize("order", list(itertools.permutations(["disk", "memory", "network"])))
def test_a_fact_that_is_renamed_by_a_mapping_holds_until_its_test_ends(order, labelled):
    stage = Stage()
    for test in "disk", "memory", "network":
        state(stage, int(test == "disk"), under(test))
    stage.edit(edited(("burn_in", "under_test"), MAPPING))
    stage.restart()
    assert all(say(stage, "under_test", int(test == "disk"), labelled(test)) for test in order)
    assert not say(stage, "under_test", 0, labelled("disk"))


@pytest.mark.parametrize(("value", "holds"), [(0, False), (1, True)])
def test_a_metric_may_be_mapped_before_the_look_alike_is_switched(value, holds):
    stage = Stage()
    state(stage, 1, under("disk"))
    stage.edit(edited(SECOND_FACT, MAPPING))
    say(stage, "under_test", value, mapped("disk"))
    stage.edit(edited(SECOND_FACT, MAPPING, SWITCH))
    assert is_held(stage) == holds
    assert not say(stage, "under_test", 0, mapped("disk"))


@pytest.mark.parametrize(
    "hosts",
    [
        {"spare": ["10.0.0.40:9100", "10.0.0.40:9200"]},
        {"10.0.0.40:9100": []},
        {"spare": ["10.0.0.40:9100"], "other": ["10.0.0.40:9200"]},
    ],
)
def test_an_early_fact_reaches_each_host_whose_name_is_its_own_with_a_port(hosts):
    rig = Rig()
    state_to_gate(rig, 1, {}, host="10.0.0.40")  # A gateway drops the port of a name that it does not know.
    rig.patch(hosts=[{"id": host, "rack": "r0", "aliases": its} for host, its in hosts.items()])
    rig.fail(*hosts)
    assert all(status(rig, "drain_host", host).look_alike for host in hosts)


@pytest.mark.parametrize("resumes", [False, True])
def test_a_new_exporter_does_not_end_the_fact_of_one_whose_scrape_fails(resumes):
    stage, (busy, idle) = Stage(), (under("any", address=one) for one in "ab")
    for value, one in [(1, busy), (1, busy), (0, idle), (None, busy | ENDED)]:
        state(stage, value, one)
    assert all(state(stage, 0, idle, after_s=10) for _ in range(11))
    assert not resumes or state(stage, 1, busy)
    assert state(stage, 0, idle, after_s=10)


@pytest.mark.parametrize("ends", [False, True])
@pytest.mark.parametrize("scrapes", [1, 2, 20])
@pytest.mark.parametrize("gap_s", [1, 115, 125, 1000])
def test_a_running_test_passes_only_to_an_exporter_that_takes_it_up_as_the_old_one_stops(
    gap_s, scrapes, ends
):
    stage, (old, new) = Stage(), (under("any", address=one) for one in "ab")
    for _ in range(scrapes):
        state(stage, 1, old, after_s=15)
    assert not ends or state(stage, None, old | ENDED)
    assert all(state(stage, 1, new, after_s=after_s) for after_s in [gap_s] + [15] * 20)
    stage.restart()
    has_moved = gap_s < 120 and (ends or scrapes > 1)
    assert state(stage, 0, new) != has_moved
    assert stage.observations.outlived_facts(stage.time) == ([] if has_moved else [stage.series("burn_in")])
    assert not state(stage, 0, old)


@pytest.mark.parametrize("ends", [False, True])
@pytest.mark.parametrize("moves", [2, 3, 5])
@pytest.mark.parametrize("is_seen_to_end", [False, True])
@pytest.mark.parametrize("last_gap_s", [100, 1000])
def test_a_running_test_follows_an_exporter_through_any_number_of_restarts(
    last_gap_s, is_seen_to_end, moves, ends
):
    stage, (*earlier, last) = Stage(), (under("any", address=str(one)) for one in range(moves + 1))
    for one in earlier:
        assert all(state(stage, 1, one, after_s=after_s) for after_s in (50, 15, 15))
        if is_seen_to_end and one == earlier[-1]:
            state(stage, 0, one)
        if ends:
            state(stage, None, one | ENDED)
    stage.restart()
    for after_s in [last_gap_s] + [15] * 10:
        assert state(stage, int(not is_seen_to_end), last, after_s=after_s) or is_seen_to_end
    assert state(stage, 0, last) == (last_gap_s > 120 and not is_seen_to_end)
