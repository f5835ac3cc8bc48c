"""Series with other labels are no successors, though their variants have one family."""

import itertools

import pytest

from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import pack_frame
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.evidence.frames.resolver import resolved
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.frames.variants import Origin, family_of, variant
from galewatch.ingest.directory import Directory
from galewatch.ingest.recording_rules import RuleDetector
from galewatch.ingest.remote_write import decode_remote_write
from galewatch.ingest.series import SeriesReader
from galewatch.log.entries import Entry, FrameBatch, Kind
from tests.evidence.facts.test_fact_successors import is_held
from tests.evidence.stage import ONE_EXPORTER_A_HOST, Stage, edited
from tests.evidence.test_debts import disk, scrape
from tests.ingest.decoding import write_request


def family(name):
    return family_of(variant(Origin.SCRAPE, {"disk": name}))


LOOK_ALIKE = next(name for name in map("nvme{}".format, itertools.count()) if family(name) == family("sda"))
SUCCESSORS = pytest.mark.parametrize(("name", "succeeds"), [("sda", True), (LOOK_ALIKE, False)])


def posted(stage, index, signal, value, labels):
    return index.rows([Event(stage.time, signal, host="h0", value=value, labels=labels)])


def written(stage, index, signal, value, labels):
    body, directory = (
        write_request((signal, {"host": "h0", **labels}, [value]), start=stage.time),
        Directory(),
    )
    reader = SeriesReader(stage.world.policy, directory)
    return decode_remote_write(body, reader, RuleDetector()).rows(index, directory)


def send(stage, route, signal, values, name, address):
    return send_labelled(stage, route, signal, values, {"disk": name, "instance": address})


def send_labelled(stage, route, signal, values, labels):
    """As a replica gets them. Returns the host's state after each."""
    policy, states = stage.world.policy, []
    index = SeriesIndex(stage.world.catalog, policy.signals, policy.labels)
    for value in values:
        stage.time, stage.head = stage.time + 15, stage.head + 1
        frame = pack_frame([route(stage, index, signal, value, labels)])
        entry = Entry(
            stage.head, 1, stage.head, 1, stage.time, stage.time, Kind.EVENTS, [FrameBatch(1)], [], frame
        )
        stage.observations.fold(
            Samples.unpack(resolved(Samples.read([entry]), stage.world).select(slice(1)).pack())
        )
        stage.restart()
        states.append(stage.state())
    return states


@SUCCESSORS
@pytest.mark.parametrize("route", [posted, written])
def test_a_new_disk_never_pays_for_a_silent_faulty_one(route, name, succeeds):
    stage = Stage(edited(ONE_EXPORTER_A_HOST))
    send(stage, route, "hw_errors", [50] * 5, "sda", "old")
    assert ("clear" in send(stage, route, "hw_errors", [0] * 15, name, "new")) == succeeds
    assert bool(stage.observations.lost_firing(stage.time)) != succeeds


@SUCCESSORS
@pytest.mark.parametrize("route", [posted, written])
def test_the_test_of_a_new_disk_never_ends_that_of_a_silent_one(route, name, succeeds):
    stage = Stage(edited(ONE_EXPORTER_A_HOST))
    send(stage, route, "burn_in", [1] * 5, "sda", "old")
    send(stage, route, "burn_in", [1] * 15 + [0], name, "new")
    assert is_held(stage) != succeeds


@pytest.mark.parametrize(("name", "is_heard", "succeeds"), [("sda", False, True), (LOOK_ALIKE, True, False)])
def test_a_row_that_an_earlier_release_stored_has_its_kinship_once_it_is_heard(name, is_heard, succeeds):
    stage = Stage(edited(ONE_EXPORTER_A_HOST))
    scrape(stage, {disk("sda", "old"): 50}, times=5, gap_s=15)
    send(stage, written, "hw_errors", [50] * is_heard, "sda", "old")
    assert ("clear" in send(stage, written, "hw_errors", [0] * 15, name, "new")) == succeeds
