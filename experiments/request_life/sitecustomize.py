"""Stamps each request at each stage of its life. `stages.py` puts this on the path of every process."""

import collections
import functools
import gc
import json
import os
import sys
import threading
import time
from pathlib import Path

stamps, counts = collections.deque(), collections.Counter()


def stamp(stage, batches):
    now = time.time()
    stamps.extend((stage, f"{b.producer}/{b.seq}", now) for b in batches if b.producer)


def before(owner, name):
    def patch(hook):
        original = getattr(owner, name)

        @functools.wraps(original)
        def patched(*arguments, **options):
            hook(*arguments)
            return original(*arguments, **options)

        setattr(owner, name, patched)

    return patch


def trace_sender():
    from galewatch.bench.courier import Courier

    deliver = Courier.deliver

    async def traced(self, seq, body, answers):
        key, began = f"{self._producer}/{seq}", time.time()
        due = sys._getframe(1).f_locals["batch"].scheduled
        await deliver(self, seq, body, answers)
        stamps.extend([("due", key, due), ("rendered", key, began), ("returned", key, answers[-1].returned)])

    Courier.deliver = traced


def trace_gateway():
    from galewatch.gateway.api import events
    from galewatch.gateway.intake.intake import Intake
    from galewatch.log.client import LogClient

    @before(events, "authorize_sender")
    def _(request):
        if "producer" in request.query:
            stamps.append(("handled", f"{request.query['producer']}/{request.query['seq']}", time.time()))

    before(LogClient, "append")(lambda _, kind, payload, batches=(): stamp("packed", batches))
    store_rows = Intake.store_rows

    async def traced(*arguments):
        batch = arguments[-2]
        stamp("parsed", [batch])
        stored = await store_rows(*arguments)
        stamp("answered", [batch])
        return stored

    Intake.store_rows = traced


def trace_log():
    from galewatch.log import messages
    from galewatch.log.raft.member import Member
    from galewatch.log.requests import Requests
    from galewatch.log.server import process as server
    from galewatch.log.storage.disk import Folder

    before(server._Process, "_on_leader")(
        lambda _, call: stamp("at leader", getattr(call.request, "batches", ()))
    )
    before(Member, "append")(lambda _, number, kind, payload, batches: stamp("sequenced", batches))
    before(Member, "append")(lambda _, number, kind, *rest: counts.update([f"write {kind.name}"]))
    before(Member, "barrier")(lambda *_: counts.update(["barrier"]))
    before(Member, "tick")(lambda *_: counts.update(["tick"]))
    before(server._Process, "_on_read")(lambda *_: counts.update(["read"]))
    before(Folder, "sync")(lambda *_: counts.update(["sync"]))

    @before(Member, "receive")
    def _(member, message):
        counts[type(message).__name__] += 1
        if isinstance(message, messages.Append):
            stamp("at follower", [batch for entry in message.entries for batch in entry.batches])

    @before(Member, "job_done")
    def _(member):
        store = member.store
        if not member.leads and store.durable_index >= store.tail.base_index:
            synced = store.tail.between(store.durable_index, store.running.last_index)
            stamp("synced", [batch for entry in synced for batch in entry.batches])

    @before(Requests, "committed")
    def _(_, entries):
        stamp("committed", [batch for entry in entries for batch in entry.batches])


def trace_checkpoints():
    from galewatch import checkpoints

    before(checkpoints, "save")(lambda path, *_: stamps.append(("saved", path.parent.name, time.time())))


def keep_writing(role):
    before_ns = 0
    with open(f"{os.environ['TRACE_TO']}/{role}-{os.getpid()}", "w") as file:
        while True:
            time.sleep(0.25)
            taken, now = [stamps.popleft() for _ in range(len(stamps))], time.time()
            waited_ns = int(Path("/proc/self/schedstat").read_text().split()[1])
            counts[f"{role[-8:]} wait ms"], before_ns = (waited_ns - before_ns) / 1e6, waited_ns
            print(json.dumps([now, taken, dict(counts)]), file=file, flush=True)
            counts.clear()


def note_collection(phase, info):
    stamps.append((f"gc {phase}", str(os.getpid()), time.time()))


def try_rivals(rivals):
    """Options that are not in the product. Name them in the environment: RIVALS="nice inline"."""
    bulk = {"gate", "replicas", "executor"} & set(sys.orig_argv)
    if {"unhinted", "nice", "idle"} & set(rivals):
        from galewatch.node import scheduling

        scheduling.hint = lambda role: None
    if bulk and "nice" in rivals:
        os.nice(10)
    if bulk and "idle" in rivals:
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    if bulk and "unsaved" in rivals:
        from galewatch import checkpoints

        checkpoints.save = lambda *_: True
    if "log" in sys.orig_argv:
        from galewatch.log.server import process as server
        from galewatch.log.storage import disk

        if "fdatasync" in rivals:
            disk.Folder.sync = lambda self, name: os.fdatasync(self._open(name))
        if "inline" in rivals:
            server._Process._start = lambda self, job: self._job_ended(job, job.run(), None)


if "galewatch.node" in sys.orig_argv and "RIVALS" in os.environ:
    try_rivals(os.environ["RIVALS"].split())
TRACES = {"galewatch.bench.sender": trace_sender, "gateway": trace_gateway, "log": trace_log}
for word, trace in (TRACES | dict.fromkeys(["gate", "replicas"], trace_checkpoints)).items():
    if word in sys.orig_argv and "TRACE_TO" in os.environ:
        trace()
        gc.callbacks += [note_collection] if word in TRACES else []
        threading.Thread(target=keep_writing, args=[word], daemon=True).start()
