"""Requests as senders make them, and the decoders with nothing kept from one request to the next."""

import math
import struct

import cramjam

from galewatch.evidence.event import Event
from galewatch.ingest import alertmanager, otlp, remote_write
from galewatch.ingest.directory import Directory
from galewatch.ingest.recording_rules import RuleDetector
from galewatch.ingest.series import SeriesReader
from galewatch.policy.parse import default_policy_text, parse_policy

POLICY = parse_policy(default_policy_text())
STALE = struct.unpack("<d", struct.pack("<Q", 0x7FF0000000000002))[0]


class Decoded:
    def __init__(self, collected):
        rows = zip(collected.series, collected.ts.tolist(), collected.value.tolist(), strict=True)
        self.events = [
            Event(
                ts,
                s.signal,
                s.service,
                s.host,
                s.tenant,
                None if math.isnan(value) else value,
                s.text,
                s.labels,
                s.instance,
            )
            for s, ts, value in rows
        ]
        self.variants = collected.variants.tolist()
        self.rejected, self.complaint, self.notices = (
            collected.rejected,
            collected.complaint,
            collected.notices,
        )

    def __eq__(self, other):
        return vars(self) == vars(other)


def _afresh(decode):
    return lambda body, policy, **options: Decoded(decode(body, SeriesReader(policy, Directory()), **options))


decode_alerts, decode_metrics, decode_logs = map(
    _afresh, (alertmanager.decode_alerts, otlp.decode_metrics, otlp.decode_logs)
)
decode_remote_write = _afresh(
    lambda body, reader, **options: remote_write.decode_remote_write(body, reader, RuleDetector(), **options)
)


def snappy(data):
    return bytes(cramjam.snappy.compress_raw(data))


def write_request(*series, start=1):
    """Each series is its name, its labels, and its values a second apart."""
    request = remote_write.WriteRequest()
    for name, labels, values in series:
        request.timeseries.add(
            labels=[{"name": key, "value": value} for key, value in {"__name__": name, **labels}.items()],
            samples=[
                {"timestamp": round(1000 * (start + at)), "value": value} for at, value in enumerate(values)
            ],
        )
    return snappy(request.SerializeToString())


def field(number, content):
    """A protobuf field of bytes, which must be short."""
    return bytes([number << 3 | 2, len(content) & 127 | 128, len(content) >> 7]) + content


def write_request_2(*series, start=1, more=b""):
    """The same in remote write 2.0. Each series gets the fields in `more` too."""
    symbols, encoded = {"": 0}, b""
    for name, labels, values in series:
        texts = [text for pair in {"__name__": name, **labels}.items() for text in pair]
        places = bytes(symbols.setdefault(text, len(symbols)) for text in texts)
        samples = [{"timestamp": round(1000 * (start + at)), "value": one} for at, one in enumerate(values)]
        its = remote_write.WriteRequest(timeseries=[{"samples": samples}]).timeseries[0].SerializeToString()
        encoded += field(5, field(1, places) + its + more)
    return snappy(b"".join(field(4, text.encode()) for text in symbols) + encoded)


def attributes(**values):
    return [{"key": key, "value": {"stringValue": value}} for key, value in values.items()]


def metrics(*each, **resource):
    scopes = [{"metrics": list(each)}]
    return {"resourceMetrics": [{"resource": {"attributes": attributes(**resource)}, "scopeMetrics": scopes}]}
