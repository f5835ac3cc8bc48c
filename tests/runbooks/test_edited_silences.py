"""An edit that only renames things neither hides a host that has just died, nor delays its action."""

import pytest

from galewatch.backtest.rehearsal import NAME
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.gate import records
from tests.runbooks.site import START, Site, policy_of

SILENCE = """
signals: {SIGNAL: {of: host, metric: beat, where: ["mode!=test"]}}
conditions: {dead: {signal: SIGNAL, silent_for_s: 30}}
actions: {fence: {target: host, when: [{condition: dead, is: firing}]}}
rules: {storm: {type: brake, actions: [fence], condition: dead, min_healthy: 0.5, lifts_after_s: 1}}
"""


def after_an_edit(changes, dead_for_s, metric="beat"):
    site, alive, text = Site(SILENCE.replace("SIGNAL", "beat")), {f"h{n}": 1 for n in range(1, 6)}, SILENCE
    site.report("beat", 8, h0=1, **alive)
    site.report("beat", dead_for_s, **alive)
    for old, new in ({"SIGNAL": "beat", "0.5": "0.4"} | changes).items():
        text = text.replace(old, new)
    site.order(records.Configure(site._gate.world.version, NAME, policy_of(text))).raise_if_refused()
    site.series = SeriesIndex(site._gate.world.catalog, policy_of(text).signals)
    site.report(metric, 60, **alive)
    return site


@pytest.mark.parametrize("dead_for_s", [3, 25])
@pytest.mark.parametrize(
    "changes",
    [{}, {"SIGNAL": "pulse"}, {"dead": "gone"}, {"SIGNAL": "pulse", "dead": "gone"}, {'"mode!=test"': ""}],
    ids=["nothing", "signal", "condition", "both", "a wider where"],
)
def test_a_host_that_dies_just_before_an_edit_is_fenced_on_time(changes, dead_for_s):
    acts = [one for one in after_an_edit(changes, dead_for_s).decisions if one.outcome == "act"]
    assert {one.subject for one in acts} == {"h0"}
    assert 38 <= acts[0].time - START <= 42


def test_a_host_that_a_new_where_may_leave_out_is_not_fenced():
    assert not after_an_edit({"mode!=test": "mode!=spare"}, 3).acted()


def test_a_host_that_dies_just_before_its_heartbeats_metric_changes_is_paged_until_it_is_heard():
    site = after_an_edit({"metric: beat": "metric: pulse"}, 3, "pulse")
    site.report("pulse", 120, 5, **{f"h{number}": 1 for number in range(1, 6)})
    (page,) = (page for key, page in site._gate.memory.pages.listed.items() if key.startswith("unheard"))
    assert not site.acted() and "h0 has sent no" in page.summary and not page.resolved
    site.report("pulse", 120, 5, **{f"h{number}": 1 for number in range(6)})
    assert all(page.resolved for page in site._gate.memory.pages.listed.values())
