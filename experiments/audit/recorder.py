"""Clients, an actuator and a pager that write down all they see, by one clock."""

import asyncio
import base64
import hashlib
import itertools
import json
import os
import random
import ssl
import time
from pathlib import Path

import aiohttp
from aiohttp import web

HOSTS = 10_000


def inventory():
    hosts = [{"id": f"h{n}", "rack": f"r{n % 50}"} for n in range(HOSTS)]
    services = [
        {"id": f"s{n}", "group": f"g{n % 20}", "tenant": "t", "version": "v1"}
        | {"hosts": [f"h{h}" for h in range(n * 50, n * 50 + 50)]}
        for n in range(HOSTS // 50)
    ]
    return {"hosts": hosts, "tenants": [{"id": "t"}], "services": services}


def digest(value):
    """Numbers come back equal, and need not be spelt alike."""
    value = json.loads(json.dumps(value), parse_int=float)
    return hashlib.sha256(json.dumps(value, sort_keys=True).encode()).hexdigest()[:16]


class Recorder:
    def __init__(self, client, record):
        self.client, self.rows, self.head = Path(client), [], 1
        self.action_s, self.revoked = 2.0, set()
        self._file = Path(record).open("w", buffering=1)  # noqa: SIM115
        self._attempts, self._fences, self._trust, self._tasks = {}, {}, {}, []
        self._closing, self._producers = False, []
        self._session = aiohttp.ClientSession()

    def note(self, type_, **row):
        row = {"type": type_, "at": time.time()} | row
        self.rows.append(row)
        self._file.write(json.dumps(row) + "\n")

    def machines(self):
        return list(json.loads(self.client.read_text())["urls"])

    async def call(self, path, body=None, machine=None, timeout=4):
        """Returns the status, which is 0 for no answer, and the body."""
        access = json.loads(self.client.read_text())
        url = access["urls"].get(machine) or random.choice(list(access["urls"].values()))
        pem = access["ca"] and (self.client.parent / access["ca"]).read_text()
        if pem not in self._trust:
            self._trust[pem] = ssl.create_default_context(cadata=pem)
        try:
            async with self._session.request(
                "GET" if body is None else "POST",
                url + path,
                data=body,
                ssl=self._trust[pem],
                headers={"Authorization": "Bearer " + access["token"], "Accept-Encoding": "identity"},
                timeout=aiohttp.ClientTimeout(timeout),
            ) as answer:
                status, text = answer.status, await answer.read()
        except (aiohttp.ClientError, OSError):
            return 0, b""
        if status not in (200, 503):
            self.note("refusal", path=path, status=status, text=text[:300].decode())
        return status, text

    async def insist(self, path):
        for _ in range(600):
            status, text = await self.call(path, timeout=60)
            if status == 200:
                return text
            await asyncio.sleep(0.1)
        raise TimeoutError(f"{path}: {status} {text[:300]}")

    # Clients

    def start(self, incidents=True):
        jobs = [self.produce(self._marks(20), 0.05) for _ in range(3)]
        jobs += [self.produce(self._incidents(), 0.25)] if incidents else []
        self._producers = [asyncio.create_task(job) for job in jobs]
        self._tasks = [asyncio.create_task(self._read(n)) for n in range(5)]

    async def pad(self, megabytes):
        """Lengthens the log with text that does not compress."""
        await self.produce(itertools.islice(self._marks(100, 10_000), megabytes), 0)

    def _marks(self, count, size=9):
        while True:
            texts = [base64.b64encode(os.urandom(size)).decode() for _ in range(count)]
            yield [{"ts": round(time.time(), 3), "signal": "audit", "text": text} for text in texts]

    def _incidents(self):
        """Two hosts fail each second. One in three heals after 25 s."""
        began = []
        for tick, mark in enumerate(self._marks(1)):
            now = time.time()
            if tick % 2 and not self._closing:
                self.note("incident", target=f"h{len(began)}", heals=len(began) % 3 == 0)
                began.append(now)
            yield mark + [
                {"ts": round(now, 3), "host": f"h{n}", "signal": "hw_errors"}
                | {"value": 0 if n % 3 == 0 and now > since + 25 else 50}
                for n, since in enumerate(began)
            ]

    async def produce(self, batches, pause_s):
        name, seq = os.urandom(4).hex(), 1
        for events in batches:
            body, sent, status = "\n".join(map(json.dumps, events)), time.time(), 0
            tries = []
            while status != 200:
                machine, asked = random.choice(self.machines()), time.time()
                status, text = await self.call(f"/v1/events?producer={name}&seq={seq}", body, machine)
                tries.append((machine, asked, time.time(), status))
                if status == 409:  # After a restore, as the manual says.
                    self.note("renamed", producer=name)
                    name, seq = os.urandom(4).hex(), 1
                await asyncio.sleep(0.02 if status != 200 else 0)
            answer = json.loads(text)
            marks = [digest(e) for e in events if e["signal"] == "audit"]
            answer |= {"body": body if len(body) < 5000 else None, "tries": tries}
            self.note("batch", sent=sent, producer=name, seq=seq, size=len(events), marks=marks, **answer)
            self.head, seq = answer["first"], seq + 1
            await asyncio.sleep(pause_s)
            if self._closing is None:
                return

    async def _read(self, index):
        after = 0
        while True:
            await asyncio.sleep(0.2)
            machine, sent = self.machines()[index], time.time()
            status, text = await self.call("/v1/head", machine=machine)
            if status == 200:
                self.note("head", sent=sent, machine=machine, head=max(json.loads(text).values()))
            start, sent = random.choice([self.head, random.randint(1, self.head)]), time.time()
            status, text = await self.call(f"/v1/log?from={start}&limit=5", machine=machine)
            if status == 200:
                lines = {e["position"]: digest(e) for e in map(json.loads, text.splitlines())}
                self.note("log", sent=sent, machine=machine, start=start, lines=list(lines.items()))
            start, sent = random.choice([after, after, random.randint(0, after)]), time.time()
            status, text = await self.call(f"/v1/decisions?after={start}&limit=100", machine=machine)
            if status == 200:
                seen = [(d["number"], d["position"], digest(d)) for d in map(json.loads, text.splitlines())]
                self.note("decisions", sent=sent, machine=machine, after=start, seen=seen)
                after = start + len(seen) if start == after and seen else after - (start == after > 0)

    async def quiesce(self, wait_s):
        """Gives the last incidents their time, and stops the clients."""
        self._closing = True
        await asyncio.sleep(wait_s)
        self._closing = None
        await asyncio.wait_for(asyncio.gather(*self._producers), 60)
        for task in self._tasks:
            assert task.cancel(), task.exception()

    async def read_back(self):
        """Reads every decision and the whole log."""
        self.note("end")
        after = 0
        while page := (await self.insist(f"/v1/decisions?after={after}")).splitlines():
            after += len(page)
            for decision in map(json.loads, page):
                self.note("final decision", decision=decision, digest=digest(decision))
        self._wanted = {p for row in self.rows if row["type"] == "log" for p, _ in row["lines"]}
        self._wanted |= {r["decision"]["prefix"] + 1 for r in self.rows if r["type"] == "final decision"}
        head = max(json.loads(await self.insist("/v1/head")).values())
        starts = iter(range(1, head + 1, 50_000))
        await asyncio.gather(*(self._scan(starts, head) for _ in range(5)))

    async def _scan(self, starts, head):
        for start in starts:
            at, stop = start, min(start + 50_000, head + 1)
            while at < stop:
                lines = (await self.insist(f"/v1/log?from={at}&limit={stop - at}")).splitlines()
                assert json.loads(lines[-1])["position"] == at + len(lines) - 1, f"a gap after {at}"
                wanted = [json.loads(lines[p - at]) for p in self._wanted if at <= p < at + len(lines)]
                marks = [json.loads(line) for line in lines if b'"audit"' in line]
                self.note(
                    "final log",
                    lines=[(e["position"], digest(e), e["time"]) for e in wanted],
                    marks=[(e["position"], digest(e["event"])) for e in marks if e["type"] == "event"],
                )
                for entry in (json.loads(line) for line in lines if b'"remove"' in line):
                    for ids in ((entry.get("patch") or {}).get("remove") or {}).values():
                        for target in ids:
                            self.note("removed", target=target, time=entry["time"])
                at += len(lines)

    async def close(self):
        for task in [*self._tasks, *self._producers]:
            task.cancel()
        await self._session.close()

    # The target. Each first part of a path is an actuator of its own.

    async def serve(self, port):
        app = web.Application()
        app.router.add_post("/page", self._page)
        app.router.add_post("/{name}/execute", self._execute)
        app.router.add_post("/{name}/settle", self._settle)
        runner = web.AppRunner(app, shutdown_timeout=0.1)
        await runner.setup()
        await web.TCPSite(runner, "127.0.0.1", port).start()
        return runner

    async def _page(self, request):
        self.note("page", **await request.json())
        return web.Response()

    async def _execute(self, request):
        order, name = await request.json(), request.match_info["name"]
        key, fenced = (name, order["id"], order["attempt"]), (name, order["target"])
        if request.query.get("key") in self.revoked:
            status = 401
        elif self._attempts.get(key) == "void" or order["fence"] < self._fences.get(fenced, 0):
            status = 409
        else:
            status = random.choice([200, 202])
            self._attempts[key], self._fences[fenced] = time.time() + self.action_s, order["fence"]
        self.note("execute", actuator=name, status=status, **order)
        await asyncio.sleep(self.action_s if status == 200 else 0)
        return web.Response(status=status)

    async def _settle(self, request):
        asked, name = await request.json(), request.match_info["name"]
        if request.query.get("key") in self.revoked:
            return web.Response(status=401)
        ends = self._attempts.setdefault((name, asked["id"], asked["attempt"]), "void")
        state = "void" if ends == "void" else "done" if ends < time.time() else "running"
        self.note("settle", actuator=name, state=state, **asked)
        return web.json_response({"state": state})
