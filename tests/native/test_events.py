"""The events kernel, against plain Python."""

import math
import re
import sys

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from galewatch.evidence.event import Event
from galewatch.evidence.frames.subject_tables import HASHER, SubjectTables
from galewatch.native.events import KEYED, WORDED, HashTable, count_lines
from galewatch.policy.catalog import Catalog

names = st.sampled_from([None, "", "a", "b", "é"])
keys = st.tuples(names.filter(lambda name: name is not None), names, names, names)
values = st.none() | st.floats(allow_nan=False) | st.integers() | st.sampled_from([-1, 2**53, -(10**400)])


def subjects(keys):
    return HASHER.subjects(HASHER.events([Event(0, *key) for key in keys])[0])


def table_of(known):
    """It grows several times on the way."""
    table = HashTable()
    for rows in np.array_split(np.arange(len(known)), 7):
        assert not table.put(subjects(known[row] for row in rows), rows + 1).any()
    return table


@given(st.lists(st.tuples(st.floats(allow_nan=False) | st.just(-1), keys, values, names, names)))
def test_columns_say_what_the_events_do(sent):
    events = [
        Event(ts, *key, value, text, None if label is None else {label: label})
        for ts, key, value, text, label in sent
    ]
    hashes, columns = HASHER.events(events)
    for row, (ts, key, value, text, label) in enumerate(sent):
        double = math.nan if value is None else math.inf if value == -(10**400) else float(value)
        assert hashes[row].tolist() == HASHER.names([*key, None]).tolist()
        assert columns[2, row] == KEYED * (abs(double) >= 2**53) | WORDED * ((text, label) != (None, None))
        np.testing.assert_equal(columns.view(np.float64)[:2, row], [ts, double])


@pytest.mark.parametrize("count", [0, 1, 2, 3, 767, 768, 100_000])
def test_known_names_get_their_numbers_and_others_get_zero(count):
    known = [("up", f"s{number}", f"h{number % 7}") for number in range(count)]
    others = [("up", host, service) for _, service, host in known] + [("down",)]
    table, keys, numbers = table_of(known), subjects(known + others), list(range(1, count + 1))
    assert table.get(keys).tolist() == numbers + [0] * len(others)
    odd = table.keeping(np.arange(count + 1) % 2 == 1)
    assert odd.get(keys[:count]).tolist() == [number % 2 and number for number in numbers]


def test_every_byte_and_the_length_of_a_name_count():
    alike = {
        "a" * at + other + "a" * (size - at)
        for size in range(40)
        for at in range(size + 1)
        for other in ("", "\0", "b")
    }
    known = [("up", *[None] * before, name) for name in alike for before in range(3)]
    assert table_of(known).get(subjects(known)).tolist() == list(range(1, len(known) + 1))


def test_equal_hashes_are_refused():
    with pytest.raises(RuntimeError, match="share a hash"):
        SubjectTables(Catalog(hosts=["a", "b", "a"]))


def test_what_is_no_event_is_refused():
    gutted = Event(0, "a")
    del gutted.host
    for wrong in None, ("a",) * 9, gutted, Event("now", "a"), Event(0, ["a"]):
        with pytest.raises(TypeError):
            HASHER.events([Event(0, "a"), wrong])


def test_no_reference_is_taken_or_dropped():
    event = Event(1.5, "sig" + str(1), value=10**30)
    held = [event, event.ts, event.signal, event.value]
    before = list(map(sys.getrefcount, held))
    HASHER.events([event] * 100)
    assert list(map(sys.getrefcount, held)) == before


@given(st.lists(st.sampled_from([b"{", b"}", b"\n", b"\r", b"}\n{", b"}\r\n{"]), min_size=1).map(b"".join))
def test_lines_are_counted_only_if_every_break_is_between_objects(piece):
    breaks = piece[:-1].count(b"\n")
    expected = breaks + 1 if len(re.findall(rb"}\r?\n{", piece)) == breaks else -1
    assert count_lines(b"}" + piece + b"{", 1, len(piece) + 1) == expected
