"""One zone on real processes: 8 shards and an arbiter that spin, and talk over loopback.

    python experiments/sharding/timing_real.py [cpu|wall] [repeats] [pin]

`cpu` spins until the process has had its cost in CPU time, so a crowded host slows it. `wall`
spins by the clock, which hides some crowding. The log is not real: a record commits 25 ms after
its batch. Votes come from timing.py, whose prediction for the same votes is printed too.
"""

import json
import os
import select
import socket
import sys
import time
from collections import defaultdict
from multiprocessing import Process, SimpleQueue

import numpy as np
import timing
from timing import BATCH, Case

COMMIT = 0.025
MODE = sys.argv[1] if len(sys.argv) > 1 else "cpu"
PIN = "pin" in sys.argv[3:]  # each process on a core of its own
CLOCK = {"cpu": time.thread_time, "wall": time.monotonic}[MODE]


class Peer:
    def __init__(self, sock):
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.sock, self.held = sock, b""

    def send(self, message):
        self.sock.sendall(json.dumps(message).encode() + b"\n")

    def ready(self, wait=0):
        return b"\n" in self.held or bool(select.select([self.sock], [], [], wait)[0])

    def get(self):
        while b"\n" not in self.held:
            self.held += self.sock.recv(65536) or sys.exit("a peer has gone")
        line, self.held = self.held.split(b"\n", 1)
        return json.loads(line)


class Worker:
    """A shard, or the arbiter (-1). Time runs from a start that all agree on."""

    def __init__(self, c, seed, free, me, listener, zero, out):
        self.c, self.me, self.zero = c, me, zero
        if PIN:
            cores = sorted(os.sched_getaffinity(0))
            os.sched_setaffinity(0, [cores[me % len(cores)]])
        self.load = timing.votes(c, seed)
        self.k, self.count, self.pre, self.post = timing.binned(c, self.load, BATCH if free else c.round)
        if me < 0:
            peers = [Peer(listener.accept()[0]) for _ in range(c.shards)]
            self.peers = sorted(peers, key=Peer.get)
            out.put(np.percentile((self.free_arbiter if free else self.lock_arbiter)(), [50, 99, 100]))
        else:
            self.peer = Peer(socket.create_connection(listener.getsockname()))
            self.peer.send(me)
            before = queued()
            (self.free_shard if free else self.lock_shard)()
            out.put(float((queued() - before) / self.now()))

    def now(self):
        return time.monotonic() - self.zero

    def until(self, t):
        time.sleep(max(0, t - self.now()))

    def spin(self, work):
        end = CLOCK() + work
        while CLOCK() < end:
            pass

    def lock_shard(self):
        c, fold, ahead = self.c, self.c.base * self.c.round, 0
        for r in range(self.k.max() + 1):
            self.until(r * c.round + COMMIT)
            self.spin(fold - ahead + self.pre[r, self.me])
            self.peer.send(int(self.count[r, self.me]))
            ahead = 0
            if not self.peer.ready(max(0, (r + 1) * c.round + COMMIT - self.now())):
                while ahead < fold - 1e-9 and not self.peer.ready():  # the next round's events
                    self.spin(fold / 25)
                    ahead += fold / 25
            self.peer.get()
            self.spin(self.post[r, self.me])
            self.peer.send("rows")

    def lock_arbiter(self):
        marks = []
        for r in range(self.k.max() + 1):
            self.spin(sum(p.get() for p in self.peers) * self.c.arbiter)
            for p in self.peers:
                p.send(r)
            for p in self.peers:
                p.get()
            marks.append(self.now())
        return (timing.batch(np.array(marks)) * BATCH + COMMIT)[self.k] - self.load[0]

    def free_shard(self):
        mark, me = -1, self.me
        while (message := self.peer.get()) is not None:
            p, ruled = message
            asks = [p] if p < len(self.count) and self.count[p, me] else []
            work = sum(self.pre[q, me] for q in asks) + sum(self.post[q, me] for q in ruled)
            self.spin(self.c.base * BATCH + work)
            if asks or ruled:  # it goes at once, but enters the log with the shard's next mark
                if (now := self.now()) > mark:
                    mark = max(now, mark + self.c.gap)
                self.peer.send([int(np.ceil(mark / BATCH)), asks, ruled])

    def free_arbiter(self):
        log, visible = defaultdict(lambda: [[] for _ in self.peers]), np.zeros(self.count.shape)
        left, order, p = np.count_nonzero(self.count), [], 0
        while left:
            self.until(p * BATCH + COMMIT)
            for s, peer in enumerate(self.peers):
                while peer.ready():
                    where, asks, finished = peer.get()
                    log[max(where, p)][s] += asks
                    visible[finished, s] = max(where, p) * BATCH + COMMIT
                    left -= len(finished)
            here = [(q, s) for s, asks in enumerate(log[p]) for q in asks]
            self.spin(sum(self.count[x] for x in here) * self.c.arbiter)
            order += here
            for peer, asks in zip(self.peers, log.pop(p), strict=True):
                peer.send([p, asks])
            p += 1
        for peer in self.peers:
            peer.send(None)
        order = tuple(np.array(order).T)
        visible[order] = np.maximum.accumulate(visible[order])
        return visible[self.k, self.load[1]] - self.load[0]


def queued():
    """Seconds that this process has been runnable without a core, where the kernel says."""
    try:
        with open("/proc/self/schedstat") as f:
            return int(f.read().split()[1]) / 1e9
    except OSError:
        return float("nan")


def run(c, seed, free):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        out, zero = SimpleQueue(), time.monotonic() + 0.5
        team = [
            Process(target=Worker, args=(c, seed, free, me, listener, zero, out), daemon=True)
            for me in range(-1, c.shards)
        ]
        for p in team:
            p.start()
        for p in team:
            p.join()
    assert not any(p.exitcode for p in team)
    said = [out.get() for _ in team]
    times = next(x for x in said if not isinstance(x, float))
    return times, np.mean([x for x in said if isinstance(x, float)])


def show(times):
    return " / ".join(f"{t * 1e3:.0f}" for t in times)


def main(repeats):
    print(f"| {MODE}: seed | busy | design | p50 / p99 / max ms | simulated | load | kept waiting |")
    for seed in range(repeats):
        for busy in 0.6, 0.8:
            c = Case(
                cost=(busy - 0.25) * 8 / 1700,
                zones=1,
                spread=0,
                gc=False,
                noisy=False,
                seal=0,
                commit=(COMMIT, COMMIT),
            )
            for free in False, True:
                model = (timing.through_log if free else timing.lockstep)(c, seed)[0]
                times, waiting = run(c, seed, free)
                print(
                    f"| {seed} | {busy:.0%} | {'free' if free else 'lockstep'} | {show(times)} | "
                    f"{show(np.percentile(model, [50, 99, 100]))} | {os.getloadavg()[0]:.0f} | "
                    f"{waiting:.0%} |",
                    flush=True,
                )


if __name__ == "__main__":
    main(int(sys.argv[2]) if len(sys.argv) > 2 else 3)
