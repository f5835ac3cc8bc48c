"""`galewatch chaos --orders` with a fixed schedule of wrong wall clocks. It needs Debian's libfaketime.

    python experiments/audit/clocks.py DIR SEED SCALE DURATION main|late

Only the machines' processes are faked, and only their wall clock.
"""

import asyncio
import contextlib
import json
import os
import sys
import time
from pathlib import Path
from unittest import mock

import psutil
from galewatch.bench.local import LocalCluster
from galewatch.chaos import run
from galewatch.chaos.faults import both_ways

from galewatch.cli.bench import run_until_signalled
from galewatch.cli.chaos import _announce
from galewatch.client.access import Access

LIB = "/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1"
H = 3600


def set_clock(name, offset):
    draft = DIR / f"{name}.draft"
    draft.write_text(f"{offset:+d}\n")
    draft.rename(DIR / f"{name}.clock")
    with (DIR / "clocks.jsonl").open("a") as f:
        print(json.dumps({"t": time.time(), "set": name, "offset": offset}), file=f)


real_start = LocalCluster.start


def start(self, name, folder=None):
    if not (DIR / f"{name}.clock").exists():
        set_clock(name, 0)
    with mock.patch.dict(
        os.environ,
        LD_PRELOAD=LIB,
        FAKETIME_TIMESTAMP_FILE=str(DIR / f"{name}.clock"),
        FAKETIME_CACHE_DURATION="1",
        FAKETIME_DONT_FAKE_MONOTONIC="1",
        NO_FAKE_STAT="1",
        FAKETIME_FORCE_MONOTONIC_FIX="0",
    ):
        real_start(self, name, folder)


class Script:
    def __init__(self, stage, observer, kinds, seed):
        self.s, self.c = stage, stage.cluster

    async def at(self, t):
        await asyncio.sleep(self.t0 + t - time.time())

    async def cast(self, t):
        await self.at(t)
        await self.c.ready(60)
        leader = await self.c.leader()
        return leader, *self.s.others([leader])

    @contextlib.contextmanager
    def wrong(self, offset, *names):
        with self.s.fault("clock", [], f"{' '.join(names)} {offset:+d}"):
            for n in names:
                set_clock(n, offset)
            yield
            for n in names:
                set_clock(n, 0)

    async def cut(self, names, until):
        with (
            self.s.network.cut(both_ways(names, self.s.others(names))),
            self.s.fault("split", names, cut_off=True),
        ):
            await self.at(until)

    @contextlib.contextmanager
    def dead(self, *names, kind="kill"):
        with self.s.fault(kind, names):
            for n in names:
                self.c.kill(n)
            yield
            for n in names:
                self.s.start(n)

    async def watch(self):
        """Each machine's clock, by its gateway's Date header, and whether its processes have the library."""
        from email.utils import parsedate_to_datetime as parse

        access = Access.load(self.c.client)

        async def one(session, n):
            with contextlib.suppress(Exception):
                async with session.get(access.urls[n] + "/v1/status") as r:
                    off = round(parse(r.headers["Date"]).timestamp() - time.time())
                p = psutil.Process(self.c.pid(n))
                ps = [p, *p.children()]
                lib = sum("faketime" in Path(f"/proc/{q.pid}/maps").read_text() for q in ps)
                with (DIR / "clocks.jsonl").open("a") as f:
                    print(
                        json.dumps({"t": time.time(), "saw": n, "offset": off, "lib": f"{lib}/{len(ps)}"}),
                        file=f,
                    )

        async with access.session(timeout_s=1) as session:
            while True:
                await asyncio.gather(asyncio.sleep(2), *(one(session, n) for n in self.c.names))

    async def run(self, start, duration, bursts):
        self.t0 = start
        (DIR / "t0").write_text(str(start))
        w = asyncio.create_task(self.watch())
        try:
            await getattr(self, MODE)(duration)
        finally:
            w.cancel()

    async def main(self, _):
        L, a, b, c, d = await self.cast(15)  # bug 20: two ahead, leader and one more cut off
        with self.wrong(H, a, b):
            await self.at(20)
            await self.cut([L, c], 36)
            await self.at(40)
        L, a, b, c, d = await self.cast(48)  # the same, frozen, into the first storm
        with self.wrong(H, c, d):
            await self.at(53)
            with self.s.fault("pause", [L, a]):
                self.c.freeze(L)
                self.c.freeze(a)
                await self.at(69)
                self.c.resume(L)
                self.c.resume(a)
            await self.at(76)
        L, a, b, c, d = await self.cast(
            88
        )  # two behind; the leader, one of them, is killed; then two right ones are cut off
        with self.wrong(-H, L, a):
            await self.at(95)
            with self.dead(L):
                await self.at(99)
            await self.at(108)
            await self.cut([b, c], 124)
            await self.at(128)
        L, a, b, c, d = await self.cast(138)  # two ahead are killed; 6 s later a third goes ahead
        with contextlib.ExitStack() as down:
            with self.wrong(H, a, b):
                await self.at(143)
                down.enter_context(self.dead(a, b))
            await self.at(149)
            with self.wrong(H, c):
                await self.at(161)
            await self.at(163)
        L, a, b, c, d = await self.cast(178)  # the leader is ahead, and killed in the second storm
        with self.wrong(H, L, a):
            await self.at(185)
            with self.dead(L, kind="overload and kill"):
                await self.at(195)
            await self.at(202)
        L, a, b, c, d = await self.cast(210)  # two ahead are killed; 6 s later the leader goes ahead
        with contextlib.ExitStack() as down:
            with self.wrong(H, c, d):
                await self.at(215)
                down.enter_context(self.dead(c, d))
            await self.at(221)
            with self.wrong(H, L):
                await self.at(231)
            await self.at(233)
        L, a, b, c, d = await self.cast(
            245
        )  # the three right ones are killed; one returns, so two of three are ahead
        with self.wrong(H, a, b):
            await self.at(249)
            with self.dead(L, c, kind="stay down"):
                with self.s.fault("kill majority", self.s.machines, f"{L} {c} {d}", cut_off=True):
                    self.c.kill(d)
                    await self.at(255)
                self.s.start(d)
                await self.at(275)
            await self.at(280)
        L, a, b, c, d = await self.cast(
            290
        )  # two ahead and two behind, and one of the fast ones is killed in the third storm
        with self.wrong(H, L, a):
            with self.wrong(-H, b, c):
                await self.at(298)
            await self.at(305)
            with self.dead(L, kind="overload and kill"):
                await self.at(315)
        await self.c.ready(60)

    async def late(self, duration):
        """Never over two wrong at once, but two fast clocks' replies come 9 s late, when a third is fast."""
        for t in range(10, int(duration) - 30, 22):
            _L, a, b, c, _d = await self.cast(t)
            with contextlib.ExitStack() as held:
                with self.wrong(H, a, b):
                    await self.at(t + 3)
                    held.enter_context(
                        self.s.network.cut([(x, y) for x in (a, b) for y in self.s.others([x])])
                    )
                    held.enter_context(self.s.fault("mute", [a, b]))
                    await self.at(t + 4)
                await self.at(t + 10)
                with self.wrong(H, c):
                    await self.at(t + 13)
                    held.close()
                    await self.at(t + 16)


if __name__ == "__main__":
    DIR, MODE = Path(sys.argv[1]), sys.argv[5]
    LocalCluster.start, run.Nemesis = start, Script
    run_until_signalled(
        run.run_local(
            run.Plan(DIR, int(sys.argv[2]), float(sys.argv[3]), float(sys.argv[4]), 3.0, True, True),
            [],
            _announce,
        )
    )
