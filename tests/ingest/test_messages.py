"""Remote write 2.0, and bodies that are not the message that their route or their Content-Type says."""

import json
from functools import partial

import cramjam
import pytest

from galewatch.errors import InvalidInput
from galewatch.ingest import remote_write
from galewatch.ingest.directory import Directory
from galewatch.ingest.recording_rules import RuleDetector
from galewatch.ingest.remote_write import VERSION_1, VERSION_2, Unsupported
from galewatch.ingest.series import SeriesReader
from tests.ingest.decoding import (
    POLICY,
    STALE,
    Decoded,
    decode_logs,
    decode_metrics,
    decode_remote_write,
    field,
    metrics,
    snappy,
    write_request,
    write_request_2,
)

SERIES = [
    ("hw_errors", {"host": "h", "disk": "é", "unset": ""}, [50, STALE]),
    ("hw_errors", {"host": "g", "disk": "é"}, [0]),
    ("up", {"job": "j"}, [1]),
]


def test_version_2_is_stored_as_version_1_is_whatever_the_order_of_its_symbols():
    reader = SeriesReader(POLICY, Directory())
    for series in SERIES, SERIES[1:], SERIES[::-1]:
        found = remote_write.decode_remote_write(
            write_request_2(*series), reader, RuleDetector(), proto=VERSION_2
        )
        assert Decoded(found) == decode_remote_write(write_request(*series), POLICY)


@pytest.mark.parametrize(
    ("more", "kept", "cause"),
    [
        (field(3, b""), 1, "a native histogram"),
        (field(4, b""), 1, "an exemplar"),
        (field(1, b"\x01"), 0, "not pairs"),
        (b"\x08\x01\x08\x7f", 0, "not pairs"),
        (field(1, b"\x01" * 600), 0, "over 256 labels"),
    ],
)
def test_what_version_2_cannot_store_is_counted(more, kept, cause):
    found = decode_remote_write(write_request_2(SERIES[2], more=more), POLICY, proto=VERSION_2)
    assert (len(found.events), found.rejected) == (kept, 1) and cause in found.complaint


def test_version_2_survives_every_cut_and_every_changed_byte():
    body, outcomes = bytes(cramjam.snappy.decompress_raw(write_request_2(*SERIES))), set()
    for at in range(len(body)):
        for ending in b"", *(bytes([byte]) + body[at + 1 :] for byte in (0, 1, 11, 127, 128, 255)):
            try:
                found = decode_remote_write(body[:at] + ending, POLICY, snappy=False, proto=VERSION_2)
                outcomes.add(bool(found.events))
            except InvalidInput:
                outcomes.add("refused")
    assert outcomes == {True, False, "refused"}


@pytest.mark.parametrize(
    ("body", "proto"),
    [
        (write_request_2(*SERIES), VERSION_1),
        (write_request(*SERIES), VERSION_2),
        (snappy(field(9, b"samples")), VERSION_1),
        (write_request(*SERIES), "io.prometheus.write.v3.Request"),
    ],
    ids=["2 as 1", "1 as 2", "another as 1", "unknown name"],
)
def test_another_message_does_not_pass_for_an_empty_request(body, proto):
    with pytest.raises(Unsupported):
        decode_remote_write(body, POLICY, proto=proto)


@pytest.mark.parametrize("proto", [VERSION_1, VERSION_2])
def test_an_empty_request_is_sound(proto):
    assert decode_remote_write(snappy(b""), POLICY, proto=proto).events == []


def test_otlp_json_for_another_route_is_refused():
    with pytest.raises(InvalidInput, match="holds resourceMetrics"):
        decode_logs(json.dumps(metrics()).encode(), POLICY, as_json=True, now=1)
    assert decode_logs(b'{"resourceLogs": [], "novel": 1}', POLICY, as_json=True, now=1).events == []


@pytest.mark.parametrize("decode", [partial(decode_logs, now=1), decode_metrics], ids=["logs", "metrics"])
@pytest.mark.parametrize(
    "body",
    [
        b'{"ts": 1, "signal": "burn_in", "host": "h", "value": 1}',
        b'{"version": "4", "alerts": [{"status": "firing"}]}',
        b'{"resourceMetrics": [{"instrumentationLibraryMetrics": [{}]}]}',
        b'{"resourceLogs": [{"instrumentationLibraryLogs": [{}]}]}',
        bytes(cramjam.snappy.decompress_raw(write_request(*SERIES))),
        field(1, b"\xc2\x3e\x00"),  # Up to OTLP 0.19, field 1000 held a resource's records.
    ],
    ids=["event", "alerts", "old metrics", "old logs", "remote write", "old protobuf"],
)
def test_no_other_body_passes_for_an_empty_otlp_request(decode, body):
    with pytest.raises(InvalidInput):
        decode(body, POLICY, as_json=body.startswith(b"{"))


@pytest.mark.parametrize("decode", [partial(decode_logs, now=1), decode_metrics], ids=["logs", "metrics"])
@pytest.mark.parametrize("body", [b"{}", b"", field(1, field(1, b""))])
def test_an_empty_otlp_request_is_sound(decode, body):
    assert decode(body, POLICY, as_json=body == b"{}").events == []


@pytest.mark.parametrize("time", [1.8e18, "1.8e+18", "1800000000000000000.0"])
def test_otlp_json_may_write_an_integer_with_an_exponent(time):
    points = [{"timeUnixNano": time, "asInt": "-1e17"}, {"timeUnixNano": time, "asInt": 0.5}]
    points += [{"timeUnixNano": wrong, "asInt": 1} for wrong in (1e19, "1e999999999", "NaN")]
    body = json.dumps(metrics({"name": "a", "gauge": {"dataPoints": points}})).encode()
    found = decode_metrics(body, POLICY, as_json=True)
    assert ([(event.ts, event.value) for event in found.events], found.rejected) == ([(1.8e9, -1e17)], 4)
