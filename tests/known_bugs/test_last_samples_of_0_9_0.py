"""An upgrade folds the samples since the last seal again, and does not follow an exporter as 0.9.0 did."""

import pytest

from galewatch.evidence.frames.frame import pack_frame
from galewatch.gate import checkpoint
from galewatch.ingest.directory import Directory
from galewatch.ingest.recording_rules import RuleDetector
from galewatch.ingest.remote_write import decode_remote_write
from galewatch.ingest.series import SeriesReader
from galewatch.log.entries import Kind
from galewatch_compat import reopen
from tests.gate.rig import Rig, policy_with
from tests.gate.upgrade.test_labels_after_an_upgrade import reopened, state_of
from tests.ingest.decoding import STALE, write_request
from tests.known_bugs.staging import given, with_control

OLD, NEW = "10.0.0.1:9100", "10.0.0.2:9100"


@pytest.fixture(autouse=True)
def reopen_as_0_9_0(monkeypatch):
    monkeypatch.setattr(reopen, "_FORMAT_OF_0_9_0", checkpoint.FORMAT)


def scrape(rig, *values, gap_s=15, instance=OLD, **labels):
    labels |= {"host": "h1", "job": "node", "instance": instance}
    reader = SeriesReader(rig.gate.world.policy, Directory())
    for value in values:
        rig.wait(gap_s)
        body = write_request(("hw_errors", labels, [value]), start=rig.time)
        rows = decode_remote_write(body, reader, RuleDetector()).rows(rig.index(), Directory())
        rig.append(Kind.EVENTS, pack_frame([rows]))


@with_control("address", OLD, NEW, "3281: the upgrade follows no exporter that sends no `up`")
def test_3281_a_host_that_recovered_at_its_exporters_new_address_stays_clear(address):
    """0.9.0 followed such a move, and read the host as clear."""
    rig = Rig(policy_with() + b"\nscrape_interval_s: 15\n")
    scrape(rig, 0, 50, 50, 50)
    given(state_of(rig) == "firing")
    scrape(rig, STALE, gap_s=1)
    scrape(rig, 0, 0, 0, 0, instance=address)
    reopened(rig)
    assert state_of(rig) == "clear"
