"""0.9.0 acted on scrapes under an inferred interval. Folding them again must lead to no new action."""

import numpy as np
import pytest
from msgspec.structs import replace

from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import pack_frame
from galewatch.evidence.frames.variants import Origin, variant
from galewatch.evidence.premises import explaining_fact
from galewatch.gate import checkpoint
from galewatch.log.entries import Kind
from galewatch.policy.world import Need
from galewatch_compat import reopen
from tests.gate.rig import Rig, policy_with
from tests.gate.upgrade.test_labels_after_an_upgrade import reopened, state_of


@pytest.fixture
def rig(monkeypatch):
    """Its policy declares no interval, and it is reopened as if it were 0.9.0's."""
    monkeypatch.setattr(reopen, "_FORMAT_OF_0_9_0", checkpoint.FORMAT)
    return Rig(policy_with())


def scrape(rig, origin, *values, gap_s=15, signal="hw_errors", exporter="a"):
    for value in values:
        rig.wait(gap_s)
        which = variant(origin, {}, scraper={"pod": exporter})
        rows = rig.index().rows([Event(rig.time, signal, host="h1", value=value)], None, [which])
        rig.append(Kind.EVENTS, pack_frame([replace(rows, kinships=np.array([7]))]))


@pytest.mark.parametrize("origin", [Origin.SCRAPE, Origin.RULE])
@pytest.mark.parametrize("samples", [3, 6])
@pytest.mark.parametrize(("before", "after", "state"), [(0, 50, "firing"), (50, 0, "clear")])
def test_a_change_of_state_is_never_taken_back_and_the_next_one_waits(
    rig, origin, samples, before, after, state
):
    scrape(rig, origin, *[before] * 10, *[after] * samples)
    reopened(rig)
    for _ in range(9 - samples):  # A scraper's bad samples may be copies, until they span two minutes.
        assert state_of(rig) == ("unknown" if (origin, state) == (Origin.SCRAPE, "firing") else state)
        scrape(rig, origin, after)
    assert state_of(rig) == state
    scrape(rig, origin, *[after] * 2, *[before] * 8)
    assert state_of(rig) == state
    scrape(rig, origin, before)
    assert state_of(rig) != state


@pytest.mark.parametrize(("before", "after"), [(0, 50), (50, 0)])
def test_two_scrapes_by_an_ha_pair_support_neither_an_action_nor_an_undo(rig, before, after):
    scrape(rig, Origin.SCRAPE, *[before] * 10)
    if before:
        rig.do("drain_host", "h1")
    for value in [after] * 2:
        scrape(rig, Origin.SCRAPE, value, gap_s=12)
        scrape(rig, Origin.SCRAPE, value, gap_s=3)
    reopened(rig)
    assert state_of(rig) == "unknown"


def test_a_host_that_has_been_healthy_throughout_stays_clear(rig):
    scrape(rig, Origin.SCRAPE, *[0] * 10, 50)
    reopened(rig)
    assert state_of(rig) == "clear"


def test_a_recording_rule_that_repeats_one_scrape_does_not_fire(rig):
    scrape(rig, Origin.RULE, *[0] * 10)
    scrape(rig, Origin.RULE, *[50] * 10, gap_s=1)
    reopened(rig)
    assert state_of(rig) == "clear"


def test_a_scraped_fact_is_stored_as_it_was(rig):
    scrape(rig, Origin.SCRAPE, 1, signal="burn_in")
    before = (
        explaining_fact(Need("drain_host", "h1"), rig.gate.observations),
        rig.gate.observations.save().facts,
    )
    reopened(rig)
    assert (
        explaining_fact(Need("drain_host", "h1"), rig.gate.observations),
        rig.gate.observations.save().facts,
    ) == before
