"""Says what one of a benchmark's separate machines spent its time on, in the ordinary load and in a storm.

    python benchmarks/scale/machine_time.py PID HOST:PORT CLIENT [FROM_S:UNTIL_S ...]

PID is its `galewatch node`. HOST:PORT and CLIENT are the benchmark's `--meet` and `--client`.
It prints a line of JSON for each span of the run.
`cores` divides the machine's cores. `threads` gives each process's role, and the shares of the
time in which its main thread ran, and had work but no core. For the rest of the time it waited for others.
"""

import contextlib
import json
import sys
import time
from pathlib import Path

import psutil

from galewatch_lab.bench.meeting import Meeting
from galewatch_lab.bench.usage import gauge, of_machines
from galewatch_lab.cli.bench import parse_address


def read(pid):
    threads = {}
    for _, role, process in of_machines({"": pid}):
        with contextlib.suppress(OSError):
            running_ns, waiting_ns, _ = Path(f"/proc/{process.pid}/schedstat").read_text().split()
            threads[role, process.pid] = int(running_ns) / 1e9, int(waiting_ns) / 1e9
    disks = psutil.disk_io_counters(perdisk=True).values()
    sent = sum(link.bytes_sent for name, link in psutil.net_io_counters(pernic=True).items() if name != "lo")
    totals = {"sent_mb_s": sent / 1e6, "written_mb_s": sum(disk.write_bytes for disk in disks) / 1e6}
    return time.time(), psutil.cpu_times(), [disk.busy_time / 1000 for disk in disks], totals, threads


def between(earlier, later):
    (began, cpu_0, busy_0, totals_0, threads_0), (ended, cpu_1, busy_1, totals_1, threads_1) = earlier, later

    def rate(before, after):
        return round((after - before) / (ended - began), 3)

    states = "user", "system", "softirq", "iowait", "steal", "idle"
    return {
        "cores": {state: rate(getattr(cpu_0, state), getattr(cpu_1, state)) for state in states},
        "disk_busy": max(map(rate, busy_0, busy_1)),
        **{name: rate(totals_0[name], totals_1[name]) for name in totals_0},
        "threads": [
            [key[0], *map(rate, threads_0[key], threads_1[key])] for key in threads_0 if key in threads_1
        ],
    }


def main(pid, meet, client, *spans):
    gauge_ms = round(1000 * gauge())
    start = Meeting.at(*parse_address(meet), Path(client)).await_start()
    spans = [tuple(map(float, span.split(":"))) for span in spans] or [(0, start.duration_s)]
    readings = {}
    for moment in sorted({moment for span in spans for moment in span}):
        time.sleep(max(0, start.time + moment - time.time()))
        readings[moment] = read(int(pid))
    for span in spans:
        print(json.dumps({"span": span, "gauge_ms": gauge_ms, **between(*map(readings.get, span))}))


if __name__ == "__main__":
    main(*sys.argv[1:])
