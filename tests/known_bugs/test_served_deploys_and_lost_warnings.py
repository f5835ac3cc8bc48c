"""Things that a person is never told or no longer."""

from galewatch.evidence.frames.index import SeriesIndex
from galewatch.gate import records
from galewatch.lab.replay.rehearsal import NAME
from tests.known_bugs.staging import with_control
from tests.runbooks.site import Site, policy_of


def acted_on(cluster):
    return [one.target for one in cluster.actions.values()]


SILENCE = """
signals: {SIGNAL: {of: host, metric: beat}}
conditions: {dead: {signal: SIGNAL, silent_for_s: 10}}
actions: {fence: {target: host, when: [{condition: dead, is: firing}]}}
rules: {storm: {type: brake, actions: [fence], condition: dead, min_healthy: 0.5, lifts_after_s: 1}}
"""


@with_control("signal", "beat", "renamed", "2402: a renamed signal forgets who has reported")
def test_2402_a_host_that_dies_just_before_an_edit_is_fenced_or_paged(signal):
    site, alive = Site(SILENCE.replace("SIGNAL", "beat")), {f"h{n}": 1 for n in range(1, 6)}
    site.report("beat", 8, h0=1, **alive)
    site.report("beat", 3, **alive)
    edited = policy_of(SILENCE.replace("SIGNAL", signal).replace("0.5", "0.4"))
    site.order(records.Configure(site._gate.world.version, NAME, edited)).raise_if_refused()
    site.series = SeriesIndex(site._gate.world.catalog, edited.signals)
    site.report("beat", 300, **alive)
    assert acted_on(site) == ["h0"] or "h0" in str(site.pages)
