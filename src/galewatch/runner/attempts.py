"""What the runner does with an attempt.

A command starts only after the sync of its attempt's first record, and only in the call that made that
record. So it starts at most once, wherever the runner is killed. Nothing is started from a stored record.

An aborted command has ended only once all of its processes have. Otherwise its undo could run beside them.
"""

import asyncio
import contextlib
import logging
import signal
from collections.abc import Coroutine
from dataclasses import dataclass
from functools import partial
from http import HTTPStatus
from typing import NamedTuple
from urllib.parse import quote

from galewatch.errors import InvalidInput, Unavailable
from galewatch.runner.commands import Command, ExecuteRequest
from galewatch.runner.process import Process, birth_of, survivor_of
from galewatch.runner.sessions import KILL_AFTER_S, Sessions
from galewatch.runner.store import AttemptStore, Key, Record

log = logging.getLogger(__name__)

COMMANDS_MAX = 1024
"""As many as one executor has calls in flight. Further attempts get 429, and Galewatch tries again."""
DRAIN_S = 15.0
"""With an abort's 10 s, this is within the 30 s that Kubernetes allows a process to stop in."""
WRITE_AGAIN_S = 1.0


class AttemptReply(NamedTuple):
    status: HTTPStatus
    text: str
    is_fenced: bool = False


_NEW = AttemptReply(HTTPStatus.ACCEPTED, "started")
_REPEATED = AttemptReply(HTTPStatus.ACCEPTED, "this attempt has been started before")
_LOW_FENCE = "its fence is below the target's highest"
"""Begins the stored note of an attempt that is void for that reason."""


def is_fenced_off(record: Record) -> bool:
    return record.state == "void" and record.note.startswith(_LOW_FENCE)


def _mark_of(key: Key) -> str:
    return f"{quote(key.id)}/{key.attempt}"  # An id may hold what an environment cannot.


@dataclass
class _Run:
    process: Process | None = None
    is_aborted: bool = False
    """An abort came before the command exited."""
    unwritten: Record | None = None
    """Its end, while the disk will not take that."""


class Attempts:
    def __init__(self, store: AttemptStore, commands: dict[str, Command]) -> None:
        self.commands = commands
        self._store = store
        self._runs: dict[Key, _Run] = {}
        self._admitting = 0
        self._tasks: set[asyncio.Task[None]] = set()
        self._sessions = Sessions()
        self._is_stopping = False

    async def execute(self, request: ExecuteRequest, body: bytes, seems_older: bool = False) -> AttemptReply:
        """`seems_older` if, by the caller's clock and ours, it was sent before the record began."""
        key, argv, objection = Key(request.id, request.attempt), [], None
        try:
            if request.kind not in self.commands:
                raise InvalidInput(f"the runner's file has no command for {request.kind}")
            argv = self.commands[request.kind].arguments(request)
        except InvalidInput as error:
            objection = AttemptReply(HTTPStatus.UNPROCESSABLE_ENTITY, str(error))
        is_busy = self._is_stopping or len(self._runs) + self._admitting >= COMMANDS_MAX
        self._admitting += 1
        try:
            answer = await self._store.durably(
                partial(self._admit, key, request, objection, is_busy, seems_older)
            )
        finally:
            self._admitting -= 1
        if answer is _NEW:
            # The store answers in order, so whoever reads the new record finds this run too.
            self._runs[key] = run = _Run()
            started = asyncio.Event()
            self._in_background(self._run(key, run, argv, body, started))
            await started.wait()
        log.info(
            "%s on %s, attempt %d of %s: %s", request.kind, request.target, key.attempt, key.id, answer.text
        )
        return answer

    def _admit(
        self,
        key: Key,
        request: ExecuteRequest,
        objection: AttemptReply | None,
        is_busy: bool,
        seems_older: bool,
    ) -> AttemptReply:
        record, highest = self._store.find(key), self._store.fence(request.target)
        # A 422 says that it never ran, so one that has run does not get it, even if the file has changed.
        if objection and (record is None or record.state == "void"):
            return objection
        if record and record.state == "void":
            return AttemptReply(
                HTTPStatus.CONFLICT, record.note or "this attempt is void", is_fenced_off(record)
            )
        if request.fence < highest:
            cause = f"{_LOW_FENCE}, {highest}"
            if record is None:  # Its caller may die before it reads this, so whoever settles it is told too.
                self._store.update(key, self._store.add(key, "void")._replace(note=cause))
            return AttemptReply(HTTPStatus.CONFLICT, cause, is_fenced=True)
        if record:
            return _REPEATED
        # An attempt follows the end of the one before, so with that one on record only a clock is wrong.
        if seems_older and not self._store.find(Key(key.id, key.attempt - 1)):
            cause = "the call is older than the runner's record, so it may have run before"
            return AttemptReply(HTTPStatus.SERVICE_UNAVAILABLE, cause)
        if is_busy:
            return AttemptReply(
                HTTPStatus.TOO_MANY_REQUESTS, "the runner is stopping, or runs all that it may"
            )
        self._store.add(key, "running")
        self._store.raise_fence(request.target, request.fence)
        return _NEW

    async def settle(self, key: Key, *, abort: bool) -> Record:
        if abort:
            self._abort(key)  # At once, since a stop must work while the disk does not.
        if (run := self._runs.get(key)) and run.unwritten:
            return run.unwritten
        record = await self._store.durably(lambda: self._store.find(key) or self._store.add(key, "void"))
        if abort:
            self._abort(key)  # It may have been admitted meanwhile.
        if record.state != "unknown" or not record.pid:
            return record
        if survivor := await asyncio.to_thread(survivor_of, record.pid, record.born, _mark_of(key)):
            if abort:
                self._sessions.end(record.pid)
            return record._replace(note=f"{record.note}. It is still running, as process {survivor}")
        return record

    async def stop(self) -> None:
        """Takes no new attempt, gives the commands some time to end, and aborts the rest."""
        self._is_stopping = True
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(DRAIN_S):
                while self._runs or self._admitting:
                    await asyncio.sleep(0.05)
        for key in self._runs:
            self._abort(key)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._sessions.all_ended(), KILL_AFTER_S + 1)
        if self._tasks:  # A command that cannot be killed, or an end that cannot be written, is left unknown.
            await asyncio.wait(self._tasks, timeout=2 * WRITE_AGAIN_S)

    def _abort(self, key: Key) -> None:
        if (run := self._runs.get(key)) and not (run.process and run.process.has_exited):
            run.is_aborted = True
            if run.process:
                self._sessions.end(run.process.pid)

    async def _run(self, key: Key, run: _Run, argv: list[str], body: bytes, started: asyncio.Event) -> None:
        try:
            process = await Process.start(argv, body + b"\n", _mark_of(key))
        except OSError as error:
            process, end = None, Record("failed", f"{argv[0]} could not be started: {error.strerror}")
        finally:
            started.set()
        if process:
            end = await self._watch(key, run, process)
        log.info("attempt %d of %s: %s", key.attempt, key.id, end.state, extra={"note": end.note})
        while True:
            try:
                await self._store.durably(partial(self._store.update, key, end))
                break
            except Unavailable as error:
                if not run.unwritten:
                    log.error("%s", error)
                run.unwritten = end
                await asyncio.sleep(WRITE_AGAIN_S)
        del self._runs[key]

    async def _watch(self, key: Key, run: _Run, process: Process) -> Record:
        run.process = process
        if run.is_aborted:
            self._sessions.end(process.pid)
        # With this, the next runner can abort a command that has outlived this one.
        alive = Record("running", "", process.pid, birth_of(process.pid))
        with contextlib.suppress(Unavailable):
            await self._store.durably(partial(self._store.update, key, alive))
        status, output = await process.end()
        await self._sessions.ended(process.pid)
        if status == 0 and not run.is_aborted:  # Many scripts exit with 0 on SIGTERM, half way through.
            return Record("done", output)
        how = f"exit status {status}" if status >= 0 else f"signal {-status} ({signal.strsignal(-status)})"
        return Record("failed", "aborted, " * run.is_aborted + how + (output and f": {output}"))

    def _in_background(self, work: Coroutine[None, None, None]) -> None:
        self._tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(self._tasks.discard)
