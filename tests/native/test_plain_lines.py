"""The reader of plain lines agrees with the full decoder on every body, in its rows and in its errors."""

import random

import msgspec
import numpy as np
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from galewatch.errors import InvalidInput
from galewatch.evidence.event import Event, parse_lines
from galewatch.evidence.frames import index
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.native.events import SeriesTable
from galewatch.policy.inventory import Inventory
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.world import World
from tests.cluster import small_inventory

POLICY = parse_policy(default_policy_text())
INDEX = SeriesIndex(World.of(POLICY, msgspec.convert(small_inventory(), Inventory)).catalog, POLICY.signals)
PLAIN = b'{"ts":1800000000.25,"signal":"hw_errors","host":"h1","value":3}'
BOM = b"\xef\xbb\xbf"


def outcome(read, body):
    try:
        rows = read(body)
    except InvalidInput as error:
        return str(error)
    fields = msgspec.structs.asdict(rows) | {"details": sorted(rows.details, key=lambda detail: detail.row)}
    return {name: one.tobytes() if isinstance(one, np.ndarray) else one for name, one in fields.items()}


def check(lines, end=b"\n"):
    """Among enough plain lines that the body is not left to the full decoder for being mostly odd."""
    body = b"\n".join([*[PLAIN] * (len(lines) + 1), *lines]) + end
    assert outcome(INDEX.rows_of_lines, body) == outcome(lambda body: INDEX.rows(parse_lines(body)), body)


numbers = st.from_regex(r"-?[0-9]{1,17}(\.[0-9]{0,21})?([eE]-?[0-9])?", fullmatch=True) | st.sampled_from(
    ["-0", "-0.0", "0", "1e400", "99999999999.999", "100000000000", "9007199254740992", "null", "true", '"1"']
)
texts = st.sampled_from(
    ['""', '"words"', '"a\\"b"', '"é"', '"\t"', '"\x7f"', '"h\\u0031"', "null", "nul", "1"]
)
names = texts | st.sampled_from(['"h1"', '"h2"', '"s1"', '"t1"'])
signals = texts | st.sampled_from(['"hw_errors"', '"error_rate"', '"deploy"', '"burn_in"', '"quota_used"'])
fields = st.one_of(
    st.tuples(st.sampled_from(["ts", "value"]), numbers),
    st.tuples(st.sampled_from(["service", "host", "tenant", "instance", "text", "other"]), names),
    st.tuples(st.just("signal"), signals),
    st.just(("labels", '{"a":"b"}')),
)


@st.composite
def lines(draw):
    usual = {"ts": "1800000000.5", "signal": '"hw_errors"', "host": '"h1"'}
    pairs = [*(usual | dict(draw(st.lists(fields, max_size=3)))).items()]
    pairs += draw(st.lists(fields, max_size=1))
    comma, colon = draw(st.sampled_from([(",", ":"), (", ", ": "), (" ,", " :")]))
    inside = comma.join(f'"{key}"{colon}{value}' for key, value in draw(st.permutations(pairs)))
    return f"{{{inside}}}{draw(st.sampled_from(['', '', chr(13), ' ']))}".encode()


@settings(deadline=None, max_examples=500)
@given(st.lists(lines(), min_size=1, max_size=3), st.sampled_from([b"", b"\n"]))
@example([BOM + PLAIN], b"\n")
@example([b"", PLAIN.replace(b"h1", b"elsewhere")], b"\n")
@example([PLAIN + PLAIN, b""], b"\n")
@example([b'{"ts":1,', PLAIN, b'"signal":"other"}'], b"\n")
@example([b'{"signal":"hw_errors","host":"h1"}'], b"")
def test_any_lines_are_read_as_the_full_decoder_reads_them(some, end):
    check(some, end)


def test_a_line_with_any_byte_changed_or_cut_short_is_read_as_the_full_decoder_reads_it():
    line = b'{"ts": 18.25,"signal":"hw_errors","host":"h1","tenant":null,"value":-10,"text":"ab"}'
    for at in range(len(line)):
        check([line[:at]], end=b"")
        check([line[:at] + line[at + 1 :]])
        for byte in b'\0\t\n\r "+,-.01:\\aen{}\x7f\x80\xff':
            check([line[:at] + bytes([byte]) + line[at + 1 :]])
            check([line[:at] + bytes([byte]) + line[at:]])


def test_numbers_of_up_to_nineteen_digits_are_rounded_to_the_nearest_double():
    rng, table, sent = random.Random(1), SeriesTable(Event, 1), []
    table.add([Event(0, "a")], np.array([1]))
    for _ in range(50_000):
        digits = str(rng.randrange(10 ** rng.randint(1, 19)))
        point = rng.randint(0, min(15, len(digits) - 1))
        sent.append(f"{digits[:point] or 0}.{digits[point:]}")
    for whole in range(2**51, 2**51 + 4):  # Doubles are a half apart here, so the quarters are ties.
        sent += [f"{whole}.{part}" for part in ("249", "25", "251", "749", "75", "751")]
    body = "".join(f'{{"ts":1,"signal":"a","value":{number}}}\n' for number in sent).encode()
    columns = table.columns_of_lines(body, 2)
    assert columns[0].all()
    assert columns[2].view(np.float64).tolist() == list(map(float, sent))


def test_only_the_lines_that_are_not_plain_are_decoded(monkeypatch):
    decoded, parse_pieces = [], index.parse_pieces
    monkeypatch.setattr(index, "parse_pieces", lambda body: decoded.append(body) or parse_pieces(body))
    unknown, worded = PLAIN.replace(b"h1", b"elsewhere"), PLAIN.replace(b"}", b', "text": "words"}\r')
    rows = INDEX.rows_of_lines(b"\n".join([PLAIN, unknown, worded, PLAIN]))
    assert decoded == [unknown + b"\n"]
    assert [(detail.row, detail.text) for detail in rows.details] == [(2, "words"), (1, None)]


@pytest.mark.parametrize(
    "body", [b"", b"\n" * 1000, (PLAIN + b"\n") * 1000], ids=["empty", "short", "unknown"]
)
def test_no_columns_are_made_for_lines_that_are_too_short_or_mostly_have_no_series(body):
    assert SeriesTable(Event, 1).columns_of_lines(body, 2) is None
