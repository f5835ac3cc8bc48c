"""What a gateway keeps between requests: the meaning of labels, and the beat of recording rules."""

import random

import msgspec
import pytest
from msgspec.structs import replace

from galewatch.evidence.event import pod_number
from galewatch.evidence.frames.frame import Detail
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.evidence.frames.variants import Origin, origin_of
from galewatch.ingest import series
from galewatch.ingest.directory import Directory
from galewatch.ingest.recording_rules import RuleDetector
from galewatch.ingest.remote_write import decode_remote_write
from galewatch.ingest.series import SeriesReader
from galewatch.policy.catalog import STRAY, Catalog
from galewatch.policy.inventory import Inventory
from galewatch.policy.schema import Labels
from galewatch.policy.world import World
from tests.cluster import small_inventory
from tests.ingest.decoding import POLICY, Decoded, write_request
from tests.runbooks.gateway import Gateway

HOSTS, SERVICES = ["h1", "h2", "web-0"], ["web", "shop/web", "api"]
NAMES = ["10.0.0.1", "10.0.0.1:80", "shop/web-0", "web-0", "h1"]
VALUES = {
    **dict.fromkeys(
        ["host", "host.name", "node", "exported_node", "instance", "exported_instance"], HOSTS + NAMES
    ),
    **dict.fromkeys(["service", "exported_service"], SERVICES),
    **dict.fromkeys(["pod", "exported_pod", "service.instance.id"], ("web-0", "api-1")),
    **dict.fromkeys(["namespace", "exported_namespace", "endpoint"], ("shop", "ops")),
}


def decode(body, reader, rules=None, agent=""):
    """As if the request were then stored."""
    collected = decode_remote_write(body, reader, rules, agent=agent)
    collected.rows(SeriesIndex(Catalog(), POLICY.signals), Directory())
    collected.labelling.confirm(1)
    return Decoded(collected)


@pytest.mark.parametrize("seed", range(4))
def test_what_is_kept_never_changes_what_is_stored(seed):
    draw, directory = random.Random(seed), Directory()
    keeping = SeriesReader(POLICY, directory)
    labelled = [
        {key: draw.choice(VALUES[key]) for key in draw.sample(list(VALUES), draw.randint(1, 5))}
        for _ in range(200)
    ]
    body = write_request(
        *((name, labels, [1]) for labels in labelled for name in ("hw_errors", "error_rate"))
    )
    for _ in range(80):
        names, service = draw.sample(NAMES, draw.randrange(3)), draw.choice(SERVICES)
        leaves, lists = draw.random() < 0.3, draw.random() < 0.5
        if draw.random() < 0.4:
            directory.update({draw.choice(HOSTS): None if leaves else names}, {})
        else:
            placed = None if leaves else {name: draw.choice(HOSTS) for name in names}
            directory.update(
                {},
                {service: placed},
                {service: dict.fromkeys(names, draw.choice(NAMES))} if placed and lists else {},
            )
        assert decode(body, keeping) == decode(body, SeriesReader(POLICY, directory))


def count_reads(reader, monkeypatch):
    names, read = [], reader.read
    monkeypatch.setattr(
        reader, "read", lambda name, *more, **options: names.append(name) or read(name, *more, **options)
    )
    return names


def test_only_series_whose_names_have_changed_are_read_again(monkeypatch):
    directory = Directory()
    reader = SeriesReader(POLICY, directory)
    body = write_request(*(("hw_errors", {"instance": f"10.0.0.{n}:9100"}, [1, 2]) for n in range(3)))
    reads = count_reads(reader, monkeypatch)
    decode(body, reader), decode(body, reader)
    assert len(reads) == 3
    directory.update({"h1": ["10.0.0.1"]}, {})
    assert [event.host for event in decode(body, reader).events[::2]] == ["10.0.0.0", "h1", "10.0.0.2"]
    assert len(reads) == 4


def stored(reader, values, start):
    """A sample for each of as many hosts. Returns what the fold and the readers of the log are given."""
    sent = (("hw_errors", {"host": f"h{n}", "disk": "sda"}, [value]) for n, value in enumerate(values))
    collected = decode_remote_write(write_request(*sent, start=start), reader, None)
    catalog = World.of(POLICY, msgspec.convert(small_inventory(), Inventory)).catalog
    rows = collected.rows(SeriesIndex(catalog, POLICY.signals), Directory())
    collected.labelling.confirm(100 * start)
    details = msgspec.msgpack.decode(rows.encoded_details(), type=list[Detail])
    return details, rows.kinships.tolist(), rows.label_table, rows.variants.tolist()


def test_a_bad_sample_is_stored_alike_and_is_not_read_afresh(monkeypatch):
    reader = SeriesReader(POLICY, Directory())
    stored(reader, [0, 0, 0], 1)
    reads = count_reads(reader, monkeypatch)
    for start in 2, 3:
        found = stored(reader, [50, 50, 50], start)
        assert found == stored(SeriesReader(POLICY, Directory()), [50, 50, 50], start)
        assert [one.labels for one in found[0]] == [{"host": f"h{n}", "disk": "sda"} for n in range(3)]
    assert not reads
    assert [one.row for one in stored(reader, [0, 50, 0], 4)[0]] == [1]


def test_a_series_that_is_read_again_gives_back_the_room_of_its_labels(monkeypatch):
    monkeypatch.setattr(series, "PLACED_BYTES_MAX", series.SERIES_BYTES + 30)
    reader = SeriesReader(POLICY, directory := Directory())
    reads = count_reads(reader, monkeypatch)
    stored(reader, [0], 1)
    directory.update({"h0": []}, {})
    for value, start in (0, 2), (50, 3):
        stored(reader, [value], start)
    assert len(reads) == 2


COUNTERS = """
signals:
  disk: {of: host}
  root: {of: host, metric: disk, where: [device=sda]}
  errors: {of: host, metric: errors_total, rate_s: 60}
  root_errors: {of: host, metric: errors_total, rate_s: 60, where: [device=sda]}
  burn_in: {of: host, role: fact}
conditions:
  full: {signal: disk, fires: {above: 0.5}, clears: {below: 0.5}}
"""


@pytest.mark.parametrize("seed", range(10))
def test_labels_that_are_due_are_stored_as_if_their_series_had_been_read_again(seed, monkeypatch):
    def read_again(kept, numbers, stand_ins):
        raise AssertionError("they were all made stale")

    draw, now, (quick, slow) = random.Random(seed), 1000.0, (Gateway(COUNTERS), Gateway(COUNTERS))
    reads, metrics = count_reads(quick.reader, monkeypatch), ("disk", "errors_total", "burn_in", "other")
    every = [(name, {"host": "h0", "device": device}) for name in metrics for device in ("sda", "sdb")]
    monkeypatch.setattr(slow.reader._kept, "to_label_again", read_again)
    for _ in range(40):
        now += draw.choice([15, 15, 130, 1000])
        sent = [(*labelled, [draw.randrange(2)]) for labelled in draw.sample(every, 6)]
        kept = slow.reader._kept._traits
        kept["version"][kept["labelled_until"] < now] = -1
        for gateway in quick, slow:
            gateway.take(decode_remote_write(write_request(*sent, start=now), gateway.reader, None))
        assert quick.entries[-1].payload == slow.entries[-1].payload
    assert len(reads) == len(every)


def test_a_series_is_read_again_once_its_pod_has_been_gone_for_an_hour(monkeypatch):
    reader = SeriesReader(POLICY, directory := Directory())
    for pods in {"10.0.0.1:80": "h1", "10.0.0.2:80": "h1"}, {"10.0.0.2:80": "h1"}:
        directory.update({"h1": []}, {"web": pods}, {"web": {address: address for address in pods}})
    body = write_request(("error_rate", {"service": "web", "node": "h1", "instance": "10.0.0.1:80"}, [1]))
    reads = count_reads(reader, monkeypatch)
    for leaving_s, count in (3600, 1), (3600, 1), (0, 2), (0, 2):
        monkeypatch.setattr("galewatch.ingest.directory.LEAVING_S", leaving_s)
        directory.follow_leavers([], 0)
        decode(body, reader)
        assert len(reads) == count


def test_labels_that_never_repeat_take_bounded_memory_and_leave_room_for_declared_signals(monkeypatch):
    for room in "PLACED_BYTES_MAX", "UNPLACED_BYTES_MAX":
        monkeypatch.setattr(series, room, 50 * series.SERIES_BYTES)
    reader = SeriesReader(POLICY, Directory())
    decode(write_request(*(("requests", {"id": str(n)}, [1]) for n in range(100))), reader)
    reads, body = count_reads(reader, monkeypatch), write_request(("hw_errors", {"host": "h"}, [1]))
    decode(body, reader), decode(body, reader)
    assert reads == ["hw_errors"]
    decode(write_request(*(("hw_errors", {"host": "h", "id": str(n)}, [1]) for n in range(5000))), reader)
    assert len(reader._kept) <= 100


def test_a_running_total_is_noticed_in_every_request():
    reader = SeriesReader(replace(POLICY, labels=Labels(signals={"a_total": "hw_errors"})), Directory())
    body = write_request(("a_total", {"host": "h"}, [1]))
    assert decode(body, reader).notices == decode(body, reader).notices != {}


def origins(*requests):
    """Each request is a time, and what it has then: `up` or `hw_errors`, and a target."""
    reader, rules, found = SeriesReader(POLICY, Directory()), RuleDetector(), ""
    for at, *sent in requests:
        pairs = [one.split() for one in sent]
        body = write_request(
            *((name, {"job": "j", "instance": target}, [50]) for name, target in pairs), start=at
        )
        decoded = decode(body, reader, rules, "Prometheus/3.5.0")
        kinds = {
            origin_of(v) for e, v in zip(decoded.events, decoded.variants, strict=True) if e.signal != "up"
        }
        found += "".join(Origin(kind).name[0] for kind in sorted(kinds))
    return found


def test_a_metric_with_a_beat_of_its_own_is_a_rule_by_its_second_sample():
    assert origins((10.123, "up a"), *((10.777 + n, "hw_errors a") for n in range(4))) == "SRRR"


def test_without_up_a_metric_with_one_beat_for_several_targets_is_a_rule_by_its_third_sample():
    assert origins(*((10.777 + n, "hw_errors a", "hw_errors b") for n in range(4))) == "SSRR"


@pytest.mark.parametrize(
    "requests",
    [
        [(10.123 + n, "hw_errors a", "up a") for n in range(5)],
        [(10.123 + n / 4, name) for n in range(5) for name in ("hw_errors a", "up a")],
        [(10.123, "up a"), *((10.123 + 15 * n, "hw_errors a") for n in range(1, 6))],
        [(10.123, "up a"), *((10.123 + 1.007 * n, "hw_errors a") for n in range(1, 6))],
        [(10.123 + n, "hw_errors a") for n in range(5)],
        [(10.123 + 1.003 * n, "hw_errors a", "hw_errors b") for n in range(5)],
    ],
    ids=["with up", "up comes next", "up goes elsewhere", "late", "no up", "a script"],
)
def test_a_scrape_is_not_taken_for_a_rule(requests):
    assert origins(*requests) == "SSSSS"


def test_rows_tell_pods_apart_and_only_one_that_was_never_listed_is_unmatched():
    inventory = small_inventory()
    inventory["services"][0] |= {"hosts": ["h0"], "instances": [{"id": "new", "host": "h0"}]}
    index = SeriesIndex(World.of(POLICY, msgspec.convert(inventory, Inventory)).catalog, POLICY.signals)
    directory = Directory()
    for name in "old", "new":
        directory.update({}, {"s0": {name: "h0"}}, {"s0": {name: name}})
    pods = [
        ("s0", "h0", "new"),
        ("s0", "h0", "old"),
        ("s0", "h0", "typo"),
        ("s1", "h1", "a"),
        ("s1", "h1", "b"),
    ]
    body = write_request(*(("error_rate", {"service": s, "host": h, "pod": pod}, [1]) for s, h, pod in pods))
    rows = decode_remote_write(body, SeriesReader(POLICY, directory), None).rows(index, directory)

    assert [number != STRAY for number in rows.series] == [True, False, False, True, True]
    assert list(rows.pods[3:]) == [pod_number("a"), pod_number("b")]
    assert (rows.unmatched, rows.unmatched_instances) == ([("error_rate", "s0", "h0", None)], ["typo"])
