"""Runs the frozen release on a log that it wrote, and answers what it asks. See
`galewatch_compat.release_0_5_0.pipe`.

It deletes nothing, and writes only chunks of the decision history, which 0.5.0 can read. So it can be cut
short or run again at any time.
"""

import asyncio
import contextlib
import logging
import sys
from asyncio.subprocess import PIPE
from collections.abc import Awaitable, Callable
from typing import Any

import msgspec

from galewatch.cluster.config import LocalMachine
from galewatch.errors import InvalidInput, Unavailable
from galewatch.gate.history.files import Files
from galewatch.gate.history.repair import Repair
from galewatch.log.client import LogClient
from galewatch.log.entries import Entry
from galewatch.log.ledger.attestations import Attested
from galewatch_compat.from_0_4 import old_settings
from galewatch_compat.from_0_4.reconcile import Settings, reconcile
from galewatch_compat.old_folder import EARLIER_RULES

log = logging.getLogger(__name__)

READ_WAIT_S = 1.0
_LENGTH_BYTES = 8


async def began_under(log_client: LogClient, attested: Attested) -> bool:
    """Whether 0.4.0 began this log, and it has not been converted. That release's ticks had no payload."""
    return not attested.confirmed and not (await log_client.entries_at(1, 1))[0].payload


async def convert(
    local_machine: LocalMachine, log_client: LogClient, files: Files, repair: Repair, attested: Attested
) -> bytes:
    """The content of a snapshot in 0.5.0's layout. The chunks that it adds are written into `files`.

    For a log of 0.5.0 it stands at `attested.confirmed`, and for one of 0.4.0 at that release's last entry.
    It raises `Unavailable` if a later try may succeed, and `InvalidInput` if none will on this member.
    """
    converter = _Converter(log_client, files)
    if await began_under(log_client, attested):
        return await _from_0_4_0(local_machine, converter)
    return await _from_0_5_0(converter, repair, attested)


async def _from_0_4_0(local_machine: LocalMachine, converter: "_Converter") -> bytes:
    asking = asyncio.create_task(
        old_settings.ask_everyone(local_machine)
    )  # Late machines answer during the fold.

    async def settings() -> Settings:
        return reconcile(local_machine, await asking)

    try:
        return await converter.run(["0.4.0", str(local_machine.data)], settings)
    finally:
        asking.cancel()


async def _from_0_5_0(converter: "_Converter", repair: Repair, attested: Attested) -> bytes:
    """A gate of 0.5.0 that loads a seal may not arrive at the marks of those that ran on. So this tries each
    seal, newest first, and then the first entry, unless the log began under other rules."""
    starts: list[str | None] = [seal.snapshot for seal in reversed(attested.seals)]
    starts += [] if any(seal.hands_over for seal in attested.seals) else [None]
    errors: list[Exception] = []
    for name in starts:

        async def start(name: str | None = name) -> object:
            content = await repair.content(name) if name else None
            return content, attested.confirmed, attested.digest, attested.set_aside

        try:
            return await converter.run(["0.5.0"], start)
        except (Unavailable, InvalidInput) as error:
            log.warning("0.5.0's state cannot be rebuilt from %s: %s", name or "the first entry", error)
            errors.append(error)
    raise next((error for error in errors if isinstance(error, Unavailable)), errors[0])


class _Converter:
    def __init__(self, log_client: LogClient, files: Files) -> None:
        self._log, self._files = log_client, files

    async def run(self, arguments: list[str], given: Callable[[], Awaitable[object]]) -> bytes:
        """One run of the process. `given` answers its one request that depends on the release."""
        command = sys.executable, "-P", "-m", "galewatch_compat.release_0_5_0", *arguments
        try:
            process = await asyncio.create_subprocess_exec(*command, stdin=PIPE, stdout=PIPE)
        except OSError as error:
            raise Unavailable(f"the converter cannot start: {error}") from None
        assert process.stdin and process.stdout
        try:
            while True:
                length = int.from_bytes(await process.stdout.readexactly(_LENGTH_BYTES))
                match msgspec.msgpack.decode(await process.stdout.readexactly(length)):
                    case "file", "snapshot", _, bytes(content), _:
                        return content
                    case ["start" | "settings"]:
                        reply = msgspec.msgpack.encode(await given())
                    case request:
                        reply = msgspec.msgpack.encode(await self._answer(request))
                process.stdin.writelines([len(reply).to_bytes(_LENGTH_BYTES), reply])
                await process.stdin.drain()
        except (asyncio.IncompleteReadError, ConnectionError):
            raise Unavailable(f"the converter ended with status {await process.wait()}") from None
        except OSError as error:
            raise Unavailable(f"the converted data cannot be written: {error}") from None
        finally:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.communicate()

    async def _answer(self, request: list[Any]) -> object:
        match request:
            case ["head"]:
                return await self._log.barrier()
            case "entries", index:
                return await self._entries(index)
            case "entries_at", position, count:
                return await self._log.entries_at(position, count)
            case "file", kind, number, content, status:
                return await asyncio.to_thread(self._files.create, kind, number, [content], status)
            case "log", status, message:
                log.log(status, "the converter says: %s", message)
                return None
            case "failed", "EarlierRules", _:
                raise InvalidInput(
                    "the log began under rules before 0.4.0's last, so only a member with a sound checkpoint "
                    f"can convert it. If none does: {EARLIER_RULES}"
                )
            case "failed", "MemoryError" | "OSError" as error, cause:
                raise Unavailable(f"the converter failed: {error} {cause}")
            case "failed", error, cause:
                raise InvalidInput(f"the released rules cannot fold this log: {error}: {cause}")
        raise AssertionError(f"the converter asked for {request[0]!r}")

    async def _entries(self, index: int) -> list[Entry]:
        while not (entries := await self._log.entries(index, READ_WAIT_S)):
            pass
        return entries
