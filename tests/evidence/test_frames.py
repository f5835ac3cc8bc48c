"""Whatever goes into a frame comes out."""

import msgspec
from hypothesis import given
from hypothesis import strategies as st

from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import Frame, pack_frame
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.log.entries import Entry, FrameBatch, Kind
from galewatch.policy.inventory import Inventory
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.world import World
from tests.cluster import small_inventory

CATALOG = World.of(parse_policy(default_policy_text()), msgspec.convert(small_inventory(), Inventory)).catalog
INDEX = SeriesIndex(CATALOG, {})

finite = st.floats(allow_nan=False, allow_infinity=False)
decimals = st.integers(-(10**6), 10**6).map(lambda number: number / 1000)
events = st.builds(
    Event,
    ts=finite | decimals,
    signal=st.sampled_from(["error_rate", "hw_errors", "deploy", "other"]),
    service=st.sampled_from([None, "s1", "elsewhere"]),
    host=st.sampled_from([None, "h1"]),
    tenant=st.sampled_from([None, "t1"]),
    value=st.none() | finite | decimals | st.integers(),
    text=st.none() | st.text(),
    labels=st.none() | st.dictionaries(st.text(), st.text(), max_size=2),
)


@given(st.lists(st.tuples(st.lists(events, min_size=1), st.booleans()), min_size=1, max_size=4))
def test_round_trip_without_the_skipped_batches(batches):
    kept = [event for batch, skip in batches if not skip for event in batch]
    skipped = [number for number, (_, skip) in enumerate(batches) if skip]
    payload = pack_frame([INDEX.rows(batch) for batch, _ in batches])
    entry = Entry(
        1, 1, 1, len(kept), 0, 0, Kind.EVENTS, [FrameBatch(len(b)) for b, _ in batches], skipped, payload
    )
    assert Frame(entry).events(CATALOG, 0, len(kept)) == kept


def test_one_odd_value_does_not_cost_the_others_their_packing():
    usual = [
        Event(1.8e9 + n / 1000, "hw_errors", host=f"h{n % 40}", value=n * 7919 % 1000 / 1000)
        for n in range(500)
    ]
    odd = Event(1.8e9, "hw_errors", host="h1", value=1 / 3)
    assert len(pack_frame([INDEX.rows([*usual, odd])])) < len(pack_frame([INDEX.rows(usual)])) + 100 < 500 * 6


def test_details_keep_their_rows_in_a_body_of_many_pieces():
    kinds = [
        Event(1.0, "hw_errors", host="h1", value=2),
        Event(2.0, "hw_errors", host="h1", text="words"),
        Event(3.0, "hw_errors", host="h1", tenant="t1", value=-(10**400)),
    ]
    sent = kinds * 3000
    rows = INDEX.rows_of_lines(msgspec.json.Encoder().encode_lines(sent))
    assert len(set(rows.series.tolist())) == 1 and rows.series[0] and rows.value[-1] == -1e308
    entry = Entry(1, 1, 1, len(sent), 0, 0, Kind.EVENTS, [FrameBatch(len(sent))], [], pack_frame([rows]))
    assert Frame(entry).events(CATALOG, 0, len(sent)) == sent
