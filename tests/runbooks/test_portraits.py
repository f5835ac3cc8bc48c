"""What `why TARGET` shows of each sort of condition."""

from galewatch.evidence.portrait import portray
from tests.runbooks.site import Site

POLICY = """
signals: {heat: {of: host}, beat: {of: host}}
conditions:
  hot: {signal: heat, fires: {above: 90}, clears: {below: 70},
        overrides: [{select: [role=db], fires: {above: 80}}]}
  quiet: {signal: beat, silent_for_s: 60}
  bad: {any: [hot, quiet]}
actions:
  cool: {target: host, select: [role=db], when: [{condition: hot, is: firing}]}
"""


def test_pending_goes_by_a_subjects_own_threshold_or_half_a_silence_and_asking_changes_nothing():
    site = Site(POLICY)
    site.report("beat", 20, h0=1, h2=1, h3=1)
    site.report("beat", 45, h0=1, h2=1)
    site.report("heat", 1, h0=85, h2=85)
    site.wait(1)
    gate = site._gate
    before = gate.checkpoint()
    found = {host: portray(gate.shards[0].observations, "host", host) for host in ("h0", "h2", "h3", "h4")}
    assert {host: [one.state for one in its.conditions.values()] for host, its in found.items()} == {
        "h0": ["pending", "clear", "pending"],
        "h2": ["clear", "clear", "clear"],
        "h3": ["never", "pending", "pending"],
        "h4": ["never", "never", "never"],
    }
    assert [host for host, its in found.items() if its.needs["cool"].is_selected] == ["h0"]
    assert gate.checkpoint() == before


def test_a_series_comes_with_its_own_thresholds_and_its_last_values_as_the_condition_read_them():
    site = Site(POLICY.replace("heat: {of: host}", "heat: {of: host, rate_s: 1}"))
    for total in 100, 110, 130, 160:
        site.report("heat", 1, h0=total, h2=total)
    site.wait(1)
    for host, threshold in ("h0", 80), ("h2", 90):
        (series,) = portray(site._gate.shards[0].observations, "host", host).conditions["bad"].series
        assert (series.signal, series.fires.above, series.clears.below) == ("heat", threshold, 70)
        assert [point.value for point in series.recent] == [10, 20, 30]
