"""Real senders against one real five-machine cluster. Each test has its own hosts."""

import gzip
import json
import subprocess
import sys
import threading
import time
from contextlib import ExitStack, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import cramjam
import pytest
import yaml
import zstandard
from google.rpc.status_pb2 import Status
from opentelemetry.exporter.otlp.proto.http import Compression
from opentelemetry.exporter.otlp.proto.http.log_exporter import OTLPLogExporter
from opentelemetry.exporter.otlp.proto.http.metric_exporter import OTLPMetricExporter
from opentelemetry.proto.collector.logs.v1.logs_service_pb2 import ExportLogsServiceResponse
from opentelemetry.proto.common.v1.common_pb2 import KeyValue
from opentelemetry.proto.logs.v1.logs_pb2 import LogsData
from opentelemetry.sdk.logs import LoggerProvider
from opentelemetry.sdk.logs.export import SimpleLogRecordProcessor
from opentelemetry.sdk.metrics import Counter, MeterProvider
from opentelemetry.sdk.metrics.export import AggregationTemporality, PeriodicExportingMetricReader
from opentelemetry.sdk.resources import Resource

from galewatch.ingest.limits import ALERTS_BYTES_MAX, OTLP_BYTES_MAX, REMOTE_WRITE_BYTES_MAX
from galewatch.ingest.remote_write import WriteRequest
from galewatch.policy.parse import default_policy_text
from tests.cluster import running_cluster, samples, small_inventory
from tests.ingest.decoding import write_request, write_request_2
from tests.monitoring import prometheus
from tests.programs import eventually

REPLICA = {"prometheus_replica": "a"}
PROTOBUF, JSON = {"Content-Type": "application/x-protobuf"}, {"Content-Type": "application/json"}
SNAPPY, GZIP = {"Content-Encoding": "snappy"}, {"Content-Encoding": "gzip"}
VERSION_2 = {"Content-Type": "application/x-protobuf;proto=io.prometheus.write.v2.Request"}
VERSION_3 = {"Content-Type": 'application/x-protobuf; Proto="io.prometheus.write.v3.Request"'}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder, policy = tmp_path_factory.mktemp("senders"), yaml.safe_load(default_policy_text())
    policy["labels"] = {"signals": {"host:hw_errors:max": "hw_errors"}}
    (folder / "policy.yaml").write_text(yaml.safe_dump(policy))
    extra = ["--policy", folder / "policy.yaml"]
    with running_cluster(folder, inventory=small_inventory(100), extra=extra) as cluster:
        yield cluster


def stored(cluster, **fields):
    entries = cluster.lines("/v1/log?limit=100000")
    return [
        entry for entry in entries if entry["type"] == "event" and fields.items() <= entry["event"].items()
    ]


@contextmanager
def pages():
    """An exporter whose pages the test writes. Yields them, and its address."""
    texts = {}

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.end_headers()
            self.wfile.write(texts.get(self.path, "").encode())

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield texts, f"127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def test_prometheus_twins_and_their_copies_do_not_add_up_to_three_in_a_row(cluster, tmp_path):
    def config(twin):
        write = {
            "authorization": {"credentials": cluster.access["token"]},
            "queue_config": {"batch_send_deadline": "50ms"},
        }
        scrape = {"job_name": "hosts", "metrics_path": f"/{twin}", "static_configs": [{"targets": [address]}]}
        return {
            "global": {"scrape_interval": "1s", "external_labels": {"prometheus_replica": twin}},
            "scrape_configs": [scrape],
            "remote_write": [
                {"url": f"{cluster.access['urls'][name]}/api/v1/write", **write} for name in ("n1", "n2")
            ],
        }

    def show(twin, value):
        """A sample with its own time is taken once, however often it is scraped."""
        texts[f"/{twin}"] = f'hw_errors{{host="h1"}} {value} {round(time.time() * 1000)}\n'
        eventually(lambda: len(stored(cluster, host="h1", value=value)) >= 2, "both copies")

    with pages() as (texts, address), ExitStack() as stack:
        for twin in "ab":
            stack.enter_context(prometheus(tmp_path / twin, config(twin)))
        for value, twin in enumerate("ababa", 21):
            show(twin, value)

    third = stored(cluster, host="h1", value=25)[0]
    assert set(third["event"]) == {"ts", "signal", "host", "value", "labels"}
    assert third["event"]["labels"]["job"] == "hosts"
    assert cluster.decided("drain_host", "h1")["opened"] >= third["time"]
    assert stored(cluster, signal="up")[0]["event"]["labels"]["job"] == "hosts"


def test_a_healthy_disk_does_not_hide_a_failing_one_and_a_quick_rule_does_not_triple_a_reading(
    cluster, tmp_path
):
    rules = [
        {"record": "host:hw_errors:max", "expr": "raw_errors"},
        {"record": "hw_errors", "expr": "max by (host) (raw_errors)"},
    ]
    (tmp_path / "rules.yml").write_text(yaml.safe_dump({"groups": [{"name": "quick", "rules": rules}]}))
    write = {
        "url": f"{cluster.access['urls']['n1']}/api/v1/write",
        "authorization": {"credentials": cluster.access["token"]},
        "queue_config": {"batch_send_deadline": "50ms"},
    }
    with pages() as (texts, address):
        config = {
            "global": {"scrape_interval": "2s", "evaluation_interval": "200ms", "external_labels": REPLICA},
            "rule_files": [str(tmp_path / "rules.yml")],
            "scrape_configs": [{"job_name": "hosts", "static_configs": [{"targets": [address]}]}],
            "remote_write": [write],
        }
        disks = 'hw_errors{host="h50",disk="a"} 50\nhw_errors{host="h50",disk="b"} 0\n'
        texts["/metrics"] = disks + 'raw_errors{host="h60"} 50\n'
        with prometheus(tmp_path / "server", config):
            eventually(
                lambda: len(stored(cluster, signal="hw_errors", host="h60")) > 10, "the rule's samples"
            )
            texts["/metrics"] = disks + 'raw_errors{host="h60"} 0\n'
            cluster.decided("drain_host", "h50")

    assert "h60" not in [decision["subject"] for decision in cluster.decisions()]


def test_a_central_exporter_is_not_blamed_and_a_rule_that_keeps_its_targets_labels_is_known_for_one(
    cluster, tmp_path
):
    rules = [{"record": "hw_errors", "expr": "raw_errors"}]
    (tmp_path / "rules.yml").write_text(yaml.safe_dump({"groups": [{"name": "quick", "rules": rules}]}))
    write = {
        "url": f"{cluster.access['urls']['n1']}/api/v1/write",
        "authorization": {"credentials": cluster.access["token"]},
        "queue_config": {"batch_send_deadline": "50ms"},
    }
    with pages() as (texts, address):
        target = {"targets": [address], "labels": {"node": "h70"}}
        config = {
            "global": {"scrape_interval": "2s", "evaluation_interval": "500ms", "external_labels": REPLICA},
            "rule_files": [str(tmp_path / "rules.yml")],
            "scrape_configs": [{"job_name": "central", "static_configs": [target]}],
            "remote_write": [write],
        }
        faulty = 'hw_errors{node="h80"} 50\n'
        texts["/metrics"] = faulty + 'raw_errors{node="h90"} 50\n'
        with prometheus(tmp_path / "server", config):
            eventually(lambda: len(stored(cluster, signal="hw_errors", host="h90")) > 5, "the rule's samples")
            texts["/metrics"] = faulty
            cluster.decided("drain_host", "h80")
            eventually(
                lambda: "value" not in stored(cluster, signal="hw_errors", host="h90")[-1]["event"], "its end"
            )

    assert not {"h70", "h90"} & {decision["subject"] for decision in cluster.decisions()}


def test_the_sdks_delta_counter_fires_only_on_intervals_that_follow_one_another(cluster):
    headers = {"Authorization": f"Bearer {cluster.access['token']}"}
    delta = {Counter: AggregationTemporality.DELTA}
    exporter = OTLPMetricExporter(
        f"{cluster.access['urls']['n2']}/v1/metrics", headers=headers, timeout=60, preferred_temporality=delta
    )
    provider = MeterProvider([PeriodicExportingMetricReader(exporter, float("inf"))], Resource({}))
    errors = provider.get_meter("disks").create_counter("hw_errors")
    for interval in range(9):
        for host in ["h10"] * (interval in (0, 2, 4)) + ["h30"] * (interval > 5):
            errors.add(11, {"host": host})
        provider.force_flush(60_000)
        time.sleep(0.2)
    provider.shutdown()

    cluster.decided("drain_host", "h30")
    assert "h10" not in [decision["subject"] for decision in cluster.decisions()]


def test_pods_that_prometheus_names_are_the_listed_instances(cluster):
    pods = [{"id": f"shop/web-{n}", "host": "h95", "aliases": [f"10.8.0.{n}:80"]} for n in range(3)]
    service = cluster.json("GET", "/v1/inventory")["services"][0]
    web = {"id": "shop/web", "group": service["group"], "tenant": service["tenant"], "version": "v1"}
    cluster.json("PATCH", "/v1/inventory", {"services": [web | {"instances": pods}]})
    named = {"namespace": "shop", "pod": "web-0"}, {"instance": "10.8.0.1:80"}
    body = write_request(*(("error_rate", labels, [0]) for labels in named), start=time.time())
    assert cluster.ask("POST", "/api/v1/write", body, headers=PROTOBUF | SNAPPY)[0] == 204

    events = [entry["event"] for entry in stored(cluster, service="shop/web")]
    assert [(event["host"], event["instance"]) for event in events] == [
        ("h95", pod["id"]) for pod in pods[:2]
    ]


def test_the_opentelemetry_sdk_reports_a_deploy_and_the_errors_that_roll_it_back(cluster, monkeypatch):
    url = cluster.access["urls"]["n3"]
    options = {"headers": {"Authorization": f"Bearer {cluster.access['token']}"}, "timeout": 60}
    resource, deployed_ns = Resource({"service.name": "s20"}), time.time_ns() - 4 * 10**9

    logs = LoggerProvider(resource=resource)
    logs.add_log_record_processor(SimpleLogRecordProcessor(OTLPLogExporter(f"{url}/v1/logs", **options)))
    logs.get_logger("deployer").emit(event_name="deploy", body="v2", timestamp=deployed_ns)
    logs.shutdown()

    exporter = OTLPMetricExporter(f"{url}/v1/metrics", compression=Compression.Gzip, **options)
    provider = MeterProvider([PeriodicExportingMetricReader(exporter, float("inf"))], resource)
    errors = provider.get_meter("shop").create_gauge("error_rate")
    provider.get_meter("shop").create_histogram("wait").record(0.25)
    for second in 1, 2, 3:  # At very uneven gaps, samples would pass for copies of one reading.
        clock = "opentelemetry.sdk.metrics._internal.metric_reader_storage.time_ns"
        monkeypatch.setattr(clock, lambda second=second: deployed_ns + second * 10**9)
        for host in ("h20", "h21"):
            errors.set(0.4, {"host.name": host})
        provider.force_flush(60_000)
    provider.shutdown()

    assert cluster.decided("rollback_deploy", "s20")["action"]["params"] == {"from": "v2", "to": "v1"}
    assert stored(cluster, signal="wait_sum", service="s20", value=0.25)


def snappy(data):
    return bytes(cramjam.snappy.compress_raw(data))


@pytest.mark.parametrize(("encoding", "compress"), [("snappy", snappy), ("zstd", zstandard.compress)])
def test_remote_write_keeps_the_sound_series_and_names_the_wrong_one(cluster, encoding, compress):
    good = {"labels": [{"name": "__name__", "value": encoding}], "samples": [{"value": 1, "timestamp": 1}]}
    body = compress(WriteRequest(timeseries=[good, {"samples": good["samples"]}]).SerializeToString())
    status, text = cluster.ask("POST", "/api/v1/write", body, headers={"Content-Encoding": encoding})

    assert (status, len(stored(cluster, signal=encoding))) == (400, 1)
    assert "has no name" in json.loads(text)["message"]


def test_a_collectors_default_batch_is_stored_but_for_its_one_wrong_record(cluster):
    data = LogsData()
    records = data.resource_logs.add().scope_logs.add().log_records
    for number in range(8190):
        records.add(event_name="trace").body.string_value = f"{number:02000}"
    records.add(event_name="trace", time_unix_nano=1).attributes.extend(
        KeyValue(key=str(n)) for n in range(300)
    )
    records.add(event_name="trace").body.string_value = "caf~"
    body = zstandard.compress(data.SerializeToString().replace(b"caf~", b"caf\xe9"))
    status, text = cluster.ask("POST", "/v1/logs", body, headers=PROTOBUF | {"Content-Encoding": "zstd"})

    assert status == 200
    assert ExportLogsServiceResponse.FromString(text).partial_success.rejected_log_records == 1
    traces = stored(cluster, signal="trace")
    assert (len(traces), traces[-1]["event"]["text"]) == (8191, "caf\ufffd")


@pytest.mark.parametrize(
    ("path", "body", "headers", "status", "cause"),
    [
        ("/v1/events", lambda: b"", {"Content-Encoding": "br"}, 415, "zstd"),
        (
            "/api/v1/write",
            lambda: write_request(("up", {}, [1])),
            VERSION_3 | SNAPPY,
            415,
            "v3.Request' is unknown",
        ),
        (
            "/api/v1/write",
            lambda: write_request(("up", {}, [1])),
            VERSION_2 | SNAPPY,
            415,
            "is not a io.prom",
        ),
        ("/api/v1/write", lambda: write_request_2(("up", {}, [1])), PROTOBUF | SNAPPY, 415, "is not a prom"),
        ("/api/v1/write", lambda: snappy(bytes(REMOTE_WRITE_BYTES_MAX + 1)), PROTOBUF | SNAPPY, 413, "limit"),
        ("/v1/metrics", lambda: gzip.compress(bytes(OTLP_BYTES_MAX + 1)), PROTOBUF | GZIP, 413, "limit"),
        ("/v1/metrics", lambda: b"\xff", PROTOBUF, 400, "not OTLP"),
        ("/v1/metrics", lambda: b"{}", {"Content-Type": "text/plain"}, 415, "application/json"),
        ("/v1/logs", lambda: gzip.compress(bytes(OTLP_BYTES_MAX + 1)), JSON | GZIP, 413, "limit"),
        ("/v1/logs", lambda: b"{", JSON, 400, "not OTLP"),
        ("/v1/alerts", lambda: gzip.compress(bytes(ALERTS_BYTES_MAX + 1)), JSON | GZIP, 413, "limit"),
        ("/v1/alerts", lambda: b'{"version": "3", "alerts": []}', JSON, 400, "version"),
    ],
)
def test_a_bad_request_is_refused_whole_in_its_senders_language(cluster, path, body, headers, status, cause):
    answered, text = cluster.ask("POST", path, body(), headers=headers)
    in_protobuf = path == "/v1/metrics" and PROTOBUF.items() <= headers.items()

    assert answered == status
    assert cause in (Status.FromString(text).message if in_protobuf else json.loads(text)["message"])


@pytest.mark.parametrize("path", ["/api/v1/write", "/v1/metrics", "/v1/logs", "/v1/alerts"])
def test_every_route_needs_a_token(cluster, path):
    assert cluster.ask("POST", path, b"", headers=PROTOBUF, token="wrong")[0] == 401


def test_otlp_json_is_answered_in_json_and_a_large_body_is_stored_whole(cluster):
    points = [{"timeUnixNano": str(time.time_ns()), "asInt": str(n)} for n in range(6000)]
    metrics = [{"name": "large", "gauge": {"dataPoints": points}}]
    body = {"resourceMetrics": [{"scopeMetrics": [{"metrics": metrics}]}]}

    assert cluster.json("POST", "/v1/metrics", body, headers=JSON) == {}
    assert {entry["event"]["value"] for entry in stored(cluster, signal="large")} == set(range(6000))


def send(cluster, path, *options):
    command = [sys.executable, "-m", "galewatch", "send", path, "--cluster", cluster.folder, *options]
    return subprocess.run(command, capture_output=True, text=True)


def test_send_takes_a_spreadsheet(cluster, tmp_path):
    rows = "".join(f"{time.strftime('%Y-%m-%d %H:%M:%S', time.gmtime())};1{n},5\r\n" for n in range(3))
    (tmp_path / "disk.csv").write_text(f"Disk report\r\nTime;Value\r\n{rows}", encoding="utf-16")
    options = ["--signal", "hw_errors", "--host", "h40", "--timezone", "UTC"]

    assert "--encoding" in send(cluster, tmp_path / "disk.csv", *options).stderr
    result = send(cluster, tmp_path / "disk.csv", *options, "--encoding", "utf-16")

    assert "Stored 3 events" in result.stdout, result.stderr
    assert [entry["event"]["value"] for entry in stored(cluster, host="h40")] == [10.5, 11.5, 12.5]
    cluster.decided("drain_host", "h40")


def test_send_stores_a_long_file_in_order_and_nothing_of_one_with_a_bad_last_line(cluster, tmp_path):
    events = [sample | {"text": f"{n:01000}"} for n, sample in enumerate(samples("note", 0, 2500))]
    lines = "".join(json.dumps(event) + "\n" for event in events)
    (tmp_path / "bad.jsonl").write_text(lines + "{")
    (tmp_path / "good.jsonl").write_text(lines)

    assert "line 2501" in send(cluster, tmp_path / "bad.jsonl").stderr
    assert send(cluster, tmp_path / "good.jsonl", "--dry-run").stdout.count("\n") == 2500
    assert not stored(cluster, signal="note")
    assert send(cluster, tmp_path / "good.jsonl").returncode == 0
    assert [entry["event"] for entry in stored(cluster, signal="note")] == events


def test_a_file_that_is_sent_twice_is_stored_once_unless_that_is_asked_for(cluster, tmp_path):
    (tmp_path / "twice.csv").write_text(
        "ts,signal,value\n" + "".join(f"{time.time():.0f},twice,{n}\n" for n in range(5))
    )
    said = [send(cluster, tmp_path / "twice.csv").stdout for _ in range(2)]
    assert (len(stored(cluster, signal="twice")), "earlier" in said[0]) == (5, False)
    send(cluster, tmp_path / "twice.csv", "--again")
    assert len(stored(cluster, signal="twice")) == 10


def test_without_a_quorum_every_sender_gets_the_one_status_that_all_of_them_retry(cluster):
    series = {"labels": [{"name": "__name__", "value": "late"}], "samples": [{"value": 1, "timestamp": 1}]}
    alert = {"status": "firing", "labels": {"alertname": "late"}, "startsAt": "2027-01-01T00:00:00Z"}
    requests = [
        ("/api/v1/write", snappy(WriteRequest(timeseries=[series]).SerializeToString()), PROTOBUF | SNAPPY),
        ("/v1/logs", {"resourceLogs": [{"scopeLogs": [{"logRecords": [{"eventName": "late"}]}]}]}, JSON),
        ("/v1/alerts", {"version": "4", "alerts": [alert]}, JSON),
    ]
    with cluster.paused("log", "n3", "n4", "n5"):
        assert [cluster.http("POST", path, body, headers=sent)[0] for path, body, sent in requests] == [
            503
        ] * 3
    assert [cluster.ask("POST", path, body, headers=sent)[0] for path, body, sent in requests] == [
        204,
        200,
        200,
    ]
