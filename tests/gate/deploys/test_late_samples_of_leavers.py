"""Scraped instances stop some time before a deploy replaces them, and their last samples may yet come."""

import asyncio

import pytest

from galewatch.evidence.frames.frame import pack_frame
from galewatch.gate.gate import Gate
from galewatch.gateway.backend.names import Names
from galewatch.ingest.recording_rules import RuleDetector
from galewatch.ingest.remote_write import decode_remote_write
from galewatch.ingest.series import SeriesReader
from galewatch.log.entries import Kind
from galewatch.policy.leavers import KEPT_S
from galewatch.policy.parse import default_policy_text
from tests.gate.deploys.test_version_cohorts import once_settled
from tests.gate.deploys.test_versions import V1, V2, after_bad_v3
from tests.gate.pods import BAD, GOOD, ROLLBACK, Web, listed
from tests.gate.server.test_names import OneGate
from tests.ingest.decoding import POLICY, Decoded, write_request

ADDRESSES = [f"10.0.0.{number}:80" for number in range(3)]
LABELS = {
    "address": [{"instance": one} for one in ADDRESSES],
    "service and address": [{"service": "web", "instance": one} for one in ADDRESSES],
    "pod": [{"pod": one} for one in V1],
}


class Scraped(Web):
    """v1 has reported well, and has then been silent for five scrapes."""

    def __init__(self, monkeypatch, named_by="address", has_aliases=True):
        super().__init__(3, [], default_policy_text() + b"\nscrape_interval_s: 2\n")
        self._gates, self._labels = OneGate(self, monkeypatch), LABELS[named_by]
        self.names, self._reader = Names(self._gates), None
        self.swap([], V1, ADDRESSES * has_aliases)
        for _ in range(6):
            self.wait(2)
            self.write(self.time, GOOD)
        self.last_heard = self.time
        self.wait(10)
        self.deploy("v2")

    def swap(self, old, new, addresses=()):
        instances = [listed(one) | {"aliases": list(addresses[at : at + 1])} for at, one in enumerate(new)]
        assert not self.patch(updates=[{"service": "web", "instances": instances, "remove": old}]).error

    def restart_gateway(self):
        self.names, self._reader = Names(self._gates), None

    def write(self, ts, value):
        asyncio.run(self.names.reach(self._gates.head()))
        self._reader = self._reader or SeriesReader(POLICY, self.names.directory)
        body = write_request(*(("error_rate", one | {"job": "j"}, [value]) for one in self._labels), start=ts)
        sent = Decoded(decode_remote_write(body, self._reader, RuleDetector()))
        if sent.events:
            rows = self.index().rows(sent.events, None, sent.variants)
            self.append(Kind.EVENTS, pack_frame([rows]), len(sent.events))


@pytest.mark.parametrize("named_by", LABELS)
def test_the_deploy_is_rolled_back_if_no_more_samples_come(monkeypatch, named_by):
    web = Scraped(monkeypatch, named_by)
    web.swap(V1, V2, ["10.0.1.0:80", "10.0.1.1:80", "10.0.1.2:80"])
    assert once_settled(web, V2) == ("v2", "v1")


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize(("named_by", "has_aliases"), [*((one, True) for one in LABELS), ("pod", False)])
def test_late_errors_count_by_any_name_that_their_instance_had(monkeypatch, named_by, has_aliases, restarts):
    web = Scraped(monkeypatch, named_by, has_aliases)
    web.swap(V1, V2)
    assert after_bad_v3(web, V2) is None
    if restarts:
        web.restart_gateway()
    for after_s in 2, 4, 6, 8:
        web.write(web.last_heard + after_s, BAD)
    assert once_settled(web, V2) is None
    assert web.outcomes(*ROLLBACK) == ["unless"]


@pytest.mark.parametrize("heir", ["web", "other"])
def test_a_person_is_paged_if_those_names_have_passed_to_others(monkeypatch, heir):
    web = Scraped(monkeypatch)
    web.swap(V1, V2, ADDRESSES * (heir == "web"))
    web.wait(5)
    if heir == "other":
        other = {"id": heir, "group": "g", "tenant": "t", "version": "v1"}
        web.patch(services=[other | {"instances": [{"id": "p", "host": "h0", "aliases": ADDRESSES}]}])
    assert once_settled(web, V2) is None
    assert "deploy cannot tell" in web.pages


def test_the_names_outlast_a_gates_restart_and_then_lapse(monkeypatch):
    web = Scraped(monkeypatch)
    web.swap(V1, V2)
    web.wait(1)
    restarted = Gate(web.gate.checkpoint())
    assert restarted.world.topology.leavers.called(ADDRESSES[0]).id == V1[0]
    web.write(web.time, GOOD)
    assert web.names.directory.leavers.all == web.gate.world.topology.leavers.all
    web.wait(KEPT_S)
    web.swap([], V2, ["10.0.1.0:80"])
    web.write(web.time, GOOD)
    assert not web.names.directory.leavers.all and not web.gate.world.topology.leavers.all
