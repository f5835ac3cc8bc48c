"""What follows from a slow API server, a query that failed for a while, or a zone's stuck workers."""

from galewatch.actuators.base import Outcome
from galewatch.cluster.workers import machine_of
from galewatch.gate import records
from galewatch.gate.state.roster import STUCK_AFTER_S
from galewatch.ingest.directory import Directory
from galewatch.ingest.queries import decode_answer
from galewatch.ingest.scrape_dates import Measurement
from galewatch.ingest.series import SeriesReader
from tests.executor.test_core import Scene
from tests.known_bugs.staging import given, with_control
from tests.runbooks.asking import POLICY
from tests.runbooks.site import Site
from tests.scale.test_slow_loading import CREW, FAIR, GROUPS, groups_of, started


@with_control("reading_s", 6, 13, "3891: a call that is open for 10 s is settled, which withdraws its permit")
def test_3891_a_drain_whose_first_effect_follows_slow_reads_gets_done(reading_s):
    """The actuator reads for so long, and then asks for its permit, as Kubernetes's does before a cordon."""
    scene, began = Scene(), {}

    def answer(zone, call, now):
        if call.verb != "execute":
            return Outcome.VOID
        if now - began.setdefault(call.ticket, now) < reading_s:
            return None
        return Outcome.DONE if scene.executors[zone].still_wants(call) else Outcome.UNSENT

    given(scene.run(answer, 90).calls("execute"))
    assert scene.act.state == "done"


@with_control("working_s", 3900, 300, "3890: a gateway's warning ends only by its time")
def test_3890_a_querys_page_ends_once_the_query_works_again(working_s):
    site = Site(POLICY % "errors")
    reader = SeriesReader(site.policy_in_force, Directory())
    site._record(records.Warn("query errors", "The query of errors is failing"))
    for _ in range(working_s // 15):
        site.wait(15)
        answer = decode_answer("errors", [Measurement({"host": "h0"}, 0, site.time, 0)], reader, site.time)
        site.send_rows(answer.rows(site.series, Directory()))
    given({page.key for page in site.pages} == {"query errors"})
    assert all(page.resolved for page in site._gate.memory.pages.listed.values())


@with_control("machines", 3, 4, "3985: the roster does not know how many groups a member can bear")
def test_3985_a_member_is_not_given_all_that_its_zones_stuck_workers_had(machines):
    """The zone has four machines beside its member."""
    cluster, names = started(0), [f"n{5 * number}" for number in range(1, machines + 1)]
    cluster.stuck.update(name for name in cluster.processes if machine_of(name) in names)
    given(groups_of(cluster, cluster.stuck) == machines * CREW * FAIR)
    cluster.run(int(2 * STUCK_AFTER_S))
    assert len(cluster.roster.groups_on("n0")) < len(GROUPS)
