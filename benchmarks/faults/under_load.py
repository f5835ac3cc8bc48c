"""What the scripts that change a running cluster share: their options, the run, and the last lines."""

import argparse
import contextlib
import sys
import time
from collections.abc import Collection, Iterator
from itertools import pairwise
from pathlib import Path

import msgspec

from galewatch_lab.bench.assignment import processes_needed
from galewatch_lab.bench.figures import LATE_S
from galewatch_lab.bench.report import summary_line
from galewatch_lab.bench.run import Faults, Layout, Timing, run_local
from galewatch_lab.bench.scenarios import REASONER, Scenario, make_plan
from galewatch_lab.bench.target_process import TargetMode
from galewatch_lab.check.record import DecisionsRead, Fault, Record, write_seen
from galewatch_lab.cli.bench import check_run, run_until_signalled, workspace


def options(description: str | None, duration_s: float) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=float, default=1.0, help="1 is 40,000 services and 60,000 events/s.")
    parser.add_argument("--duration", type=float, default=duration_s, help="Seconds of load.")
    parser.add_argument("--storms", type=int, default=0, help="Hard ones, spread over the run.")
    parser.add_argument("--keep", type=Path, help="Work in this new folder, and keep it.")
    return parser


@contextlib.contextmanager
def recorded(
    record: Path,
    start: float,
    kind: str,
    down: str | None = None,
    joins: str | None = None,
    leaves: str | None = None,
) -> Iterator[None]:
    """Prints a step that lasts as long as the block, and tells the checker of it."""
    began = time.time()
    yield
    fault = Fault(kind, began, time.time(), [down] if down else [], joins=joins, leaves=leaves)
    write_seen(record, "faults", [fault])
    print(
        f"{began - start:5.1f} to {fault.end - start:5.1f} s:",
        kind,
        down or joins or leaves or "",
        flush=True,
    )


def run(given: argparse.Namespace, layout: Layout, steps: Faults, unjudged: Collection[str] = ()) -> None:
    """Runs the steps under load, and exits with 1 on a miss. `unjudged` names checks that do not apply."""
    reasoner = msgspec.structs.replace(REASONER, seed=given.seed)
    plan = make_plan(
        Scenario.HARD_STORM if given.storms else Scenario.ORDINARY,
        seed=given.seed,
        scale=given.scale,
        reasoner=reasoner,
        duration_s=given.duration,
        storms=given.storms,
    )
    with workspace(given.keep, Path.cwd()) as folder:
        processes = processes_needed(plan.workload)
        run_until_signalled(run_local(plan, folder, TargetMode(), processes, print, layout, steps))
        verdict, figures = check_run(folder / "record")
        record, start = Record.load(folder / "record"), Timing.load(folder / "record").start
    for violation in verdict.violations:
        if violation.check not in unjudged:
            print(f"{violation.check}: {violation.evidence}")
    broken = {check: count for check, count in figures.broken.items() if check not in unjudged}
    figures = msgspec.structs.replace(figures, broken=broken)
    end = start + given.duration
    silence_s, silence_from = _longest_silence(record, start, end)
    # The reasoner errs on purpose. The checker excuses a need only if the log shows that as the cause.
    slowest_s = max(
        need.time_to_decision for need in verdict.required if not need.excuse and need.since <= end
    )
    misses = {
        "a promise was broken": not figures.passed,
        f"a decision took over {LATE_S:g} s": slowest_s > LATE_S,
        f"no decision came for {LATE_S:g} s": silence_s >= LATE_S,
        "the steps outlasted the load": max(fault.end for fault in record.all(Fault)) > end,
    }
    print(summary_line(figures))
    print(f"slowest_s={slowest_s:.1f} no_decisions_s={silence_s:.1f} from_s={silence_from - start:.1f}")
    missed = [miss for miss, happened in misses.items() if happened]
    print(f"MISSED: {'; '.join(missed)}" if missed else "MET")
    sys.exit(bool(missed))


def _longest_silence(record: Record, start: float, end: float) -> tuple[float, float]:
    """How long clients saw no new action, and from when. Decisions that need no votes resume sooner."""
    first_seen: dict[int, float] = {}
    for read in sorted(record.all(DecisionsRead), key=lambda read: read.returned):
        for decision in read.decisions:
            if decision.outcome == "act":
                first_seen.setdefault(decision.number, read.returned)
    times = sorted(seen for seen in first_seen.values() if seen < end) or [start]
    return max((later - earlier, earlier) for earlier, later in pairwise([*times, end]))
