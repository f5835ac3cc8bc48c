"""A sum for a tenant or a service does not count its series, because their pods come and go."""

from galewatch.ingest.directory import Directory
from galewatch.ingest.queries import decode_answer
from galewatch.ingest.scrape_dates import Query
from galewatch.ingest.series import SeriesReader
from tests.known_bugs.staging import given, with_control
from tests.runbooks.asking import START, measure, serving
from tests.runbooks.site import Site

POLICY = """
signals: {cpu: {of: tenant, query: sum by (tenant) (cpu)}}
conditions: {greedy: {signal: cpu, fires: {above: 40}, clears: {below: 30}}}
actions:
  throttle: {target: tenant, when: [{condition: greedy, is: firing}]}
  unthrottle: {target: tenant, undoes: throttle, when: [{condition: greedy, is: clear}]}
"""


@with_control("is_down", False, True, "3105: a tenant's sum clears while its greedy pod's exporter is down")
def test_3105_a_tenant_stays_throttled_while_its_greedy_pod_cannot_be_scraped(tmp_path, is_down):
    later = [None if is_down else 100] * 40
    history = {
        'cpu{tenant="t",pod="greedy",instance="h0"}': [100] * 8 + later,
        'cpu{tenant="t",pod="modest",instance="h1"}': [1] * 48,
        'up{instance="h0"}': [1] * 8 + [int(not is_down)] * 40,
    }
    site = Site(POLICY)
    query, shift = Query.all_of(site.policy_in_force)["cpu"], site.time - START
    reader = SeriesReader(site.policy_in_force, Directory())
    with serving(tmp_path, history) as ask:
        for now in range(START + 1, START + 15 * 48, 15):
            site.run_until(now + shift)
            for measurement in (measured := measure(ask, query, now)):
                measurement.ts += shift
            site.send_rows(decode_answer("cpu", measured, reader, site.time).rows(site.series, Directory()))
    given("throttle t" in site.acted())
    assert "unthrottle t" not in site.acted()
