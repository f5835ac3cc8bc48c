"""A series that is behind is unknown. An item that shares its host with another still counts it."""

import pytest

from galewatch.evidence.event import Event
from tests.runbooks.site import Site

OFFLINE = """
signals: {errors: {of: host}}
conditions: {bad: {signal: errors, fires: {above: 0.5}, clears: {below: 0.5}}}
actions:
  offline: {target: host, when: [{condition: bad, is: firing}], params: {disk: {label: disk}}, settles_s: 20}
"""
UNDO = "  online: {target: host, undoes: offline, when: [{condition: bad, is: clear}]}"
NEXT_STEP = "  reboot: {target: host, after: offline, when: [{condition: bad, is: firing}]}"
READS, WRITES, OTHER_DISK = ("a", "read"), ("a", "write"), ("b", "read")


def scrape(site, values, seconds, late_s=0, late=None):
    """`values` are by disk and operation. Those in `late` come `late_s` late, and by default all do."""
    for _ in range(seconds):
        site.wait(1)
        site.send(
            [
                Event(
                    site.time - late_s * ((disk, op) in (late or values)),
                    "errors",
                    host="h0",
                    value=value,
                    labels={"disk": disk, "op": op},
                )
                for (disk, op), value in values.items()
            ]
        )


def after_a_gap(policy, first, then):
    site = Site(policy)
    scrape(site, first, 6)
    scrape(site, then, 6)
    assert "offline h0" in site.acted()
    site.wait(25)
    return site


@pytest.mark.parametrize("late_s", [0, 20])
def test_a_backlog_undoes_nothing_until_the_item_is_well(late_s):
    both_fail = {READS: 1, WRITES: 1, OTHER_DISK: 0}
    site = after_a_gap(OFFLINE + UNDO, both_fail, one_fails := both_fail | {WRITES: 0})
    scrape(site, one_fails, 5, late_s)
    scrape(site, one_fails, 60)
    assert "online h0" not in site.acted()
    scrape(site, one_fails | {READS: 0}, 30)
    assert "online h0" in site.acted()


@pytest.mark.parametrize("late_s", [0, 20])
def test_a_backlog_does_not_end_an_items_ladder(late_s):
    values = {READS: 1, OTHER_DISK: 0}
    site = after_a_gap(OFFLINE + NEXT_STEP, values, values)
    scrape(site, values, 5, late_s)
    scrape(site, values, 60)
    assert "reboot h0" in site.acted()


@pytest.mark.parametrize("other", [{}, {OTHER_DISK: 0}])
def test_a_recovery_in_a_backlog_undoes_nothing_since_newer_samples_are_on_their_way(other):
    both_fail = {READS: 1, WRITES: 1, **other}
    site = after_a_gap(OFFLINE + UNDO, both_fail, one_fails := both_fail | {WRITES: 0})
    scrape(site, one_fails | {READS: 0}, 8, late_s=20, late=[READS])
    scrape(site, one_fails, 8, late_s=20, late=[READS])
    scrape(site, one_fails, 60)
    assert "online h0" not in site.acted()
