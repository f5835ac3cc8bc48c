"""The agent's own requests use up the capacity of an outside system."""

from pathlib import Path

import yaml

from galewatch.actuators.kubernetes.api import ApiError
from galewatch.ingest.scrape_dates import Query
from tests.actuators.kubernetes.fake import FakeServer
from tests.actuators.kubernetes.scene import action
from tests.known_bugs.staging import given, with_control

CRASH_LOOP = Path(__file__).parents[2] / "examples/runbooks/crash-loop.yaml"


@with_control("is_recorded", True, False, "3039: each question about dates reads the query's series again")
def test_3039_dating_a_shipped_query_at_most_triples_what_it_reads(is_recorded):
    """Selectors stand for the server's work, since its seconds vary with the host."""
    signals = yaml.safe_load(CRASH_LOOP.read_text())["signals"]
    written = "kube_pod:backing_off" if is_recorded else signals["backing_off"]["query"]
    sent = " or ".join(Query(written, every_s=15, unknown_after_s=120, scrape_s=None).parts())
    given(written.count("kube_pod"))
    assert sent.count("kube_pod") <= 3 * written.count("kube_pod")


@with_control("changes", False, True, "3040: an eviction that gets 409 has spent the disruption budget")
def test_3040_a_pod_that_is_annotated_just_before_its_eviction_is_soon_evicted(changes):
    async def charge_the_budget(method, path, deliver):
        """The API server charges a budget before it checks an eviction's preconditions."""
        if path.endswith("/eviction"):
            if charged:
                raise ApiError(429, b'{"message": "It would violate the pod\'s disruption budget."}')
            charged.append(path)
            if changes:
                server.edit("pods", "db-0")["metadata"]["annotations"] = {"example.com/seen": "yes"}
        return deliver()

    server, drain, charged = FakeServer("a", "b"), action("drain_host", "a"), []
    server.add_set("db", "a", "b")
    server.carry = charge_the_budget
    for verb in "execute", "settle", "settle", "settle":
        server.ask(verb, drain)
    given(charged)
    assert server.evicted == ["db-0"]
