"""What a machine's supervisor does about 0.4.0's data. It imports little, since it runs at every start."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

import msgspec

from galewatch.cluster.config import ReasonerSettings, Site
from galewatch.errors import InvalidInput, Unavailable
from galewatch.log.client import LogClient
from galewatch.migrate import checkpoint
from galewatch.wire.rpc import Method, Server

POLL_S = 0.2
RETRY_S = 2.0
EARLIER_RULES = (
    "Start the cluster on 0.4.0, run `galewatch policy apply` with the policy that it has, "
    "let it run for two minutes, and then upgrade."
)
_OLD_FILES = "gate/checkpoint*", "gate/*.sqlite*", "replicas/checkpoint*"


class Written(msgspec.Struct, frozen=True):
    """The settings that each machine of 0.4.0 took from its own `cluster.json`."""

    actuator: str | None
    pager: str | None
    reasoner: ReasonerSettings
    archive: str | None


SETTINGS: Method[None, Written] = Method("migrate.settings", None, Written)


def check(site: Site) -> None:
    """Call it before the log starts, while 0.4.0 can still open the folder."""
    if (rules := checkpoint.earlier_rules(site.data)) is not None:
        raise InvalidInput(
            f"{site.data} is under version {rules} of the gate's rules, which this release cannot open. "
            f"{EARLIER_RULES} If the other members have been upgraded, delete {site.data / 'gate'} instead."
        )


async def take_part(site: Site, server: Server, convert: Callable[[], Awaitable[bool]]) -> None:
    """Returns once the log needs no conversion. `convert` runs `process.py`, and says if that succeeded."""

    async def written(_: None) -> Written:
        return msgspec.convert(site.cluster, Written, from_attributes=True)

    async def keep_trying() -> None:
        while site.machine.holds_log and not await convert():
            await asyncio.sleep(RETRY_S)

    server.on(SETTINGS, written)
    with contextlib.closing(LogClient(site)) as log:
        if await _awaits_conversion(log):
            async with asyncio.TaskGroup() as tasks:
                converting = tasks.create_task(keep_trying())
                while await _awaits_conversion(log):
                    await asyncio.sleep(POLL_S)
                converting.cancel()  # Another member was quicker, and this one copies its files.
    for path in (path for pattern in _OLD_FILES for path in site.data.glob(pattern)):
        with contextlib.suppress(OSError):  # The next start tries again.
            path.unlink()


async def _awaits_conversion(log: LogClient) -> bool:
    """Whether 0.4.0 began the log, whose opening ticks were empty, and no seal stands yet."""
    while True:
        with contextlib.suppress(Unavailable):
            attested = await log.attested((await log.barrier()).index)
            return not attested.seals and not (await log.entries_at(1, 1))[0].payload
        await asyncio.sleep(POLL_S)
