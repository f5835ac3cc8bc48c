"""What the answers to a signal's `query` do to its series."""

import json

import pytest

from galewatch.errors import InvalidInput
from galewatch.ingest.directory import Directory
from galewatch.ingest.queries import decode_answer, elements_of
from galewatch.ingest.scrape_dates import Measurement, Query
from tests.runbooks.gateway import Gateway

DISKS = """
signals: {free: {of: host, query: avail / size, every_s: 1}}
conditions: {full: {signal: free, fires: {below: 0.05}, clears: {above: 0.2}}}
"""


def answer(gateway, times=1, failure="", **by_mount):
    result = [
        {"metric": {"instance": "h0:9100", "mount": mount}, "value": [1, str(value)]}
        for mount, value in by_mount.items()
    ]
    body = json.dumps({"status": "success", "data": {"resultType": "vector", "result": result}}).encode()
    for _ in range(times):
        gateway.time += 1
        measured = Query("avail / size", 1, 120, 60).measurements(elements_of(body), gateway.time)
        collected = decode_answer("free", measured, gateway.reader, gateway.time, failure)
        assert not collected.rows(gateway.index, Directory()).unmatched
        gateway.take(collected)
    return gateway.states()["full"]


def test_each_answer_that_names_no_scrapes_is_one_reading():
    gateway = Gateway(DISKS)
    assert [answer(gateway, var=0.01, boot=0.5, proc="NaN") for _ in range(3)] == ["clear", "clear", "firing"]
    assert answer(gateway, 3, var=0.5, boot=0.5, proc="NaN") == "clear"


def test_an_answer_that_cannot_be_stored_whole_is_refused(monkeypatch):
    monkeypatch.setattr("galewatch.ingest.limits.EXPANDED_BYTES_MAX", 20_000)
    monkeypatch.setattr("galewatch.ingest.collector._ROOM_IF_DECLARED", 25_000)
    assert answer(Gateway(DISKS), 3, **{f"{n:10}": 0.01 for n in range(50)}) == "firing"
    with pytest.raises(InvalidInput, match=r"50 series cannot be stored whole.*of text and labels"):
        answer(Gateway(DISKS), **{f"{n:1000}": 0.01 for n in range(50)})


def test_one_element_with_too_many_labels_fails_its_answer():
    gateway = Gateway(DISKS)
    labels = [{"host": "h0"}, {"host": "h0"} | {f"label_{n}": "x" for n in range(256)}]
    measured = [Measurement(one, 0.5, gateway.time, 0) for one in labels]
    for _ in range(2):  # The second time, the reader knows the series.
        with pytest.raises(InvalidInput, match="has over 256 labels"):
            decode_answer("free", measured, gateway.reader, gateway.time)


def test_a_run_of_answers_lasts_as_long_as_so_many_declared_scrapes():
    gateway = Gateway(DISKS + "scrape_interval_s: 60")
    assert (answer(gateway, 119, var=0.01), answer(gateway, var=0.01)) == ("clear", "firing")


@pytest.mark.parametrize("lacking", [{"boot": 0.5}, {}, {"failure": "no answer"}])
def test_a_series_that_an_answer_lacks_is_unknown_at_once_and_resumes_as_it_was(lacking):
    gateway = Gateway(DISKS)
    answer(gateway, 3, var=0.01, boot=0.5)
    gateway.restart()
    assert answer(gateway, **lacking) == answer(gateway, 9, **lacking) == "unknown"
    assert answer(gateway, var=0.1, boot=0.5) == "firing"


def test_an_empty_answer_leaves_no_subject_healthy():
    gateway = Gateway(DISKS)
    assert (answer(gateway, 3, var=0.5), answer(gateway)) == ("clear", "unknown")


@pytest.mark.parametrize("route", ["lines", "remote_write"])
def test_nothing_that_is_sent_counts_for_a_query(route):
    gateway = Gateway(DISKS.replace("scrape_interval_s: 60", ""))
    for _ in range(4):
        gateway.sample(route, "free", 0)
    assert gateway.states() == {"full": "clear"}


@pytest.mark.parametrize(
    ("body", "cause"),
    [
        ({"status": "error", "error": "parse error"}, "says: parse error"),
        (
            {"status": "success", "data": {"resultType": "vector", "result": []}, "warnings": ["partial"]},
            "partial",
        ),
        ({"status": "success", "data": {"resultType": "scalar", "result": [1, "2"]}}, "a scalar"),
        ({"status": "success", "data": {"resultType": "matrix", "result": []}}, "a matrix"),
        ({"status": "success", "isPartial": True, "data": {"resultType": "vector", "result": []}}, "partial"),
        ([], "not Prometheus's"),
    ],
)
def test_an_answer_that_may_not_be_a_whole_vector_is_a_failure(body, cause):
    with pytest.raises(InvalidInput, match=cause):
        elements_of(json.dumps(body).encode())
