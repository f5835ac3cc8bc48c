"""Records new logs: `python -m tests.stored_logs.record [--into FOLDER] SOURCE...`. Then run `refresh`.

    rehearsed:SEED[:OPTION...]   a random policy, with options of `tests/check/rehearsed.py`
    scraped:SEED                 remote write and alerts, from `tests/check/scraped.py`
    walk:SEED                    small rations and entries set aside, from `tests/gate/layouts/walk.py`
    simulated:SEED:SCOPE         a scope of the simulator, or a storm of `tests/simulation/aimed.py`
    cluster:NAME:FOLDER          a member's `log` folder, as `galewatch bench --keep` leaves it

`pytest -p tests.stored_logs.record --record-into FOLDER TESTS` records what tests build with a `Rig`.

A log is kept only if a blank gate that replays it arrives at the digest of the gate that lived through it.
"""

import argparse
import contextlib
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from galewatch.backtest import rehearsal
from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.log.entries import Entry, Kind
from galewatch.log.ledger import joined
from galewatch.log.ledger.attestations import Attested, Mark
from galewatch.policy.inventory import Inventory, Patch
from galewatch.recovery.remains import entries_in
from galewatch_lab.simulation import system_stage
from galewatch_lab.simulation.run import Scope, simulate
from tests.check.rehearsed import rehearse
from tests.check.scraped import rehearse_scrapes
from tests.gate import rig
from tests.gate.layouts.walk import WideWalk, shrink_limits
from tests.simulation import aimed
from tests.stored_logs import storage
from tests.stored_logs.driver import Replay, limits_of, present_limits, round_ends
from tests.stored_logs.storage import StoredLog

REHEARSED_S, WALK_STEPS = 200, 150
USUAL_LIMITS = present_limits()


class NotReproduced(Exception):
    """The entries alone do not lead to what the live gate did."""


def lowered_limits() -> dict[str, float]:
    return {name: value for name, value in present_limits().items() if value != USUAL_LIMITS[name]}


def verified(log: StoredLog, index: int, digest: str) -> StoredLog:
    """Returns the log as it is stored, if its digest at `index` is the live gate's."""
    (log,) = storage.unpack(storage.pack([replace(log, entries=[slimmed(entry) for entry in log.entries])]))
    with limits_of(log):
        (replay := Replay(log)).advance(index)
    if not replay.marks or replay.marks[-1][1] != digest:
        raise NotReproduced(log.name)
    return replace(log, entries=log.entries[: round_ends(log)[-1]])


def slimmed(entry: Entry) -> Entry:
    """Drops what no fold reads: a mark's digests and rows, and the traces behind a report's votes."""
    with contextlib.suppress(msgspec.DecodeError):
        if entry.kind is Kind.MARK:
            mark = msgspec.msgpack.decode(entry.payload, type=Mark)
            return replace(entry, payload=msgspec.msgpack.encode(replace(mark, digests=[])))
        if entry.holds_record and isinstance(report := records.unpack_record(entry.payload), records.Report):
            bare = [replace(proposal, trace=[], lineage=[]) for proposal in report.proposals]
            return replace(entry, payload=records.pack_record(replace(report, proposals=bare, grounds=b"")))
    return entry


# Sources


def from_cluster(name: str, entries: list[Entry]) -> StoredLog:
    """The marks in a cluster's log say what its gates set aside, and which digest they agreed on."""
    attested = Attested()
    for entry in entries:
        attested.apply(entry)
    entries = [
        attested.remains_of(entry) if entry.index in attested.set_aside else entry for entry in entries
    ]
    log = StoredLog(name, entries, sorted(attested.set_aside), list(attested.stepwise), lowered_limits())
    return verified(log, attested.confirmed, attested.digest)


def from_rehearsal(name: str, run: partial) -> StoredLog:
    """A rehearsal's gate is given its inventory apart from the log. Here it reads it in the first entry."""
    entries, gates, found = [], [], rehearsal.Rehearsal._found

    def found_from_the_log(cluster, policy, inventory):
        def order(configure, order=cluster.order):
            patch = Patch.between(Inventory([], [], []), inventory)
            return order(replace(configure, patch=records.pack_patch(patch)))

        with mock.patch.object(cluster, "order", order):
            found(cluster, policy, inventory)

    class Recording(Gate):
        def __init__(self, world):
            super().__init__()
            gates.append(self)

        def apply(self, new):
            entries.extend(new)
            return super().apply(new)

    with (
        mock.patch.object(rehearsal, "Gate", Recording),
        mock.patch.object(rehearsal.Rehearsal, "_found", found_from_the_log),
    ):
        run()
    (gate,) = gates
    return verified(StoredLog(name, entries), len(entries), gate.digest)


def from_simulation(name: str, seed: int, scope: str) -> StoredLog:
    def run():
        is_storm = scope not in list(Scope)
        outcome = (
            aimed.simulate_aimed(getattr(aimed, scope), seed) if is_storm else simulate(Scope(scope), seed)
        )
        assert outcome.failure is None, outcome.failure

    if scope in ("restores", "signals", "runbooks", "rough-runbooks", "holds", "restraints", "episodes"):
        return from_rehearsal(name, partial(run))
    with mock.patch.object(system_stage, "eras", wraps=system_stage.eras) as eras:
        run()
    return from_cluster(name, eras.call_args.args[0][1:])


def from_walk(name: str, seed: int) -> StoredLog:
    with pytest.MonkeyPatch.context() as monkeypatch:
        shrink_limits(monkeypatch)
        walk = WideWalk(seed)
        for _ in range(WALK_STEPS):
            walk.step()
        log = StoredLog(name, walk.rig.entries, sorted(walk.rig.skipped), limits=lowered_limits())
    return verified(log, len(log.entries), walk.rig.gate.digest)


def record(source: str, folder: Path) -> str:
    sort, first, *rest = source.split(":")
    name = "-".join([sort, *(rest if sort != "cluster" else ()), first])
    match sort:
        case "rehearsed":
            log = from_rehearsal(
                name, partial(rehearse, int(first), REHEARSED_S, **dict.fromkeys(rest, True))
            )
        case "scraped":
            log = from_rehearsal(name, partial(rehearse_scrapes, int(first), REHEARSED_S))
        case "walk":
            log = from_walk(name, int(first))
        case "simulated":
            log = from_simulation(name, int(first), *rest)
        case "cluster":
            segments = sorted(Path(*rest).glob("0*"))
            log = from_cluster(
                name, joined.split(entry for path in segments for entry in entries_in(path.read_bytes()))
            )
        case _:
            raise ValueError(f"there is no source {sort!r}")
    storage.write_logs(name, [log], folder)
    return f"{name}: {len(log.entries)} entries in {storage.logs_path(name, folder).stat().st_size} bytes"


# As a plugin of pytest


def pytest_addoption(parser):
    parser.addoption("--record-into", type=Path, required=True, help="the folder for the rigs' logs")


@pytest.fixture(scope="module")
def recorded_logs(request) -> Iterator[list[StoredLog]]:
    """A file of tests makes one bundle, so run xdist with `--dist loadfile`."""
    yield (logs := [])
    if logs:
        parts = request.path.relative_to(request.config.rootpath / "tests").with_suffix("").parts
        storage.write_logs("-".join(parts), logs, request.config.getoption("record_into"))


@pytest.fixture(autouse=True)
def record_rigs(request, recorded_logs) -> Iterator[None]:
    """A test that reaches into its gate, or patches the gate's code, mostly leaves no log that reproduces."""
    limits, set_aside = {}, []
    entry_of, skip = rig.Rig.entry, Gate.set_aside

    def note_rig(test_rig, *arguments, **options):
        limits[test_rig] = lowered_limits()
        return entry_of(test_rig, *arguments, **options)

    def note_set_aside(gate, entry):
        set_aside.append(entry)
        return skip(gate, entry)

    with mock.patch.object(rig.Rig, "entry", note_rig), mock.patch.object(Gate, "set_aside", note_set_aside):
        yield
    for number, (test_rig, lowered) in enumerate(limits.items(), 1):
        entries, gate = test_rig.entries, test_rig.gate
        skipped = [entry.index for entry in entries if entry in set_aside]
        name = request.node.name + f" #{number}" * (number > 1)
        with contextlib.suppress(Exception):  # Some tests' entries are meant to make a gate fail.
            log = StoredLog(name, entries, skipped, list(gate.stepwise), lowered)
            recorded_logs.append(verified(log, len(entries), gate.digest))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("sources", nargs="+", metavar="SOURCE")
    parser.add_argument("--into", type=Path, default=storage.FOLDER, metavar="FOLDER")
    arguments = parser.parse_args()
    with ProcessPoolExecutor(4, max_tasks_per_child=1) as pool:
        jobs = {source: pool.submit(record, source, arguments.into) for source in arguments.sources}
        for source, job in jobs.items():
            print(f"{source} failed: {job.exception()!r}" if job.exception() else job.result(), flush=True)
    raise SystemExit(any(job.exception() for job in jobs.values()))


if __name__ == "__main__":
    main()
