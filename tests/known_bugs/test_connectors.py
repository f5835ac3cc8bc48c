"""What clients, discovery, queries and the runner get wrong. Each test has a control."""

import asyncio
from unittest import mock

from msgspec.structs import replace

from galewatch.discovery.guard import LossGuard
from galewatch.discovery.table import InventoryTable
from galewatch.errors import InvalidInput
from galewatch.gate import records
from galewatch.gateway.backend.backend import Backend
from galewatch.gateway.backend.unmatched import Unmatched
from galewatch.ingest import limits
from galewatch.ingest.directory import Directory
from galewatch.ingest.queries import decode_answer
from galewatch.ingest.scrape_dates import Measurement, Query
from galewatch.ingest.series import SeriesReader
from galewatch.policy.inventory import Host, Inventory, Patch
from galewatch.runner.process import birth_of
from tests.known_bugs.staging import given, with_control
from tests.programs import eventually
from tests.runbooks.asking import START, measure, serving
from tests.runbooks.gateway import Gateway
from tests.runbooks.site import DRAINS, HOSTS, Site
from tests.runner.rig import kill, runner_in

ERRORS = """
scrape_interval_s: 1
signals: {errors: {of: host%s}}
conditions: {bad: {signal: errors, fires: {above: 0.5}, clears: {below: 0.5}}}
"""
HEARTBEATS = """
signals: {beat: {of: host}}
conditions: {down: {signal: beat, silent_for_s: 20}}
actions: {power_cycle: {target: host, when: [{condition: down, is: firing}]}}
rules: {storm: {type: brake, actions: [power_cycle], condition: down, min_healthy: 0.3}}
"""
SUMS = """
signals: {cpu: {of: tenant, query: 'sum by (tenant) (cpu)'}}
conditions: {greedy: {signal: cpu, fires: {above: 40}, clears: {below: 30}}}
actions:
  throttle: {target: tenant, when: [{condition: greedy, is: firing}]}
  unthrottle: {target: tenant, undoes: throttle, when: [{condition: greedy, is: clear}]}
"""


@with_control("length", 10, 1000, "5221: nobody reads how many of an answer's elements were left out")
def test_5221_an_answer_counts_whole_or_is_reported(length, monkeypatch):
    monkeypatch.setattr(limits, "EXPANDED_BYTES_MAX", 20_000)
    monkeypatch.setattr("galewatch.ingest.collector._ROOM_IF_DECLARED", 25_000)
    measured = [Measurement({"host": f"h{n}", "image": "x" * length}, 1, START, 0) for n in range(50)]
    try:
        collected = decode_answer("errors", measured, Gateway(ERRORS % ", query: errors").reader, START)
    except InvalidInput:
        return
    assert collected.notices or not collected.rejected


@with_control("waiting", ":", "echo waiting", "5222: an orphan is known only by its session's leader")
def test_5222_the_next_runner_names_work_that_has_outlived_its_script(tmp_path, waiting):
    script = f'sleep 60 >/dev/null 2>&1 & echo "[$$, $!]" > "$0"; while sleep 0.1; do {waiting}; done'
    with runner_in(tmp_path) as runner:
        runner.declare(job={"argv": ["/bin/sh", "-c", script, str(runner.record)]})
        runner.start(), runner.execute()
        leader, work = runner.began()
        try:
            runner.settle()  # It is answered after the sync of the process's number.
            runner.kill(), runner.start()
            if waiting != ":":
                eventually(lambda: not birth_of(leader), "the script to get SIGPIPE")
            given(birth_of(work))
            assert "still running" in runner.settle()["note"]
        finally:
            kill(leader), kill(work)


@with_control("route", "otlp", "lines", "5223: a plain event's variant leaves out its metric's name")
def test_5223_two_metrics_of_one_signal_are_two_series(route):
    gateway = Gateway("labels: {signals: {ecc: errors, disk: errors}}" + ERRORS % "")
    for _ in range(5):
        gateway.sample(route, "ecc", 1), gateway.sample(route, "disk", 0)
    assert gateway.states() == {"bad": "firing"}


@with_control("name", "h0", "h0.example.com", "5224: only a plain fact is looked up by alias")
def test_5224_a_plain_sample_may_name_its_host_by_an_alias(name):
    site = Site(ERRORS % "" + DRAINS)
    site.order(records.Change(records.pack_patch(Patch([replace(HOSTS[0], aliases=("h0.example.com",))]))))
    site.report("errors", 20, **{name: 1})
    assert "drain h0" in site.acted()


@with_control("route", "otlp", "lines", "5226: `where` does not see a plain event's `host`")
def test_5226_where_can_leave_out_a_host(route):
    gateway = Gateway(ERRORS % ", where: [host!=h0]")
    for _ in range(3):
        gateway.sample(route, "errors", 1)
    assert gateway.states() != {"bad": "firing"}


@with_control("renamed", 1, 3, "5227: a held loss keeps the old ids, which then fall silent")
def test_5227_a_host_that_is_given_a_name_is_not_power_cycled(renamed):
    site, logged = Site(HEARTBEATS), InventoryTable(Inventory(HOSTS, [], []))
    hosts = [Host(f"web-{host.id}", "r1", (host.id,)) for host in HOSTS[1::2][:renamed]]
    hosts += [host for host in HOSTS if host not in HOSTS[1::2][:renamed]]
    found = InventoryTable(Inventory(hosts, [], []))
    found.is_inferred = True
    site.report("beat", 10, **dict.fromkeys(logged.hosts, 1))
    site.order(records.Change(records.pack_patch(logged.patch_to(LossGuard().admit(found, logged, (), 0)))))
    site.report("beat", 60, **dict.fromkeys(found.hosts, 1))
    assert site.acted() == {}


@with_control("of_up", ',cluster="prod"', "", "5228: the match is added to `up`, and no answer means up")
def test_5228_a_sum_does_not_clear_while_a_target_is_down(tmp_path, of_up):
    history = {}
    for pod, cpu, up in ("greedy", [99] * 8, [1] * 8 + [0] * 42), ("modest", [1] * 50, [1] * 50):
        history[f'cpu{{job="j",instance="{pod}",tenant="t",cluster="prod"}}'] = cpu
        history[f'up{{job="j",instance="{pod}"{of_up}}}'] = up
    site = Site(SUMS)
    query, shift = Query.all_of(site.policy_in_force, ("cluster=prod",))["cpu"], site.time - START
    reader = SeriesReader(site.policy_in_force, Directory())
    with serving(tmp_path, history, "--query.lookback-delta=10s") as ask:
        for now in range(START + 1, START + 15 * 20, 15):
            site.run_until(now + shift)
            measured = [replace(one, ts=one.ts + shift) for one in measure(ask, query, now)]
            site.send_rows(decode_answer("cpu", measured, reader, site.time).rows(site.series, Directory()))
    given("throttle t" in site.acted())
    assert "unthrottle t" not in site.acted()


@with_control("first", "", "east/h9", "5229: the key of `unmatched` has no site, and pages once an hour")
def test_5229_each_sites_unmatched_telemetry_pages(first):
    site, backend = Site("unknown_after_s: 10" + ERRORS % "" + DRAINS), mock.MagicMock()
    backend.settings.policy, backend.names.index, backend.unmatched = (
        site.policy_in_force,
        site.series,
        Unmatched(),
    )
    backend.settings.controls.sites, backend.names.directory = {"east": None, "west": None}, Directory()
    backend.warn = mock.AsyncMock(side_effect=site.warn)
    for host in filter(None, (first, "west/h9")):
        for _ in range(20):
            site.wait(5)
            backend.unmatched.suspect([("errors", None, host, None)])
            asyncio.run(Backend.review_unmatched(backend, site.time))
    assert any("west/h9" in page.summary for page in site.pages)


@with_control("old_id", "10.0.0.5", "web", "5230: a rename is known only if the old id becomes an alias")
def test_5230_a_held_host_keeps_its_id_when_its_target_is_renamed(old_id):
    logged = InventoryTable(Inventory([Host(old_id, "r", ("10.0.0.5",) * (old_id == "web")), *HOSTS], [], []))
    found = InventoryTable(Inventory([Host("web.example.com", "r", ("10.0.0.5",)), *HOSTS], [], []))
    found.is_inferred = True
    assert "web.example.com" not in LossGuard().admit(found, logged, {("host", old_id)}, 0).hosts
