"""The mock target in a process of its own, so that a storm's calls do not delay the timing of decisions."""

import asyncio
import contextlib
import sys
from asyncio.subprocess import PIPE
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from typing import Literal, NamedTuple, NoReturn

import aiohttp
import msgspec
import uvloop

from galewatch.errors import InvalidInput
from galewatch_lab.fleet.target import MockTarget, RollbackBegun

ASK_EVERY_S = 0.2
"""Well within the second that a rollback takes to reach the fleet."""


class TargetMode(msgspec.Struct, frozen=True):
    host: str = "127.0.0.1"
    port: int = 0
    settles: bool = True
    accepts_early: bool = False

    @property
    def kind(self) -> Literal["settles", "cannot_settle"]:
        return "settles" if self.settles else "cannot_settle"


class Served(NamedTuple):
    url: str
    pid: int


@contextlib.asynccontextmanager
async def target_process(record: Path, mode: TargetMode) -> AsyncIterator[Served]:
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-m", __name__, record, msgspec.json.encode(mode)),
        stdin=PIPE,
        stdout=PIPE,
        start_new_session=True,
    )
    assert process.stdin is not None and process.stdout is not None
    try:
        if not (said := (await process.stdout.readline()).decode().strip()).startswith("http://"):
            raise InvalidInput(said or "the mock target did not start")
        yield Served(said, process.pid)
    finally:
        process.stdin.close()
        await process.wait()


async def follow_rollbacks(url: str, roll_back: Callable[[str, str, float], None]) -> NoReturn:
    """Every load machine learns of rollbacks so, since each sends a part of the fleet that they change."""
    known = 0
    async with aiohttp.ClientSession(
        timeout=aiohttp.ClientTimeout(total=5), raise_for_status=True
    ) as session:
        while True:
            await asyncio.sleep(ASK_EVERY_S)
            with contextlib.suppress(aiohttp.ClientError, TimeoutError):
                async with session.get(f"{url}/rollbacks", params={"after": known}) as response:
                    begun = msgspec.json.decode(await response.read(), type=list[RollbackBegun])
                known += len(begun)
                for rollback in begun:
                    roll_back(*rollback)


async def _serve(record: Path, mode: TargetMode) -> None:
    """Prints its URL, or else why it has none, and serves until its input ends."""
    try:
        async with MockTarget(record, **msgspec.structs.asdict(mode)) as target:
            print(target.url, flush=True)
            await asyncio.to_thread(sys.stdin.read)
    except InvalidInput as error:
        print(error)


if __name__ == "__main__":
    uvloop.run(_serve(Path(sys.argv[1]), msgspec.json.decode(sys.argv[2], type=TargetMode)))
