"""Three ways to take a seal while the fold goes on. `journal/seals-without-a-pause.md` has the results.

    python -m experiments.seal_pause.rivals LOG storm|ordinary none|copy|fork|on_change

It folds a recorded log into that phase, seals, and goes on for three seconds at the log's own pace.
`on_change` is the product's way, and `none` is the control.
"""

import gc
import json
import os
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterable
from pathlib import Path

import psutil

from benchmarks.replay import logs
from galewatch.capture import Section
from galewatch.gate.gate import Gate
from galewatch.gate.history import snapshot
from galewatch.gate.history.files import Files
from galewatch.gate.history.rows import History
from galewatch.gate.server.process import SWITCH_INTERVAL_S

WINDOW_S = 3


def write(gate: Gate, folder: Path, sections: Iterable[Section]) -> None:
    snapshot.write(Files(folder), 0, gate.world.catalog.size, History(), sections)


def on_change(gate: Gate, folder: Path) -> Callable[[], object]:
    """Each way returns the rest of its work, for another thread."""
    sections = gate.capture().sections
    return lambda: write(gate, folder, sections)


def copy(gate: Gate, folder: Path) -> Callable[[], object]:
    rest = on_change(gate, folder)
    for _, _, table in gate.seen.tables:
        table.announce()
    return rest


def fork(gate: Gate, folder: Path) -> Callable[[], object]:
    if child := os.fork():
        return lambda: os.waitpid(child, 0)
    write(gate, folder, gate.capture().sections)
    (folder / "private").write_text(str(psutil.Process().memory_full_info().uss))
    os._exit(0)


WAYS = {"none": lambda *_: lambda: None, "copy": copy, "fork": fork, "on_change": on_change}


def peak_bytes() -> int:
    return int(Path("/proc/self/status").read_text().split("VmHWM:")[1].split()[0]) << 10


def main(log: str, phase: str, way: str, folder: Path) -> dict[str, float]:
    entries, gate = logs.read(Path(log)), Gate()
    rounds, start = logs.rounds(entries), logs.phases(entries)[phase].start + 5
    gc.disable()
    sys.setswitchinterval(SWITCH_INTERVAL_S)
    while gate.clock.time < start:
        gate.apply(next(rounds))
    Path("/proc/self/clear_refs").write_text("5")  # Resets the peak.
    memory, cpu, began, written = peak_bytes(), sum(os.times()[:4]), time.monotonic(), []
    rest = WAYS[way](gate, folder)
    pause_s, fold_cpu = time.monotonic() - began, time.thread_time()
    writer = threading.Thread(target=lambda rest=rest: (rest(), written.append(time.monotonic())))
    writer.start()
    del rest
    while gate.clock.time < start + WINDOW_S:
        time.sleep(max(0, began + gate.clock.time - start - time.monotonic()))
        gate.apply(next(rounds))
    writer.join()
    private = int((folder / "private").read_text()) if way == "fork" else 0
    return {
        "pause, ms": 1e3 * pause_s,
        "the fold's CPU, ms": 1e3 * (time.thread_time() - fold_cpu),
        "all CPU, ms": 1e3 * (sum(os.times()[:4]) - cpu),
        "written after, ms": 1e3 * (written[0] - began),
        "more memory, MB": (peak_bytes() - memory + private) / 1e6,
        "files, MB": sum(path.stat().st_size for path in folder.rglob("*.zst")) / 1e6,
    }


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        print(json.dumps({name: round(its) for name, its in main(*sys.argv[1:], Path(scratch)).items()}))
