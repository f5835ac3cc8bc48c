"""Stamps each request at each stage of its life. `trace.py` puts this on the path of every process."""

import collections
import functools
import gc
import json
import os
import sys
import threading
import time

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
    from galewatch.gateway import events
    from galewatch.gateway.intake import Intake
    from galewatch.log.client import LogClient

    @before(events, "authorize")
    def _(request, role):
        if "producer" in request.query:
            stamps.append(("handled", f"{request.query['producer']}/{request.query['seq']}", time.time()))

    before(LogClient, "append")(lambda _, kind, payload, batches=(): stamp("packed", batches))
    store_rows = Intake.store_rows

    async def traced(self, rows, batch, size=0):
        stamp("parsed", [batch])
        stored = await store_rows(self, rows, batch, size)
        stamp("answered", [batch])
        return stored

    Intake.store_rows = traced


def trace_log():
    from galewatch.log import messages, server
    from galewatch.log.disk import Folder
    from galewatch.log.member import Member
    from galewatch.log.requests import Requests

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


def keep_writing(role):
    with open(f"{os.environ['TRACE_TO']}/{role}-{os.getpid()}", "w") as file:
        while True:
            time.sleep(0.25)
            taken, now = [stamps.popleft() for _ in range(len(stamps))], time.time()
            print(json.dumps([now, taken, dict(counts)]), file=file, flush=True)
            counts.clear()


def note_collection(phase, info):
    stamps.append((f"gc {phase}", str(os.getpid()), time.time()))


for word, trace in ("galewatch.bench.sender", trace_sender), ("gateway", trace_gateway), ("log", trace_log):
    if word in sys.orig_argv and "TRACE_TO" in os.environ:
        trace()
        gc.callbacks.append(note_collection)
        threading.Thread(target=keep_writing, args=[word], daemon=True).start()
