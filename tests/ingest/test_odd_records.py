"""An odd record costs no other record, and no more work or room than the limits allow."""

import json
import random

import pytest

from galewatch.ingest import limits, nesting, series
from tests.ingest.decoding import POLICY, attributes, decode_alerts, decode_logs, decode_metrics, metrics

TWO_TYPES = {"boolValue": True, "intValue": 7}


def field(number, content):
    head, size = bytearray([number << 3 | 2]), len(content)
    while size > 127:
        head.append(size & 127 | 128)
        size >>= 7
    return bytes([*head, size]) + content


def pair(key, value):
    return field(1, key.encode()) + field(2, value)


def nested(depth):
    value = field(1, b"x")
    for _ in range(depth):
        value = field(6, field(1, pair("a", value)))
    return value


def logs(*resources):
    """Each is its attributes and its records."""
    each = [{"resource": {"attributes": a}, "scopeLogs": [{"logRecords": r}]} for a, r in resources]
    return json.dumps({"resourceLogs": each}, ensure_ascii=False).encode()


def line(text):
    return {"body": {"stringValue": text}}


def texts(decoded):
    return [event.text for event in decoded.events]


def test_a_log_record_or_resource_nested_too_deeply_in_protobuf_is_left_out_alone():
    def record(body):
        return field(2, field(5, body))

    sound = field(1, field(2, record(field(1, b"one")) + record(nested(60)) + record(field(1, b"caf\xe9"))))
    spoilt = field(1, field(1, field(1, pair("k", nested(60)))) + field(2, record(field(1, b"lost")) * 2))
    decoded = decode_logs(spoilt + sound, POLICY, as_json=False, now=1)
    assert (texts(decoded), decoded.rejected) == (["one", "caf\ufffd"], 3)
    assert "nested too deeply" in decoded.complaint


def test_a_point_or_resource_nested_too_deeply_in_protobuf_is_left_out_alone():
    def resource(shared, *values):
        points = [field(1, b"\x19" + (10**9).to_bytes(8, "little") + field(7, pair("k", v))) for v in values]
        metric = field(1, b"m") + field(5, b"".join(points))
        return field(1, field(1, field(1, pair("r", shared))) + field(2, field(2, metric)))

    body = resource(nested(60), nested(0)) + resource(nested(0), nested(60), nested(0))
    decoded = decode_metrics(body, POLICY, as_json=False)
    assert ([event.labels for event in decoded.events], decoded.rejected) == ([{"r": "x", "k": "x"}], 2)


@pytest.mark.parametrize("depth", [0, 100, 230, 245, 300, 5000], ids="two types or {} deep".format)
def test_an_odd_value_anywhere_in_json_costs_only_the_records_that_have_it(depth):
    deep = '{"kvlistValue":{"values":[{"key":"a","value":' * depth + json.dumps(TWO_TYPES) + "}]}}" * depth
    odd = [{"key": "k", "value": "ODD"}]
    records = [line('"[{\\'), {"body": "ODD"}, {"attributes": odd}, line("two")]
    body = logs((odd, [line("lost")]), ([], records)).replace(b'"ODD"', deep.encode())
    decoded = decode_logs(body, POLICY, as_json=True, now=1)
    assert (texts(decoded), decoded.rejected) == (['"[{\\', "two"], 3)

    point = {"timeUnixNano": 10**9, "asDouble": 5}
    data = {"dataPoints": [point | {"attributes": odd}, point | {"asInt": 1}, point]}
    tree = metrics({"name": "m", "gauge": data}, {"name": "both", "gauge": data, "sum": data})
    decoded = decode_metrics(json.dumps(tree).replace('"ODD"', deep).encode(), POLICY, as_json=True)
    assert ([(event.signal, event.value) for event in decoded.events], decoded.rejected) == ([("m", 5)], 8)


def test_an_alert_nested_too_deeply_is_left_out_alone():
    alert = {"status": "firing", "labels": {"alertname": "a"}, "startsAt": "2027-01-01T00:00:00Z"}
    body = json.dumps({"version": "4", "alerts": [alert | {"labels": "ODD"}, alert]})
    decoded = decode_alerts(body.replace('"ODD"', "[" * 20_000 + "]" * 20_000).encode(), POLICY)
    assert (len(decoded.events), decoded.rejected) == (1, 1)


@pytest.mark.parametrize("seed", range(20))
def test_pruning_changes_only_what_is_too_deep(seed, monkeypatch):
    rng = random.Random(seed)

    def text():
        return "".join(rng.choices('\\"[]{}é', k=rng.randrange(5)))

    def grow(depth):
        inner = [grow(depth + 1) for _ in range(rng.randrange(4) * (depth < 6))]
        return rng.choice([text(), inner, inner, {text(): one for one in inner}])

    def cut(value, room):
        if isinstance(value, str) or not room:
            return value if isinstance(value, str) else 0
        if isinstance(value, list):
            return [cut(one, room - 1) for one in value]
        return {key: cut(one, room - 1) for key, one in value.items()}

    monkeypatch.setattr(nesting, "DEPTH_MAX", 3)
    tree = [grow(0) for _ in range(10)]
    assert json.loads(nesting.prune(json.dumps(tree, ensure_ascii=False).encode())) == cut(tree, 3)


@pytest.mark.parametrize("where", ["attribute", "name"])
def test_the_limits_count_bytes_and_not_characters(where):
    wide = "\U00020000" * 1_000_000
    shared = attributes(**{"note" if where == "attribute" else "event.name": wide[:500_000]})
    decoded = decode_logs(logs((shared, [{}] * 48), ([], [line(wide * 2)])), POLICY, as_json=True, now=1)
    stored = sum(len((e.signal + "".join((e.labels or {}).values())).encode()) for e in decoded.events)
    assert limits.EXPANDED_BYTES_MAX * 0.9 < stored <= limits.EXPANDED_BYTES_MAX
    assert not any(texts(decoded))


def test_long_shared_labels_are_read_a_bounded_number_of_times_and_cost_no_other_record(monkeypatch):
    read, variant = [], series.variant

    def counted(origin, labels, *more):
        read.append(sum(map(len, labels.values())))
        return variant(origin, labels, *more)

    monkeypatch.setattr(series, "variant", counted)
    about = {"event.name": "hw_errors", "host": "h1"}
    heavy = attributes(**about, note="x" * (3 << 20))
    dated = {"timeUnixNano": 1}
    body = logs((heavy, [dated] * 500), (attributes(**about), [line("sound") | dated]))
    decoded = decode_logs(body, POLICY, as_json=True, now=1)
    assert sum(read) <= 256 << 20
    assert texts(decoded)[-1] == "sound" and len(decoded.events) + decoded.rejected == 501
