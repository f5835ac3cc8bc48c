"""What only a target's `up` can tell, from a sender that leaves it out."""

from galewatch.ingest.directory import Directory
from galewatch.ingest.series import SeriesReader
from tests.evidence.test_exporters import A, Site, each_sort, hand_over
from tests.ingest.decoding import POLICY, STALE, Decoded
from tests.ingest.test_disputes import write
from tests.known_bugs.staging import given, with_control


class SiteWithNoUp(Site):
    def write(self, *samples, ts=None):
        super().write(*(one for one in samples if one[0] != "up"), ts=ts)


@with_control("scrapers", 2, 3, "2237: with no `up`, three scrapers pass for a central exporter")
def test_2237_a_targets_fault_is_not_blamed_on_its_scrapers(scrapers):
    directory, hosts = Directory(), ["h0", "h1", "h2"][:scrapers]
    directory.update(dict.fromkeys([*hosts, "h7"], ()), {})
    reader = SeriesReader(POLICY, directory)
    sent = [write(reader, "hw_errors", f"job=gpu instance=h7:9400 host={by}") for by in hosts * 3]
    assert {Decoded(one).events[0].host for one in sent} <= {"h7", None}


@with_control(
    "sender", Site, SiteWithNoUp, "363: with no `up`, a second exporter passes for the first, moved"
)
def test_363_a_second_exporter_does_not_clear_the_fault_of_one_that_is_down(sender):
    hand_over(site := sender(), "heat", ("up", A, 0))
    assert not site.has_ended("heat")


@with_control(
    "sender", Site, SiteWithNoUp, "359: with no `up`, a second exporter passes for the first, moved"
)
def test_359_a_second_exporter_does_not_end_the_burn_in_of_one_that_is_down(sender):
    hand_over(site := sender(), "burn_in", ("up", A, 0))
    assert not site.has_ended("burn_in")


@with_control(
    "sender", Site, SiteWithNoUp, "511: with no `up`, an exporter's outage passes for its alert's end"
)
def test_511_a_burn_in_outlasts_an_outage_of_its_alerts_exporter(sender):
    (site := sender()).scrape(("up", A, 1), times=5)
    site.alert("burn_in", A, is_firing=True)
    site.scrape(("up", A, 1))
    site.scrape(("up", A, 0))
    site.alert("burn_in", A, is_firing=False)
    given(not site.has_ended("burn_in"))
    site.scrape(("up", A, 0), times=12)
    assert not site.has_ended("burn_in")


@each_sort
def test_with_no_up_a_move_that_must_be_followed_leaves_the_same_evidence(signal):
    hand_over(moved := SiteWithNoUp(), signal, ("up", A, STALE))
    hand_over(down := SiteWithNoUp(), signal, ("up", A, 0))
    assert moved.has_ended(signal) and moved.seen.save() == down.seen.save()
