"""OTLP log records that have no time, and those that share a fact."""

import json

import pytest
from google.protobuf import json_format
from opentelemetry.proto.logs.v1.logs_pb2 import LogsData

from tests.evidence.facts.test_fact_successors import is_held
from tests.evidence.facts.test_facts import state
from tests.evidence.stage import Stage
from tests.ingest.decoding import POLICY, attributes, decode_logs


def decoded(name, value, as_json=True, scope=None, **more):
    record = {
        "eventName": name,
        "body": {"intValue": value},
        "attributes": attributes(host="h1", service="s"),
    }
    request = {"resourceLogs": [{"scopeLogs": [{"scope": scope or {}, "logRecords": [record | more]}]}]}
    body = (
        json.dumps(request).encode()
        if as_json
        else json_format.ParseDict(request, LogsData()).SerializeToString()
    )
    return decode_logs(body, POLICY, as_json=as_json, now=7)


@pytest.mark.parametrize("as_json", [False, True])
@pytest.mark.parametrize(("name", "value"), [("hw_errors", 50), ("hw_errors", 0), ("burn_in", 0)])
def test_a_reading_or_the_end_of_a_look_alike_with_no_time_is_left_out_and_pages(name, value, as_json):
    found = decoded(name, value, as_json)
    assert (found.events, found.rejected, list(found.notices)) == ([], 1, ["undated_records"])
    assert len(decoded(name, value, as_json, observedTimeUnixNano=1).events) == 1


@pytest.mark.parametrize(("name", "value"), [("burn_in", 1), ("deploy", 42), ("undeclared", 50)])
def test_any_other_record_with_no_time_is_dated_at_its_arrival(name, value):
    found = decoded(name, value)
    assert ([event.ts for event in found.events], found.notices) == ([7], {})


@pytest.mark.parametrize("as_json", [False, True])
def test_one_loggers_test_outlasts_anothers(as_json):
    def variant(signal, **scope):
        return decoded(signal, 1, as_json, scope, timeUnixNano=1).variants[0]

    stage, disks, memory = Stage(), variant("burn_in", name="disks"), variant("burn_in", name="memory")
    for value, which in (1, disks), (1, memory), (0, memory):
        state(stage, value, which)
    assert is_held(stage)
    state(stage, 0, variant("burn_in", name="disks", version="2"))
    assert not is_held(stage)
    assert variant("hw_errors", name="faults") == variant("hw_errors", name="recoveries")
