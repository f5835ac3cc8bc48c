"""Compares checkouts on a busy host.

In each run, one process for each checkout shares a core with the others, and they take turns at each 0.2 s of
log. So whatever slows the host slows them alike, and their ratio holds although their times do not.

A process waits for its turn by printing an empty line and reading one. Its last line is JSON.
"""

import contextlib
import json
import os
import random
import statistics
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from subprocess import PIPE, Popen
from typing import Any, NamedTuple

TURN_S = 0.2
RUNS = 3


class Result(NamedTuple):
    costs: dict[str, float]
    counts: dict[str, int]
    digests: dict[str, str]


class Turns:
    """Call this with the log's time before each step."""

    def __init__(self) -> None:
        self._turn: float | None = None

    def __call__(self, time: float) -> None:
        if self._turn != (turn := time // TURN_S):
            self._turn = turn
            print(flush=True)
            if not sys.stdin.readline():
                raise SystemExit("the race has ended")


def run_in_turns(command: list[str], sources: list[Path], cores: list[int] | None) -> list[list[Any]]:
    """Each process's last line, by run and source. The runs go side by side, each on its own core."""
    for source in sources:
        if not (source / "galewatch" / "__init__.py").exists():
            raise SystemExit(f"{source} is not a checkout's src folder")
    cores = cores or sorted(os.sched_getaffinity(0))[:RUNS]
    with ThreadPoolExecutor(len(cores)) as pool:
        return list(pool.map(partial(_run, command, sources), cores))


def race(command: list[str], sources: list[Path], cores: list[int] | None) -> None:
    """For a command whose last line is a `Result`."""
    runs = [[Result(**said) for said in run] for run in run_in_turns(command, sources, cores)]
    for number, source in enumerate(sources):
        own, base = runs[0][number], runs[0][0]
        differing = [name for name, digest in own.digests.items() if digest != base.digests[name]]
        print(source, own.counts, f"DIFFERS in {', '.join(differing)}" * bool(differing))
        for name in own.costs:
            line = f"  {name:32}" + "".join(f"{run[number].costs[name]:9.1f}" for run in runs)
            ratios = [run[number].costs[name] / run[0].costs[name] for run in runs if run[0].costs[name]]
            if number and ratios:
                line += f"   x{statistics.median(ratios):.2f} ({min(ratios):.2f} to {max(ratios):.2f})"
            print(line)
    print(f"load average {os.getloadavg()[0]:.0f}")


def _run(command: list[str], sources: list[Path], core: int) -> list[Any]:
    results: dict[int, Any] = {}
    with contextlib.ExitStack() as stack:
        processes = []
        for source in sources:
            environment = os.environ | {"PYTHONPATH": str(source.resolve()), "PYTHONHASHSEED": "0"}
            process = Popen(command, stdin=PIPE, stdout=PIPE, text=True, env=environment)
            processes.append(stack.enter_context(process))
        for process in processes:
            _said(process)
            os.sched_setaffinity(process.pid, {core})
        while waiting := [number for number in range(len(sources)) if number not in results]:
            for number in random.sample(waiting, len(waiting)):
                print(file=processes[number].stdin, flush=True)
                if (line := _said(processes[number])) != "\n":
                    results[number] = json.loads(line)
    return [results[number] for number in range(len(sources))]


def _said(process: Popen[str]) -> str:
    if not (line := process.stdout.readline()):
        raise SystemExit(f"a replay ended with status {process.wait()}")
    return line
