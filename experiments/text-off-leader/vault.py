"""The rival: a batch's text is stored beside the log, and the log holds only its columns and a pointer.

A gateway first makes the text durable on gateways of three zones, and then appends the frame. The leader
never sees the text, and the vaults grow with the machines. Whatever the gate reads stays in the frame.

Left out, and needed for real use: repair of a lost copy, scrubbing, archiving, and collection of text whose
frame never committed.
"""

import asyncio
import contextlib
import enum
import os
import random
import time

import msgspec
import numpy as np
import xxhash
import zstandard

from galewatch.cluster.config import ZONES
from galewatch.errors import Unavailable
from galewatch.evidence.frames.frame import Detail, Frame
from galewatch.gateway import server
from galewatch.gateway.api import events
from galewatch.gateway.intake.intake import Intake
from galewatch.wire.rpc import Link, Method, Server

COPIES = 3
PATIENCE_S = 1.0
SHUN_S = 10.0
POINTER = "vault "
"""Begins a `Detail.integer`, where no sender can put it."""

PUT = Method("vault.put", bytes, int)
GET = Method("vault.get", tuple[int, int], bytes)


class Port(enum.IntEnum):
    VAULT = 4


class Vault:
    def __init__(self, local_machine):
        self._local_machine = local_machine
        self._file = os.open(local_machine.data / "vault", os.O_RDWR | os.O_CREAT)
        self._end = os.fstat(self._file).st_size
        self._links = {m.name: Link(local_machine, m, Port.VAULT) for m in local_machine.cluster.machines}
        self._shunned_until = {}
        zones = [[m for m in local_machine.cluster.machines if m.zone == zone] for zone in range(ZONES)]
        self._zones = [[m.name for m in zone if not m.holds_log] or [zone[0].name] for zone in zones]

    async def serve(self):
        listener = Server(self._local_machine)
        listener.on(PUT, self._put)
        listener.on(GET, lambda span: asyncio.to_thread(os.pread, self._file, *span))
        await listener.serve(Port.VAULT)

    async def _put(self, blob):
        offset, self._end = self._end, self._end + len(blob)

        def write():
            if os.pwrite(self._file, blob, offset) != len(blob):
                raise OSError("the vault's disk is full")
            os.fdatasync(self._file)

        await asyncio.to_thread(write)
        return offset

    async def store(self, details):
        blob, here = zstandard.compress(msgspec.msgpack.encode(details), 1), self._local_machine.machine
        others = [random.choice(names) for zone, names in enumerate(self._zones) if zone != here.zone]
        random.shuffle(others)
        others.sort(key=lambda name: self._shunned_until.get(name, 0) < time.monotonic())

        async def keep():
            return here.name, await self._put(blob)

        async def copy():
            while others:
                name = others.pop()
                try:
                    return name, await self._links[name].call(PUT, blob, PATIENCE_S)
                except Unavailable:
                    self._shunned_until[name] = time.monotonic() + SHUN_S
            raise Unavailable(f"fewer than {COPIES} zones took the text")

        places = await asyncio.gather(keep(), *(copy() for _ in range(COPIES - 1)))
        return POINTER + msgspec.json.encode([len(blob), xxhash.xxh3_64_intdigest(blob), places]).decode()

    async def load(self, pointer):
        size, digest, places = msgspec.json.decode(pointer.removeprefix(POINTER))
        for name, offset in sorted(places, key=lambda place: self._shunned_until.get(place[0], 0)):
            with contextlib.suppress(Unavailable):
                blob = await self._links[name].call(GET, (size, offset), PATIENCE_S)
                if xxhash.xxh3_64_intdigest(blob) == digest:
                    return msgspec.msgpack.decode(zstandard.decompress(blob), type=list[Detail])
            self._shunned_until[name] = time.monotonic() + SHUN_S
        raise Unavailable("no copy of the text can be reached")


def install():
    serve, store_rows, vault = server.serve, Intake.store_rows, None

    async def serve_with_vault(local_machine):
        nonlocal vault
        vault = Vault(local_machine)
        await asyncio.gather(serve(local_machine), vault.serve())

    async def store_text_first(intake, sender, rows, batch, size):
        valueless = set(np.flatnonzero(np.isnan(rows.value)).tolist())  # Deploys are among them.
        kept, moved = [], []
        for detail in rows.details:
            (kept if detail.key or detail.row in valueless else moved).append(detail)
        if moved:
            kept.append(Detail(moved[0].row, integer=await vault.store(moved)))
        return await store_rows(intake, sender, msgspec.structs.replace(rows, details=kept), batch, size)

    async def render_with_text(backend, entry, start, stop):
        if not entry.batches:
            return await render(backend, entry, start, stop)
        frame = Frame(entry)
        for row, pointer in list(frame.details.items()):
            if (pointer.integer or "").startswith(POINTER):
                moved = await vault.load(pointer.integer)
                frame.details.update({row - pointer.row + detail.row: detail for detail in moved})
        catalog = await backend.catalog(frame.catalog_version)
        found = frame.events(catalog, start - entry.first, stop - entry.first)
        lines = [events._EventLine(at, entry.time, "event", one) for at, one in enumerate(found, start)]
        return events._lines.encode_lines(lines)

    render = events._render
    server.serve, Intake.store_rows, events._render = serve_with_vault, store_text_first, render_with_text
