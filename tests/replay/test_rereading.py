"""`policy test` reads stored telemetry as the gateways would under the candidate."""

import json

import pytest
import yaml
from msgspec.structs import replace

from galewatch.backtest.reread import directory_of
from galewatch.backtest.trial import ReplayWindow, Trial
from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import pack_frame
from galewatch.ingest import otlp, remote_write
from galewatch.ingest.recording_rules import RuleDetector
from galewatch.ingest.series import SeriesReader
from galewatch.log.entries import Kind
from galewatch.policy.parse import parse_policy
from tests.gate.rig import Rig
from tests.ingest.decoding import attributes, metrics, write_request


def policy(signal, fields=None, **labels):
    return yaml.safe_dump(
        {
            "format": 1,
            "scrape_interval_s": 1,
            "signals": {signal: {"of": "host"} | (fields or {})},
            "conditions": {"bad": {"signal": signal, "fires": {"above": 10}, "clears": {"below": 1}}},
            "actions": {"drain_host": {"target": "host", "when": [{"condition": "bad", "is": "firing"}]}},
            "labels": labels,
        }
    ).encode()


def written(name, *labels, agent=""):
    """The first series is bad, and any other healthy."""

    def decode(reader, now):
        body = write_request(*((name, its, [0 if at else 50]) for at, its in enumerate(labels)), start=now)
        return remote_write.decode_remote_write(body, reader, RuleDetector(), agent=agent)

    return decode


def exported(kind, own, **resource):
    def decode(reader, now):
        points = [{"timeUnixNano": round(now * 1e9), "asInt": 50, "attributes": attributes(**own)}]
        data = {"dataPoints": points, "isMonotonic": True, "aggregationTemporality": 2}
        return otlp.decode_metrics(
            json.dumps(metrics({"name": "new", kind: data}, **resource)).encode(), reader, as_json=True
        )

    return decode


def logged(is_dated):
    def decode(reader, now):
        record = {"eventName": "new", "body": {"intValue": 50}, "severityText": f"S{now}"}
        record |= {"attributes": attributes(node="h5"), "timeUnixNano": round(now * 1e9) * is_dated}
        body = json.dumps({"resourceLogs": [{"scopeLogs": [{"logRecords": [record]}]}]}).encode()
        return otlp.decode_logs(body, reader, as_json=True, now=now)

    return decode


def findings(send, in_force, candidate, as_in_0_7=False):
    """Five requests, a second apart, are stored under `in_force`. `send` is None for JSON Lines."""
    rig = Rig(in_force)
    world, first = rig.gate.world, len(rig.entries)
    reader = SeriesReader(world.policy, directory := directory_of(world.topology))
    for _ in range(5):
        rig.wait(1)
        if send:
            rows = (collected := send(reader, rig.time)).rows(rig.index(), directory)
            collected.labelling.confirm(rig.head + 1)
            if as_in_0_7:
                rows = replace(rows, details=[], label_table=b"", kinships=rows.kinships & 0xFFFF)
        else:
            disks = [
                Event(rig.time, "new", host="h5", value=one, labels={"disk": f"{one}"}) for one in (50, 0)
            ]
            rows = rig.index().rows(disks)
        rig.append(Kind.EVENTS, pack_frame([rows]), len(rows.series))
    trial = Trial(rig.gate.world, parse_policy(candidate), ReplayWindow(1, rig.head))
    for entry in rig.entries[first:]:
        trial.replay(entry)
    return trial.findings()


def changes(found):
    return {one.target: one.candidate - one.current for one in found.differences}


@pytest.mark.parametrize(
    ("send", "drained"),
    [
        (written("new", {"instance": "h5:9100"}, {"instance": "h6:9100"}), "h5"),
        (written("new", {"node": "h5"}), "h5"),
        (written("new", {"host": "h0", "exported_host": "h5"}), "h5"),
        (written("new", {"host": "h5", "disk": "a"}, {"host": "h5", "disk": "b"}), "h5"),
        (written("new", {"host": "h5"}, agent="Prometheus/3.5.0"), "h5"),
        (exported("gauge", {"node": "h5"}, host="h0"), "h5"),
        (exported("sum", {}, host="h5"), None),
        (logged(is_dated=True), "h5"),
        (logged(is_dated=False), None),
        (None, "h5"),
    ],
)
@pytest.mark.parametrize("is_mapped", [False, True])
def test_a_metric_that_the_candidate_begins_to_read_acts_as_it_would_have(send, drained, is_mapped):
    candidate = policy("old", signals={"new": "old"}) if is_mapped and send else policy("new")
    found = findings(send, policy("old"), candidate)
    assert (changes(found), found.doubts) == ({drained: 1} if drained else {}, [])
    really = findings(send, candidate, candidate)
    assert [(one.kind, one.time) for one in found.decisions] == [
        (one.kind, one.time) for one in really.decisions
    ]


def test_the_end_of_the_window_is_not_taken_for_a_silence():
    found = findings(written("new", {"host": "h5"}), policy("old"), policy("new") + b"unknown_after_s: 10\n")
    assert (changes(found), found.pages) == ({"h5": 1}, [])


def test_the_pages_include_those_of_the_gateways():
    found = findings(written("new", {"host": "h0", "node": "h5"}), policy("old"), policy("new"))
    assert not found.differences and ["disagree" in page for page in found.pages] == [True]


@pytest.mark.parametrize(
    ("candidate", "change"),
    [(policy("renamed", signals={"m": "renamed"}), {}), (policy("m"), {}), (policy("old"), {"h5": -1})],
)
def test_stored_samples_follow_their_metric_to_its_new_signal(candidate, change):
    found = findings(written("m", {"host": "h5"}), policy("old", signals={"m": "old"}), candidate)
    assert changes(found) == change


def test_it_says_where_the_log_lacks_the_labels_that_the_candidate_would_read():
    story = written("old", {"host": "h5", "box": "h6"}), policy("old"), policy("old", host=["box"])
    found = findings(*story)
    assert (changes(found), found.doubts) == ({"h5": -1, "h6": 1}, [])
    found = findings(*story, as_in_0_7=True)
    assert len(found.doubts) == 1 and "other labels" in found.doubts[0]


WAYS = [
    (policy("new"), 1),
    (policy("new", {"where": ["disk=0"]}), 0),
    (policy("other", {"metric": "new", "where": ["disk=50"]}), 1),
    (policy("new", {"rate_s": 1}), 0),
]
"""Policies that read one metric, each with its number of drains."""


@pytest.mark.parametrize(
    "send", [None, written("new", *({"host": "h5", "disk": one} for one in ("50", "0")))]
)
@pytest.mark.parametrize("in_force", WAYS)
@pytest.mark.parametrize("candidate", WAYS)
def test_stored_samples_are_read_afresh_by_the_files_signals(send, in_force, candidate):
    found = findings(send, in_force[0], candidate[0])
    assert (len(found.decisions), found.doubts) == (candidate[1], [])
    assert changes(found).get("h5", 0) == candidate[1] - in_force[1]


def test_it_says_that_the_log_has_no_answers_to_a_new_query():
    found = findings(written("new", {"host": "h5"}), policy("new"), policy("new", {"query": "up"}))
    assert not found.decisions and ["no answers" in doubt for doubt in found.doubts] == [True]
