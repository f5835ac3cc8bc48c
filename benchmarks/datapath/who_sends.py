"""Counts the bytes that a running cluster's processes send each other over TCP, and what its log holds.

    PYTHONPATH=. python benchmarks/datapath/who_sends.py RUN/cluster [--seconds 20]

The cluster runs on this host, as that of `galewatch bench --keep RUN` does. It needs `ss`.
"""

import argparse
import re
import subprocess
import time
from collections import Counter
from pathlib import Path

import psutil

from benchmarks.replay import logs
from galewatch.log.ledger.orders import type_of

_SOCKET = re.compile(r"(\S+:\d+)\s+(\S+:\d+)\s+users:\(\(\"[^\"]*\",pid=(\d+).*\n.*?bytes_acked:(\d+)")
_SHOWN = 40


def processes_of(folder):
    """Returns the machine and the role of each of the cluster's processes, by its id."""
    found = {}
    for supervisor in psutil.process_iter(["cmdline"]):
        if (words := supervisor.info["cmdline"] or [])[-3:-1] == ["node", str(folder)]:
            found[supervisor.pid] = words[-1], "supervisor"
            for child in supervisor.children(recursive=True):
                found[child.pid] = words[-1], " ".join(word for word in child.cmdline() if word.isalpha())
    return found


def sockets():
    """Returns the process and the bytes sent of each TCP socket, by its two addresses."""
    listing = subprocess.run(["ss", "-tinpH"], capture_output=True, text=True, check=True).stdout
    return {(own, peer): (int(pid), int(sent)) for own, peer, pid, sent in _SOCKET.findall(listing)}


def print_traffic(folder, seconds):
    processes, before = processes_of(folder), sockets()
    time.sleep(seconds)
    after, sent = sockets(), Counter()
    for (own, peer), (pid, count) in after.items():
        if pid in processes:
            machine, role = processes[pid]
            to_machine, to_role = processes.get(after.get((peer, own), (0, 0))[0], ("", "clients"))
            where = "the same machine" if to_machine == machine else "other machines"
            sent[machine, role, to_role, where] += count - before.get((own, peer), (0, 0))[1]
    for (machine, role, to_role, where), count in sent.most_common(_SHOWN):
        print(f"{count / seconds / 1e3:9.0f} kB/s  {machine}'s {role} to {to_role} on {where}")


def print_log(folder, since, seconds):
    sizes, counts = Counter(), Counter()
    for entry in logs.read(folder / "data" / "n1" / "log"):
        if since <= entry.time < since + seconds:
            kind = (type_of(entry) or entry.kind.name.lower().encode()).decode()
            sizes[kind] += len(entry.payload)
            counts[kind] += 1
    for kind, size in sizes.most_common():
        print(f"{size / seconds / 1e3:9.0f} kB/s  {counts[kind] / seconds:.0f} entries/s of {kind}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seconds", type=float, default=20)
    options, began = parser.parse_args(), time.time()
    print_traffic(options.folder.resolve(), options.seconds)
    print_log(options.folder, began, options.seconds)
