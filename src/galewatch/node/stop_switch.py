"""A stop switch that needs no token, no valid certificate, and no process but the supervisor.

A stop first halts this machine's executor. It is then sent to the log, again and again under one key, until
the log has it. Only then may the executor run again: from there on the log's stop binds it.
Neither waits for the disk, where a note keeps the halt across a restart.
"""

import asyncio
import contextlib
import hmac
import logging
import os
import secrets
from pathlib import Path
from typing import NoReturn

import msgspec

from galewatch.cluster import local_stop
from galewatch.cluster.config import LocalMachine
from galewatch.cluster.folder import sync, write_file
from galewatch.errors import Unavailable
from galewatch.log.client import LogClient
from galewatch.log.entries import Kind
from galewatch.log.ledger.generation import pack_record
from galewatch.trouble import Trouble

log = logging.getLogger(__name__)

RETRY_S = 0.2
LOGGED_WITHIN_S, SAVED_WITHIN_S = 4.0, 2.0
KEEP_OPEN_EVERY_S = 10.0
NOTE_BYTES = 8192
"""Room for a stop with the longest reason."""


class _Stop(msgspec.Struct, frozen=True, tag="stop"):
    """The gate reads it as its `Stop`. Importing that would load all the gate's libraries at every start."""

    stopped: bool
    author: str
    reason: str
    key: str


class HaltNote:
    """Holds a stop while it is not logged, so that a restart does not lift the halt.

    A full disk is a likely reason for the log to be down, so a spare file keeps the room for the note.
    Writing over it and renaming it take no more.
    """

    def __init__(self, path: Path) -> None:
        self._path, self._spare = path, path.with_name(f"{path.name}.spare")

    def read(self) -> bytes:
        return self._path.read_bytes() if self._path.exists() else b""

    def keep(self, record: bytes) -> None:
        """With no record, it keeps only the room for one."""
        if record != self.read():
            if record:
                self._write(record)
            else:
                self._erase()
        if not record:
            self._reserve()

    def _reserve(self) -> None:
        if not self._spare.exists():
            self._spare.parent.mkdir(exist_ok=True)
            write_file(self._spare, bytes(NOTE_BYTES))

    def _write(self, record: bytes) -> None:
        self._reserve()
        with self._spare.open("r+b") as spare:
            spare.write(record)
            spare.truncate()
            spare.flush()
            os.fsync(spare.fileno())
        self._spare.replace(self._path)
        sync(self._path.parent)

    def _erase(self) -> None:
        self._path.replace(self._spare)
        sync(self._path.parent)
        with self._spare.open("r+b") as spare:
            spare.write(bytes(NOTE_BYTES))


class StopSwitch:
    def __init__(self, local_machine: LocalMachine) -> None:
        self._local_machine = local_machine
        self._log = LogClient(local_machine)
        self._note = HaltNote(local_machine.witness.with_name(f"{local_machine.machine.name}.halted"))
        self._unsaved = ""
        """Why the note is not as it should be."""
        self._changed, self._tried = asyncio.Event(), asyncio.Event()
        """The record has changed since the last try to save it; the present one has had a try."""
        self._record, self._obstacle = b"", "the log has not answered"
        self.halted, self.clear = asyncio.Event(), asyncio.Event()
        """Exactly one of the two is set."""
        self._hold(self._note.read())

    @property
    def trouble(self) -> Trouble | None:
        if self.clear.is_set():
            return None
        return Trouble(
            "halted",
            f"{self._local_machine.machine.name} was told to stop the agent, and takes no "
            "action. The log has not "
            "taken that stop yet, so the other machines may still act.",
        )

    async def serve(self) -> None:
        address = local_stop.address(self._local_machine.cluster, self._local_machine.machine)
        listener = await asyncio.start_unix_server(self._converse, address, limit=local_stop.LINE_BYTES_MAX)
        with contextlib.closing(listener), contextlib.closing(self._log):
            await asyncio.gather(self._keep_saving(), self._keep_logging(), self._keep_connections_open())

    async def _converse(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        challenge = secrets.token_hex(16).encode() + b"\n"
        with contextlib.closing(writer), contextlib.suppress(OSError):
            writer.write(challenge)
            try:
                line = await asyncio.wait_for(reader.readline(), local_stop.PATIENCE_S)
                request = msgspec.json.decode(line, type=local_stop.StopRequest)
            except (ValueError, msgspec.DecodeError) as error:
                answer = local_stop.StopReply("refused", f"that is no request to stop: {error}")
            else:
                wanted = local_stop.proof(self._local_machine.cluster, challenge)
                if hmac.compare_digest(request.proof.encode(), wanted.encode()):
                    answer = await self._stop(request.reason)
                else:
                    answer = local_stop.StopReply(
                        "refused", "that folder has another secret than this machine"
                    )
            writer.write(msgspec.json.encode(answer) + b"\n")

    async def _stop(self, reason: str) -> local_stop.StopReply:
        """Each has a new key, since an earlier one may have been logged unheard, and lifted."""
        author = f"the owner of {self._local_machine.machine.name}"
        self._hold(pack_record(_Stop(True, author, reason, key=secrets.token_hex(16))))
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self.clear.wait(), LOGGED_WITHIN_S)
            return local_stop.StopReply("stopped")
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._tried.wait(), SAVED_WITHIN_S)
        if self._unsaved:
            log.error("a restart of this machine would lift its halt: %s", self._unsaved)
        return local_stop.StopReply("halted", self._obstacle, self._unsaved)

    def _hold(self, record: bytes) -> None:
        self._record, self._unsaved = record, "the disk has not answered" if record else ""
        (self.clear if record else self.halted).clear()
        (self.halted if record else self.clear).set()
        self._tried.clear()
        self._changed.set()

    async def _keep_logging(self) -> NoReturn:
        while True:
            await self.halted.wait()
            try:
                await self._log.append(Kind.STOP, record := self._record, resend=True)
            except Unavailable as error:
                self._obstacle = str(error)
                await asyncio.sleep(RETRY_S)
                continue
            log.warning("all actions were stopped from this machine")
            if record == self._record:
                self._hold(b"")

    async def _keep_saving(self) -> NoReturn:
        """If a note outlasts its stop, its key keeps it from taking effect twice."""
        while True:
            await self._changed.wait()
            self._changed.clear()
            try:
                failure = ""
                await asyncio.to_thread(self._note.keep, self._record)
            except OSError as error:
                failure = str(error)
            if not self._changed.is_set():
                self._unsaved = failure
                self._tried.set()
            if failure:
                self._changed.set()
                await asyncio.sleep(RETRY_S)

    async def _keep_connections_open(self) -> NoReturn:
        """Once certificates have expired no connection can be made, but the agent goes on over old ones."""
        while True:
            connected = await self._log.connect()
            await asyncio.sleep(KEEP_OPEN_EVERY_S if connected else 1.0)
