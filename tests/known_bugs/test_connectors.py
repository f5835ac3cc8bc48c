"""What clients, discovery, queries and the runner get wrong. Each test has a control."""

from msgspec.structs import replace

from galewatch.gate import records
from galewatch.policy.inventory import Patch
from galewatch.runner.process import birth_of
from tests.known_bugs.staging import given, with_control
from tests.programs import eventually
from tests.runbooks.gateway import Gateway
from tests.runbooks.site import DRAINS, HOSTS, Site
from tests.runner.rig import kill, runner_in

ERRORS = """
scrape_interval_s: 1
signals: {errors: {of: host%s}}
conditions: {bad: {signal: errors, fires: {above: 0.5}, clears: {below: 0.5}}}
"""


@with_control("prefix", "", "env -i", "5222: with its leader gone, a session is known only by a variable")
def test_5222_the_next_runner_names_work_that_has_cleared_its_environment(tmp_path, prefix):
    script = (
        f'{prefix} sleep 60 >/dev/null 2>&1 & echo "[$$, $!]" > "$0"; while sleep 0.1; do echo waiting; done'
    )
    with runner_in(tmp_path) as runner:
        runner.declare(job={"argv": ["/bin/sh", "-c", script, str(runner.record)]})
        runner.start(), runner.execute()
        leader, work = runner.began()
        try:
            runner.settle()  # It is answered after the sync of the process's number.
            runner.kill(), runner.start()
            eventually(lambda: not birth_of(leader), "the script to get SIGPIPE")
            given(birth_of(work))
            assert "still running" in runner.settle()["note"]
        finally:
            kill(work)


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
