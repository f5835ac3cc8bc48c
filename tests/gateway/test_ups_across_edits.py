"""What a target's `up` has settled stays settled when the gateway needs a new reader of series."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from galewatch.gateway.api.telemetry import reader_of
from galewatch.gateway.backend.ups import Ups
from tests.ingest.decoding import POLICY, Decoded
from tests.ingest.test_disputes import new_reader, write

TARGET = "job=burnin instance=h7:8080"


class Gateway:
    def __init__(self):
        self.settings = SimpleNamespace(policy=POLICY, controls=SimpleNamespace(scrape_intervals_s={}))
        self.names = SimpleNamespace(directory=new_reader()._directory)
        self.siblings, self.site = SimpleNamespace(ups=Ups()), SimpleNamespace(number=0)

    def host_under_test(self, up=None):
        return Decoded(write(reader_of(self), "burn_in", f"{TARGET} host=h3", up)).events[0].host


@pytest.mark.parametrize("what", ["policy", "directory"])
def test_a_central_exporters_fact_keeps_its_host(what):
    gateway = Gateway()
    assert gateway.host_under_test(up=TARGET) == "h3"
    earlier = reader_of(gateway)
    if what == "policy":
        gateway.settings.policy = replace(POLICY, unknown_after_s=POLICY.unknown_after_s + 1)
    else:
        gateway.names.directory = new_reader()._directory
    assert reader_of(gateway) is not earlier
    assert gateway.host_under_test() == "h3"
