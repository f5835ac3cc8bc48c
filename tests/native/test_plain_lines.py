"""The reader of plain lines agrees with the full decoder on every body, in its rows and in its errors."""

import contextlib
import random

import msgspec
import numpy as np
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from galewatch.errors import InvalidInput
from galewatch.evidence.event import parse_lines
from galewatch.evidence.frames import index
from galewatch.evidence.frames.frame import Detail
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.ingest import site_routes
from galewatch.ingest.site_routes import SiteRoutes
from galewatch.native.events import items_in, names_in
from galewatch.policy.inventory import Inventory
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.world import World
from tests.cluster import small_inventory
from tests.runbooks.gateway import Gateway

POLICY = parse_policy(default_policy_text())
INDEX = SeriesIndex(World.of(POLICY, msgspec.convert(small_inventory(), Inventory)).catalog, POLICY.signals)
PLAIN = b'{"ts":1800000000.25,"signal":"hw_errors","host":"h1","value":3}'
LABELLED = PLAIN.replace(b"}", b',"labels":{"a":"b"}}')
BOM = b"\xef\xbb\xbf"


def outcome(read, body):
    try:
        rows = read(body)
    except InvalidInput as error:
        return str(error)
    details = msgspec.msgpack.decode(rows.encoded_details(), type=list[Detail])
    unmatched = [[*key, id_] for key, id_ in zip(rows.unmatched, rows.unmatched_instances, strict=True)]
    fields = {name: one for name, one in msgspec.structs.asdict(rows).items() if "packed" not in name} | {
        "details": sorted(details, key=lambda detail: detail.row),
        "unmatched": sorted([*unmatched, *map(names_in, items_in(rows.packed_unmatched))], key=str),
        "unmatched_instances": None,
    }
    return {name: one.tobytes() if isinstance(one, np.ndarray) else one for name, one in fields.items()}


def check(lines, end=b"\n", index=INDEX):
    """Among enough plain lines that the body is not left to the full decoder for being mostly odd."""
    body = b"\n".join([*[PLAIN] * (len(lines) + 1), *lines]) + end
    for way in contextlib.nullcontext(), index.spelling_out():
        with way:
            assert outcome(index.rows_of_lines, body) == outcome(lambda it: index.rows(parse_lines(it)), body)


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


@settings(max_examples=500)
@given(st.lists(lines(), min_size=1, max_size=3), st.sampled_from([b"", b"\n"]))
@example([BOM + PLAIN], b"\n")
@example([b"", PLAIN.replace(b"h1", b"elsewhere")], b"\n")
@example([PLAIN + PLAIN, b""], b"\n")
@example([b'{"ts":1,', PLAIN, b'"signal":"other"}'], b"\n")
@example([b'{"signal":"hw_errors","host":"h1"}'], b"")
def test_any_lines_are_read_as_the_full_decoder_reads_them(some, end):
    check(some, end)


ROUTES = SiteRoutes(dict.fromkeys(("east", "w", *(f"site{number}" for number in range(9))), ()))
site_names = st.sampled_from(["h1", "", "east/h1", "w/a/b", "site0/", "site8/h", "shop/api", "/", "h" * 319])
site_lines = st.dictionaries(
    st.sampled_from(["service", "host", "tenant", "instance", "text"]), site_names
).map(lambda named: msgspec.json.encode({**named, "ts": 1800000000, "signal": "hw_errors"}))


@settings(max_examples=500)
@given(
    st.lists(site_lines, min_size=1, max_size=3) | st.lists(site_lines | lines(), min_size=1, max_size=3),
    st.sampled_from([b"", b"\n", b"\r\n", b"\n\n"]),
    st.sampled_from([None, "east"]),
)
def test_a_sites_lines_get_the_ids_that_the_full_decoder_gives_them(some, end, site):
    def decoded(body):
        ROUTES.give_whole_ids(events := parse_lines(body), site)
        return INDEX.rows(events)

    body = b"\n".join(some) + end
    assert outcome(lambda body: ROUTES.rows_of_lines(INDEX, body, site), body) == outcome(decoded, body)


@pytest.mark.parametrize("site", [None, "east"])
def test_plain_lines_are_not_decoded_when_sites_have_names(site, monkeypatch):
    monkeypatch.delattr(site_routes, "parse_lines")
    assert len(ROUTES.rows_of_lines(INDEX, PLAIN.replace(b"h1", b"shop/h1"), site).series) == 1


def test_a_line_with_any_byte_changed_or_cut_short_is_read_as_the_full_decoder_reads_it():
    line = b'{"ts": 18.25,"signal":"hw_errors","host":"h1","tenant":null,"value":-10,"text":"ab"}'
    for at in range(len(line)):
        check([line[:at]], end=b"")
        check([line[:at] + line[at + 1 :]])
        for byte in b'\0\t\n\r "+,-.01:\\aen{}\x7f\x80\xff':
            check([line[:at] + bytes([byte]) + line[at + 1 :]])
            check([line[:at] + bytes([byte]) + line[at:]])


def test_numbers_of_up_to_nineteen_digits_are_rounded_to_the_nearest_double():
    rng, sent = random.Random(1), []
    for _ in range(50_000):
        digits = str(rng.randrange(10 ** rng.randint(1, 19)))
        point = rng.randint(0, min(15, len(digits) - 1))
        sent.append(f"{digits[:point] or 0}.{digits[point:]}")
    for whole in range(2**51, 2**51 + 4):  # Doubles are a half apart here, so the quarters are ties.
        sent += [f"{whole}.{part}" for part in ("249", "25", "251", "749", "75", "751")]
    body = "".join(f'{{"ts":1,"signal":"a","value":{number}}}\n' for number in sent).encode()
    rows = INDEX.rows_of_lines(body)
    assert rows.packed_count == len(sent)
    assert rows.value.tolist() == list(map(float, sent))


@pytest.mark.parametrize("metric", ["celsius", "picky", "bytes_total", "log"])
def test_lines_that_signals_of_other_names_read_are_routed_without_the_full_decoder(metric):
    signals = """
      heat: {of: host, metric: celsius}
      warmth: {of: service, metric: celsius}
      picky: {of: host, where: [disk=a]}
      lax: {of: host, metric: picky}
      flow: {of: host, metric: bytes_total, rate_s: 60}
      oops: {of: host, metric: log, pattern: oops, within_s: 60}"""
    index = Gateway(f"signals:{signals}\nconditions: {{}}").index
    hosts = ["h0", "h1"] if metric == "bytes_total" else ["h0", "elsewhere"]
    lines = [msgspec.json.encode({"ts": 1, "signal": metric, "host": host, "value": 1}) for host in hosts]
    assert not index.rows_of_lines(b"\n".join(lines)).details
    with index.spelling_out():
        body = b"\n".join(lines)
        assert outcome(index.rows_of_lines, body) == outcome(lambda it: index.rows(parse_lines(it)), body)
    # The full decoder's copies always carry their names, and these only where their series cannot tell them.
    ours, theirs = outcome(index.rows_of_lines, body), outcome(lambda it: index.rows(parse_lines(it)), body)
    series = np.frombuffer(ours["series"], np.int64)
    assert ours == theirs | {"details": [one for one in theirs["details"] if not series[one.row]]}


def test_only_the_lines_that_are_not_plain_are_decoded(monkeypatch):
    decoded, parse_pieces = [], index.parse_pieces
    monkeypatch.setattr(index, "parse_pieces", lambda body: decoded.append(body) or parse_pieces(body))
    unknown, worded = PLAIN.replace(b"h1", b"elsewhere"), PLAIN.replace(b"}", b', "text": "words"}\r')
    rows = INDEX.rows_of_lines(b"\n".join([PLAIN, unknown, worded, LABELLED, PLAIN]))
    assert decoded == [LABELLED + b"\n"]
    assert ([detail.row for detail in rows.details], rows.packed_count) == ([3], 2)


@pytest.mark.parametrize("size", [31, 32, 255, 256, 65_535, 65_536])
def test_details_take_each_form_of_messagepack(size):
    check([b'{"ts":1,"signal":"%s","text":"%s"}' % (b"s" * min(size, 300), b"t" * size)])
    check([b'{"ts":1,"signal":"a"}'] * size)


@pytest.mark.parametrize(
    "body", [b"", b"\n" * 1000, (LABELLED + b"\n") * 1000], ids=["empty", "short", "odd"]
)
def test_no_columns_are_made_for_lines_that_are_too_short_or_not_plain(body):
    assert INDEX._finder.read_lines(body, 2e9, False) is None
