"""`policy test --prometheus`, against a real Prometheus. `GALEWATCH_PROMETHEUS` names another build."""

import asyncio
import json
import os
import sys
import threading
from contextlib import asynccontextmanager, contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer
from itertools import cycle
from types import SimpleNamespace

import cramjam
import pytest
from yarl import URL

from galewatch.backtest import prometheus as fetching
from galewatch.backtest.prometheus import FetchedSamples, QueryAnswer, read_history, selectors_of
from galewatch.cli import configure
from galewatch.cli.main import main
from galewatch.evidence.conditions.labels import TARGETS
from galewatch.ingest import site_match
from galewatch.ingest.remote_write import WriteRequest
from galewatch.policy.inventory import Host, Inventory, Service, Tenant
from galewatch.policy.parse import parse_policy
from galewatch.policy.sites.patches import with_whole_ids
from galewatch.policy.sites.replacing import as_patch
from galewatch.policy.world import World
from tests.monitoring import backfill, fetch, prometheus
from tests.programs import eventually, free_port

NOW, LAST_S, WEEK = 1_700_611_200, 600, 7 * 86400
PROGRAM = os.environ.get("GALEWATCH_PROMETHEUS")
SERVICE = Service("web", "g", "shop", version="v1", hosts=("h0",))
FLEET = Inventory([Host(f"h{n}", f"r{n}") for n in range(40)], [Tenant("shop")], [SERVICE])
HOT = range(NOW - 300, NOW + 1)


def stored():
    for ts in range(NOW - WEEK, NOW + 1, 20):
        yield f'clock{{host="h0"}} {ts} {ts}'
    for ms in range(1000 * NOW - 100_000, 1000 * NOW + 1, 5000):
        yield from (f'edges{{host="h0"}} 1 {(ms + off + 0.5) / 1000}' for off in (-1, 0, 1))
    for ts in range(NOW - 1200, NOW + 1, 15):
        for n in range(4):
            target = f'job="node",instance="h{n}:9100"'
            yield f"up{{{target}}} 1 {ts}"
            yield f"celsius{{{target}}} {85 if n == 1 and ts in HOT else 40} {ts}"
            yield f"errors_total{{{target}}} {85 * (ts - NOW + 1200) * (n == 1)} {ts}"
            if n == 2 and ts % 600 < 300:
                yield f"sometimes{{{target}}} 1 {ts}"
        yield f'inf{{host="h1",path="a\\\\b\\"é"}} 85 {ts}'
        for cluster, host in ("prod", "h1"), ("staging", "h2"):
            yield f'shared{{host="{host}",cluster="{cluster}"}} {85 if ts in HOT else 40} {ts}'
        yield f'foreign{{host="elsewhere"}} 85 {ts}'
        yield f'unlisted{{service="web",host="h0",pod="web-9"}} 1 {ts}'
    yield from (f'wide{{host="h0",n="{n}"}} 1 {NOW}' for n in range(300))


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    backfill(folder := tmp_path_factory.mktemp("prometheus"), stored())
    with prometheus(folder, {}, "--query.max-samples=250", program=PROGRAM) as address:
        yield f"http://{address}"


def policy(signal, above=80, labels=None, **others):
    document = {
        "format": 1,
        "signals": {"heat": {"of": "host"} | signal, **others},
        "conditions": {"hot": {"signal": "heat", "fires": {"above": above}, "clears": {"below": 60}}},
        "actions": {
            "drain_host": {"target": "host", "when": [{"condition": "hot", "is": "firing"}]},
            "undrain_host": {
                "target": "host",
                "undoes": "drain_host",
                "when": [{"condition": "hot", "is": "clear"}],
            },
        },
        "labels": labels or {},
    }
    return json.dumps(document).encode()


def history(url, signal, length_s, until=NOW):
    async def read():
        policies = [parse_policy(policy(signal))]
        return [one async for one in read_history(URL(url), policies, until - length_s, until)]

    return asyncio.run(read())


def points_in(found, *fields):
    return [
        row for one in found if isinstance(one, FetchedSamples) for row in one.points[list(fields)].tolist()
    ]


@pytest.fixture
def matches():
    """By site."""
    return {"": ()}


@pytest.fixture
def command(tmp_path, monkeypatch, capsys, matches):
    """Runs it at the time `NOW`, with a stand-in for the cluster. Returns its status, output and errors."""

    async def request(method, path, **_):
        if (method, path) == ("GET", "/v1/sites"):
            return json.dumps([{"name": name, "match": match} for name, match in matches.items()]).encode()
        assert (method, path) == ("GET", "/v1/replay/world")
        parts = [with_whole_ids(as_patch(FLEET), site) for site in matches]
        lists = (
            [item for part in parts for item in getattr(part, field)]
            for field in ("hosts", "tenants", "services")
        )
        return World.of(parse_policy(policy({"metric": "celsius"}, above=90)), Inventory(*lists)).pack()

    @asynccontextmanager
    async def connect(*_):
        yield SimpleNamespace(request=request)

    def run(url, text, *options):
        (file := tmp_path / "policy.yaml").write_bytes(text)
        words = ["policy", "test", str(file), "--prometheus", url, "--last", "10m", *options]
        monkeypatch.setattr(sys, "argv", ["galewatch", *words])
        with pytest.raises(SystemExit) as ended:
            main()
        return ended.value.code, *capsys.readouterr()

    monkeypatch.setattr(configure, "connect", connect)
    monkeypatch.setattr(configure, "time", SimpleNamespace(time=lambda: NOW))
    return run


@contextmanager
def answering(*answers, posted=None):
    """Gives each status and body in turn, and adds what is posted to a list."""
    turns = cycle(answers)

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            posted.append(self.rfile.read(int(self.headers["Content-Length"])))
            self.send_response_only(204)
            self.end_headers()

        def do_GET(self):
            status, body = next(turns)
            self.send_response_only(status)
            self.send_header("Content-Type", "text/plain")
            self.end_headers()
            self.wfile.write(body.encode())

    with HTTPServer(("127.0.0.1", 0), Handler) as mock:
        threading.Thread(target=mock.serve_forever, args=[0.01]).start()
        try:
            yield f"127.0.0.1:{mock.server_port}"
        finally:
            mock.shutdown()


def test_a_week_of_samples_comes_whole_and_once_past_the_limit_on_samples(server):
    found = history(server, {"metric": "clock"}, WEEK)

    assert [ts for ts, value in points_in(found, "ts", "value") if value == ts] == [
        *range(NOW - WEEK, NOW + 1, 20)
    ]
    assert [one.time for one in found] == sorted(one.time for one in found)


def test_a_week_of_answers_comes_whole_and_once(server):
    found = history(server, {"query": "clock", "every_s": 35}, WEEK)

    assert [(one.time, one.measured[0].value) for one in found] == [
        (ts, ts - ts % 20) for ts in range(NOW - WEEK, NOW + 1) if ts % 35 == 0
    ]


def test_a_tenants_sum_names_its_targets_in_the_answers_that_are_bad(server):
    text = 'max by (tenant) (label_replace(celsius, "tenant", "shop", "", ""))'
    document = json.loads(policy({"of": "tenant", "query": text, "every_s": 60})) | {"actions": {}}

    async def read():
        history = read_history(URL(server), [parse_policy(json.dumps(document).encode())], NOW - LAST_S, NOW)
        return [answer.measured[0] async for answer in history if isinstance(answer, QueryAnswer)]

    found = {(sum_.value, len(sum_.labels.get(TARGETS, "").split())) for sum_ in asyncio.run(read())}
    assert found == {(40, 0), (85, 4)}


def test_the_shortest_step_stays_within_the_limit_on_points(server):
    found = history(server, {"query": "nothing", "every_s": 1}, 86400)

    assert [one.time for one in found if isinstance(one, QueryAnswer)] == [*range(NOW - 86400, NOW + 1)]


def test_a_step_need_not_be_whole_seconds(server):
    found = history(server, {"query": "vector(time())", "every_s": 1.001}, 1001)

    assert len(found) == 1000
    assert all(one.measured[0].value == one.time for one in found)


@pytest.mark.parametrize("piece_ms", [5000, 35_000, 10_000_000])
def test_joins_change_neither_samples_nor_the_stale_markers_that_are_put_back(server, monkeypatch, piece_ms):
    monkeypatch.setattr(fetching, "PIECE_MS_MAX", piece_ms)
    monkeypatch.setattr(fetching, "FIRST_PIECE_MS", piece_ms)
    edges = [
        ms
        for one in history(server, {"metric": "edges"}, 100)
        for key, ms in points_in([one], "key", "ms")
        if one.labels[key]["__name__"] == "edges"
    ]
    sometimes = points_in(history(server, {"metric": "sometimes"}, 1200), "ts", "has_ended")

    assert edges == [ms for ms in range(1000 * (NOW - 100), 1000 * NOW + 1) if ms % 5000 in (4999, 0, 1)]
    assert [ts for ts, has_ended in sometimes if has_ended] == [NOW - 900, NOW - 300]


def test_history_is_what_remote_write_sent_with_its_stale_markers(tmp_path):
    def written():
        return sorted(
            (sample.timestamp, str(sample.value))
            for body in list(posted)
            for series in WriteRequest.FromString(bytes(cramjam.snappy.decompress_raw(body))).timeseries
            for sample in series.samples
            if series.labels[0].value == "heat"
        )

    posted, scrapes = [], [(200, "heat 1\n"), (200, ""), (200, ""), (200, "heat 2\n"), (500, "")]
    with answering(*scrapes, posted=posted) as mock:
        job = {"job_name": "node", "scrape_interval": "200ms", "static_configs": [{"targets": [mock]}]}
        write = {"url": f"http://{mock}", "queue_config": {"batch_send_deadline": "100ms"}}
        config = {"scrape_configs": [job], "remote_write": [write]}
        with prometheus(tmp_path, config, program=PROGRAM) as address:
            eventually(lambda: len(written()) >= 12, "remote write")
            sent = written()
            since, until = sent[0][0] / 1000, sent[-1][0] / 1000
            found = history(f"http://{address}", {}, until - since + 300, until)

    assert sent == [
        (ms, str(value))
        for one in found
        for key, ms, value in points_in([one], "key", "ms", "value")
        if one.labels[key]["__name__"] == "heat" and ms >= sent[0][0]
    ]


def test_only_matchers_that_every_reader_of_a_metric_has_are_sent():
    one = policy({"metric": "unit", "where": ["state=failed", "name=~a.*", "x!~y"]})
    other = policy({"metric": "unit", "where": ["state=failed", "x!~y"]})

    assert selectors_of(map(parse_policy, [one, other])) == ["up", 'unit{state="failed"}']


@pytest.mark.parametrize(
    "candidate",
    [
        policy({"metric": "celsius"}),
        policy({}, labels={"signals": {"celsius": "heat"}}),
        policy({"metric": "errors_total", "rate_s": 60}),
        policy({"metric": "inf", "where": ['path=a\\b"é']}),
        policy({"query": "celsius + 1", "every_s": 30}),
    ],
    ids=["metric", "renamed", "rate", "odd names", "query"],
)
def test_it_finds_the_host_that_only_the_candidate_drains(server, command, candidate):
    status, output, _ = command(server, candidate, "--json")
    found = json.loads(output)

    assert found["differences"] == [{"kind": "drain_host", "target": "h1", "current": 0, "candidate": 1}]
    assert (status, found["no_samples"], found["doubts"], found["seconds"]) == (0, [], [], LAST_S)


@pytest.mark.parametrize("signal", [{"metric": "shared"}, {"query": "max by (host) (shared)"}])
@pytest.mark.parametrize(("match", "drained"), [(None, ["h1", "h2"]), ("cluster=prod", ["h1"])])
def test_it_reads_only_the_series_that_the_match_setting_chooses(
    server, command, matches, signal, match, drained
):
    matches[""] = site_match.parsed(match and site_match.checked(match))
    found = json.loads(command(server, policy(signal), "--json")[1])

    assert sorted(difference["target"] for difference in found["differences"]) == drained


@contextmanager
def front_of(server):
    """It passes only GETs of 8 KiB with the right header, and its refusals quote the headers."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            is_allowed = self.headers["X-Scope-OrgID"] == "hunter2" and len(self.path) < 8192
            body = fetch(server + self.path) if is_allowed else str(self.headers).encode()
            self.send_response_only(200 if is_allowed else 401)
            self.end_headers()
            self.wfile.write(body)

    with HTTPServer(("127.0.0.1", 0), Handler) as front:
        threading.Thread(target=front.serve_forever, args=[0.01]).start()
        try:
            yield f"http://127.0.0.1:{front.server_port}"
        finally:
            front.shutdown()


def test_a_long_query_passes_a_front_that_wants_a_header_which_no_error_shows(server, command):
    terms = " + ".join(f'shared{{cluster="prod",job!="number-{n}"}}' for n in range(8))
    candidate = policy({"query": f"max by (host) ({terms}) / 8", "every_s": 60})
    with front_of(server) as front:
        output = command(f"{front}?header.X-Scope-OrgID=hunter2", candidate, "--json")[1]
        status, _, errors = command(f"{front}?header.X-Scope-OrgID=hunter3", candidate)

    assert [difference["target"] for difference in json.loads(output)["differences"]] == ["h1"]
    assert status == 1 and "401" in errors and "hunter3" not in errors


def test_the_policy_in_force_is_no_different_from_itself(server, command):
    status, output, _ = command(server, policy({"metric": "celsius"}, above=90))

    assert status == 0 and "Replayed 164 events" in output and "Both policies take the same" in output


def test_it_names_each_signal_that_had_no_samples(server, command):
    candidate = policy(
        {"metric": "celsius"},
        missing={"of": "host"},
        filtered={"of": "host", "metric": "celsius", "where": ["job=other"]},
        empty={"of": "host", "query": "celsius > 100"},
        foreign={"of": "host"},
        unlisted={"of": "instance"},
    )
    found = json.loads(command(server, candidate, "--json")[1])

    assert found["no_samples"] == ["empty", "filtered", "foreign", "missing"]
    assert found["unmatched"] == 41
    assert ["series for foreign" in doubt for doubt in found["doubts"]] == [True]
    assert "empty, filtered, foreign, missing" in " ".join(command(server, candidate)[1].split())


@pytest.mark.parametrize(
    ("signal", "cause"), [({"query": "celsius +"}, "parse error"), ({"metric": "wide"}, "too many samples")]
)
def test_there_is_no_verdict_if_prometheus_refuses(server, command, signal, cause):
    status, output, errors = command(server, policy(signal))

    assert (status, output) == (1, "") and cause in errors


def matrix(result, **more):
    return json.dumps({"status": "success", "data": {"resultType": "matrix", "result": result}} | more)


@pytest.mark.parametrize(
    ("code", "body", "cause"),
    [
        (200, matrix([], warnings=["partial answer for hunter2"]), "warns: partial answer"),
        (200, matrix([{"values": [[NOW, "hunter2"]]}]), "could not convert"),
        (200, "<html>hunter2", "not Prometheus's"),
        (401, "hunter2 is wrong", "401"),
    ],
)
def test_a_bad_answer_gives_no_verdict_and_no_password(command, code, body, cause):
    with answering((code, body)) as address:
        status, output, errors = command(f"http://me:hunter2@{address}", policy({}), "--json")

    assert (status, output) == (1, "") and cause in errors and "hunter2" not in errors


@pytest.mark.parametrize(("start", "expected"), [("http://me:", 1), ("me:", 2), ("http://me:x/", 2)])
def test_a_bad_address_gives_no_verdict_and_no_password(command, start, expected):
    status, output, errors = command(f"{start}hunter2@127.0.0.1:{free_port()}", policy({}))

    assert (status, output) == (expected, "") and errors and "hunter2" not in errors


@pytest.mark.parametrize(
    ("signal", "options", "drained"),
    [
        ({"query": "max by (host) (shared)"}, ["--site", "west"], ["west/h2"]),
        ({"metric": "shared"}, ["--site", "east"], ["east/h1"]),
        ({"metric": "shared"}, [], ["east/h1", "west/h2"]),
    ],
)
def test_a_named_sites_history_is_read_by_its_match(server, command, matches, signal, options, drained):
    matches.update(east=["cluster=prod"], west=["cluster=staging"])
    found = json.loads(command(server, policy(signal), "--json", *options)[1])
    assert [difference["target"] for difference in found["differences"]] == drained
    assert any("--site" in doubt for doubt in found["doubts"]) == (not options)
