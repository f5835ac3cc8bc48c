"""One run by two load machines, whose record is judged in slices, then whole, and then after doctoring."""

import asyncio
import dataclasses
import re
import shutil
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest
import zstandard

from galewatch.cluster.config import ReasonerSettings
from galewatch.errors import InvalidInput
from galewatch_lab.bench.local import LocalCluster
from galewatch_lab.bench.ports import free_ports
from galewatch_lab.check import sent
from galewatch_lab.check.api import Inventory
from galewatch_lab.check.clocks import Clock, Offset
from galewatch_lab.check.judge import judge
from galewatch_lab.check.record import (
    Batch,
    DecisionsRead,
    Execute,
    Record,
    load_observations,
    read_page,
    seen_path,
    write_seen,
)
from tests.bench.test_commands import FLEET, galewatch, last_line

ALL_PAGES = 0.999999
"""The record is then an outline, and yet its sample is the whole log."""


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    folder, fleet = tmp_path_factory.mktemp("run"), (*FLEET, "--rollouts", 1)
    inventory = msgspec.json.decode(galewatch("bench-inventory", *fleet).stdout, type=Inventory)
    port = free_ports(2)
    target, meet = f"127.0.0.1:{port}", ("--meet", f"127.0.0.1:{port + 1}")

    async def run_all():
        async with LocalCluster(folder / "cluster", nodes=6) as cluster:
            await cluster.init(inventory, f"http://{target}", ReasonerSettings(0.2, 0.8, 0))
            cluster.use_tls()
            await cluster.start_all()
            common = "bench", "hard-storm", *fleet, "--duration", 15, "--client", cluster.client, *meet
            common += "--target", target, "--read-back", ALL_PAGES, "--processes", 2
            commands = [(*common, "--shard", f"{n}/2", "--keep", folder / f"shard{n}") for n in (1, 2)]
            usage = *meet, "--client", cluster.client
            commands += [("bench-usage", name, cluster.pid(name), *usage) for name in cluster.names]
            with ThreadPoolExecutor(len(commands)) as pool:
                return list(pool.map(lambda command: galewatch(*command), commands))

    first, *others = asyncio.run(run_all())
    for other in others:
        assert other.returncode == 0, other.stderr
    return folder, last_line(first)


@pytest.fixture
def record(run, tmp_path):
    """A copy of the first machine's record, with the second's events beside its own."""
    folder, _ = run
    shutil.copytree(folder / "shard1/record", tmp_path, dirs_exist_ok=True)
    shutil.copytree(folder / "shard2/record/sent", tmp_path / "sent", dirs_exist_ok=True)
    shutil.rmtree(tmp_path / "replayed")
    return Record.load(tmp_path)


def test_the_first_load_machine_reports_on_all_machines(run):
    folder, line = run
    assert (line["unscripted"], line["missed"]) == ("0", "0")
    assert int(line["required"]) > 20 and float(line["cores"]) > 0
    assert len(list(folder.glob("shard2/record/replayed/*"))) == 2
    assert len(list(folder.glob("shard1/record/replayed/*"))) == 4


def test_a_report_needs_the_usage_of_every_machine_or_of_none(record):
    (record.folder / "usage/n6.json").unlink()
    refused = galewatch("bench-report", record.folder)
    assert (refused.returncode, "needs one file for each of n1, n2" in refused.stderr) == (2, True)


def put_second_clock_back(folder, by_s, measured):
    clock = msgspec.json.decode((folder / "clocks/2.json").read_bytes(), type=Clock)
    ahead = Clock(2, clock.writers, [Offset(by_s, by_s)])
    for writer in clock.writers:
        moved = list(load_observations([seen_path(folder, writer)], [ahead]))
        seen_path(folder, writer).unlink()
        write_seen(folder, writer, moved)
    (folder / "clocks/2.json").write_bytes(msgspec.json.encode(Clock(2, clock.writers, measured)))
    return Record.load(folder)


def test_the_second_machine_measures_its_clock_throughout(record):
    (clock,) = record.clocks
    assert len(clock.measured) > 3
    assert all(each.least_s <= 0 <= each.most_s for each in clock.measured), "both have this host's clock"


@pytest.mark.parametrize(("measured_s", "in_order"), [(-0.4, True), (0, False)])
def test_a_clock_that_is_behind_is_allowed_for_only_as_measured(record, measured_s, in_order):
    record = put_second_clock_back(record.folder, 0.4, [Offset(measured_s - 0.001, measured_s + 0.001)])
    assert ("WRITES_IN_ORDER" not in judge(record, 2).broken) == in_order


def test_a_record_without_the_second_clock_is_refused(record):
    with pytest.raises(InvalidInput, match="no measurement of load machine 2"):
        judge(dataclasses.replace(record, clocks=[]))


def test_a_clock_that_was_set_meanwhile_leaves_only_unchecked_figures(run, record):
    put_second_clock_back(record.folder, 0, [Offset(-0.001, 0.001), Offset(0.999, 1.001)])
    refused = galewatch("bench-report", record.folder)
    assert (refused.returncode, "known only to within 0.50 s" in refused.stderr) == (2, True)
    line, checked = dict(pair.split("=") for pair in refused.stdout.splitlines()[-1].split()), run[1]
    assert (line["promises"], line["unscripted"]) == ("UNCHECKED", "0")
    assert int(line["script_taken"]) > 20
    assert float(line["script_p50_s"]) == pytest.approx(float(checked["ttd_p50_s"]), abs=0.5)


def test_a_rollback_replaces_its_instances_whichever_machine_sends_them(record):
    rolled_back = {call.target for call in record.all(Execute) if call.kind == "rollback_deploy"}
    log = b"".join(map(read_page, record.sample)).decode()
    assert len(rolled_back) >= 4
    assert set(re.findall(r'"id":"(s-\d+)-back-0"', log)) == rolled_back
    assert set(re.findall(r'"instance":"(s-\d+)-back-0"', log)) == rolled_back


def test_slices_give_the_verdict_of_the_whole_log(record):
    sliced, run = judge(record, 2), msgspec.structs.replace(record.run, log="whole")
    whole = judge(Record(run, record.seen, record.sample, clocks=record.clocks))
    assert sliced.events_read == whole.events > 0
    assert sliced.judged.pop("SAME_LOG") == whole.judged.pop("SAME_LOG") + len(record.sample)
    for verdict in sliced, whole:
        del verdict.judged["LOG_DENSE"]  # It counts pages.
        verdict.needs.sort(key=lambda need: (need.position, need.kind, need.target))
    assert msgspec.structs.replace(sliced, events_read=None) == whole


def test_a_sampled_event_that_differs_from_the_one_sent_is_found(record):
    page = record.sample[1]
    page.write_bytes(zstandard.compress(read_page(page).replace(b'"error_rate"', b'"latency_ms"', 1)))
    assert "BATCH_KEPT" in judge(record, 2).broken


def test_a_sample_that_differs_from_the_outline_is_found(record):
    page = record.sample[1]
    page.write_bytes(zstandard.compress(read_page(page).replace(b'"time":1', b'"time":2', 1)))
    assert any("outline" in violation.evidence for violation in judge(record, 2).violations)


def test_events_that_nobody_sent_are_found_outside_the_sample(record):
    batch = record.all(Batch)[100]
    doctored = dataclasses.replace(
        record, seen=[seen for seen in record.seen if seen is not batch], sample=[]
    )
    assert "NOTHING_EXTRA" in judge(doctored, 2).broken


def test_a_batch_that_lies_on_other_entries_is_found_outside_the_sample(record):
    answers = record.all(Batch)[100].answers
    answers[:] = [msgspec.structs.replace(answer, first=1) for answer in answers]
    assert "BATCH_KEPT" in judge(dataclasses.replace(record, sample=[]), 2).broken


def test_an_action_on_a_calm_subject_is_found(record):
    stirring = {subject for each in sent.read_sets(record.folder) for subject in each.subjects}
    calm = next(host.id for host in record.run.inventory.hosts if host.id not in stirring)
    drained = next(call.id for call in record.all(Execute) if call.kind == "drain_host")
    for read in record.all(DecisionsRead):
        for place, decision in enumerate(read.decisions):
            if decision.action and decision.action.id == drained:
                action = msgspec.structs.replace(decision.action, target=calm)
                read.decisions[place] = msgspec.structs.replace(decision, action=action)
    assert "ADMISSIBLE" in judge(record, 2).broken
