"""How the dealer and each part answer the history's requests, in whichever process they run."""

import asyncio
import logging
from collections.abc import Callable, Collection, Iterable
from functools import partial
from typing import Any

from galewatch.capture import Section
from galewatch.errors import InvalidInput, Unavailable
from galewatch.gate import checkpoint
from galewatch.gate.dealer.dealer import Dealer
from galewatch.gate.history import snapshot
from galewatch.gate.history.files import Files
from galewatch.gate.parts.shard import ShardPart
from galewatch.gate.pipeline.api import READY, WRITE_SHARE, Refused, SealShare, SealWanted
from galewatch.gate.query_handlers import Handlers, ShardQueryHandlers
from galewatch.gate.transport import Address, Layout, Part, partitions_of
from galewatch.wire.methods import Method

log = logging.getLogger(__name__)


async def answer(handlers: Handlers, method: Method[Any, Any], request: object) -> Any:
    """Returns the handler's answer, or `Refused`. A handler only reads, so it may fail safely.

    It sees this moment's state until it first waits. So the caller must let the task that runs this take its
    first step before the part is given another message.
    """
    try:
        return await handlers[method](request)
    except (InvalidInput, Unavailable, OSError) as error:
        return Refused(str(error) or repr(error), isinstance(error, InvalidInput))
    except Exception as error:
        log.exception("cannot answer a request for %s", method.name)
        return Refused(f"the gate cannot answer {method.name!r}: {error!r}")


class SealWriter:
    """Writes the shares of one process's parts. They take turns, since each competes with the fold."""

    def __init__(self, files: Files, sent: Callable[[], list[tuple[Address, int]]] = list) -> None:
        """`sent` returns the present value of `SealShare.sent`."""
        self._files, self._sent, self._turn = files, sent, asyncio.Lock()

    def handlers_of_dealer(self, dealer: Dealer) -> Handlers:
        return self._handlers(
            lambda: checkpoint.dealers_sections(dealer.world, dealer.state_to_seal()), tuple
        )

    def handlers_of_part(self, address: Address, layout: Layout, part: Part) -> Handlers:
        if isinstance(part, ShardPart):
            own_handlers = self._handlers(part.sections, lambda: part.shard.own if part.shard else ())
            return ShardQueryHandlers(lambda: part.shard).handlers | own_handlers
        decides = address.role == "decider" or not layout.separate_deciders
        own = partitions_of(address.number, layout.deciders) if decides else ()
        return self._handlers(part.sections, lambda: own)

    def _handlers(
        self, capture: Callable[[], Iterable[Section]], partitions: Callable[[], Collection[int]]
    ) -> Handlers:
        async def write(wanted: SealWanted) -> SealShare:
            arguments = self._files, wanted.log_index, wanted.fleet_series, capture(), partitions()
            sent = self._sent()
            async with self._turn:
                return SealShare(await asyncio.to_thread(snapshot.write_parts, *arguments), sent)

        return {WRITE_SHARE: write, READY: partial(asyncio.sleep, 0)}
