"""Some rows have facts about an OTLP point in the bits where others have their cluster's mark."""

import json

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from galewatch.evidence.frames import frame, provenance
from galewatch.ingest import otlp
from galewatch.ingest.directory import Directory
from galewatch.ingest.series import SeriesReader
from galewatch.log.entries import FrameBatch, Kind
from tests.ingest.decoding import attributes, metrics
from tests.runbooks.site import DRAINS, Site, policy_of

POLICY = """
signals: {errors: {of: host}, load: {of: host}}
conditions: {bad: {signal: errors, fires: {above: 0.5}, clears: {below: 0.5}}}
"""
OWN_LABELS = {"errors": {"device": "sda"}, "load": {"core": "0", "mode": "user"}}


def decoded(site, policy, errors):
    """The two points have different numbers of labels, and neither names a cluster."""
    site.wait(5)
    point = {"timeUnixNano": round(site.time * 1e9), "asDouble": errors}
    gauges = (
        {"name": name, "gauge": {"dataPoints": [point | {"attributes": attributes(**labels)}]}}
        for name, labels in OWN_LABELS.items()
    )
    body = json.dumps(metrics(*gauges, host="h0")).encode()
    collected = otlp.decode_metrics(body, SeriesReader(policy, Directory()), as_json=True)
    return collected.rows(site.series, Directory())


def send_as_0_8_0_stored_it(site):
    rows = decoded(site, site.policy_in_force, 0)
    known = [provenance.of_otlp(dict(labels), tuple(labels), b"") for labels in OWN_LABELS.values()]
    rows = replace(rows, kinships=rows.kinships & ~provenance.LABELLED | known, label_table=b"")
    stored = frame._stored.decode(frame.pack_frame([rows]))
    payload = msgspec.msgpack.encode(replace(stored, labelled_at=frame._compressed(np.array([-1, 0]))))
    site._append(Kind.EVENTS, payload, 2, [FrameBatch(2)], [])


def send_by_a_gateway_that_has_yet_to_hear_of_the_signals(site):
    site.send_rows(decoded(site, policy_of("signals: {other: {of: host}}\nconditions: {}"), 0))


@pytest.mark.parametrize(
    "send_first", [send_as_0_8_0_stored_it, send_by_a_gateway_that_has_yet_to_hear_of_the_signals]
)
def test_a_host_whose_series_name_no_cluster_is_drained(send_first):
    send_first(site := Site(POLICY + DRAINS))
    for _ in range(6):
        site.send_rows(decoded(site, site.policy_in_force, 1))
    assert list(site.acted()) == ["drain h0"]
