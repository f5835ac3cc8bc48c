"""Whatever the bytes, a decoder gives back what was written or says that they are malformed."""

import contextlib
import itertools
import tracemalloc

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from galewatch.errors import Malformed
from galewatch.log import api, records, segment
from galewatch.log.entries import Entry, FrameBatch, Kind
from galewatch.log.ledger.ledger import Ledger
from galewatch.log.segment import Segment, Span
from galewatch.log.settings import LogSettings
from galewatch.log.storage.survey import survey
from galewatch.log.storage.tail import Tail
from galewatch.wire.frames import unpack
from tests.log.stage import Stage

fuzz = settings(max_examples=200)


def entries_of(counts, payload=b"rows"):
    firsts = itertools.accumulate(counts, initial=1)
    return [
        Entry(index, 1, first, count, 0.0, 0.0, Kind.EVENTS, [FrameBatch(count, "p", index)], [], payload)
        for index, (first, count) in enumerate(zip(firsts, counts, strict=False), 1)
    ]


def sealed(entries):
    encoded = [records.encode(entry) for entry in entries]
    return b"".join(encoded) + segment.footer(
        entries, list(itertools.accumulate(map(len, encoded), initial=0))
    )


def read(data, span):
    return segment.read(lambda offset, length: data[offset : offset + length], len(data), span)


@st.composite
def harmed(draw, data):
    start = draw(st.integers(0, len(data) - 1))
    stop = draw(st.integers(start, len(data)))
    flipped = data[:start] + bytes([data[start] ^ draw(st.integers(1, 255))]) + data[start + 1 :]
    spliced = data[:start] + draw(st.binary(max_size=20)) + data[stop:]
    zeroed = data[:start] + bytes(stop - start) + data[stop:]
    return draw(st.sampled_from([flipped, spliced, zeroed, data[:start]]).filter(lambda other: other != data))


ENTRIES = entries_of([3, 0, 1, 7, 2])
SEGMENT = sealed(ENTRIES)
LEDGER = Ledger(10)
for _entry in ENTRIES:
    LEDGER.apply(_entry)
VALUES = st.recursive(
    st.none() | st.integers(-(2**63), 2**64 - 1) | st.floats() | st.text() | st.binary(),
    lambda values: st.lists(values, max_size=11) | st.dictionaries(st.text(), values, max_size=3),
    max_leaves=12,
)


@fuzz
@given(st.lists(st.integers(0, 4), min_size=1, max_size=40).filter(any), st.data())
def test_memory_and_disk_both_find_exactly_the_entries_that_cover_some_positions(counts, data):
    entries = entries_of(counts, bytes(20_000))
    tail = Tail(Ledger(1).last, LogSettings())
    for entry in entries:
        tail.append(entry)
    span = Span(data.draw(st.integers(1, sum(counts))), data.draw(st.integers(1, 30)), 1 << 30)
    wanted = set(range(span.start, span.start + span.count))
    covering = [entry for entry in entries if wanted & set(range(entry.first, entry.last + 1))]
    for found in (read(sealed(entries), span), tail.read(span, len(entries))):
        assert [entry for entry in found if entry.count] == covering
    least = Span(span.start, span.count, 0)
    assert read(sealed(entries), least)[0] == tail.read(least, len(entries))[0] == covering[0]


def test_a_segment_is_named_after_its_entries():
    assert Segment.named(segment.verify(SEGMENT).name) == Segment(1, 5, 1, 13)


@fuzz
@given(harmed(SEGMENT))
def test_a_harmed_segment_never_verifies_and_never_gives_a_wrong_entry(data):
    with pytest.raises(Malformed):
        segment.verify(data)
    with contextlib.suppress(Malformed):
        found = read(data, Span(2, None, 1000))
        assert found == ENTRIES[1 : 1 + len(found)]


@fuzz
@given(harmed(LEDGER.snapshot()))
def test_a_harmed_snapshot_never_gives_a_wrong_ledger(data):
    with contextlib.suppress(Malformed):
        assert Ledger.restore(data, 10).snapshot() == LEDGER.snapshot()


@fuzz
@given(VALUES)
def test_a_good_checksum_does_not_excuse_the_wrong_shape(value):
    record = records.encode(value)
    with pytest.raises(Malformed):
        Ledger.restore(record, 10)
    with pytest.raises(Malformed):
        segment.verify(record + record + len(record).to_bytes(8, "little"))


@fuzz
@given(st.binary() | VALUES.map(lambda value: msgspec.msgpack.encode(["Append", "a", 1, value])))
def test_a_peers_nonsense_is_malformed(data):
    with pytest.raises(Malformed):
        unpack(api.PEER.message, data)


def test_a_later_format_is_named_as_such(monkeypatch):
    monkeypatch.setattr(records, "FORMAT", 2)
    snapshot = LEDGER.snapshot()
    monkeypatch.undo()
    with pytest.raises(Malformed, match="format 2"):
        Ledger.restore(snapshot, 10)


@pytest.fixture(scope="module")
def stopped():
    stage = Stage.running(1)
    for number in range(70):
        stage.write(b"rows", [FrameBatch(2, "p", number + 1)])
    stage.kill("a")
    stage.start("a")
    return stage


@fuzz
@given(st.data())
def test_a_harmed_folder_is_either_in_doubt_or_has_lost_nothing(stopped, data):
    disk, store = stopped.disks["a"].copy(same_identities=True), stopped.members["a"].store
    file = disk.files[data.draw(st.sampled_from(["promises", "snapshot", *disk.ending(".open")]))]
    file.data[:] = data.draw(harmed(bytes(file.data)))
    found = survey(disk, store.witness_record, "test", stopped.settings)
    assert found.promises.doubt or (found.promises, found.tail.last) == (store.promises, store.tail.last)


@pytest.mark.parametrize("count", [1, 2, 2000])
def test_checking_a_segment_takes_no_second_copy_of_it(count):
    data = sealed(entries_of([1] * count, bytes(2000)))
    tracemalloc.start()
    try:
        assert segment.verify(data) == Segment(1, count, 1, count)
        assert tracemalloc.get_traced_memory()[1] < 1 << 20
    finally:
        tracemalloc.stop()
