"""A machine's first replicas process makes all of its calls to a model.

So the bounds on calls and spend hold for the machine, and a model that runs in the process is loaded once.
"""

import asyncio
import secrets
from collections.abc import Callable

from galewatch.cluster.config import LocalMachine, Port
from galewatch.errors import Unavailable
from galewatch.gate.support import VOTE_LASTS_S
from galewatch.replica import api
from galewatch.replica.models.bounds import Abstention
from galewatch.replica.reasoner import Conclusion, Question, Reasoner
from galewatch.wire.rpc import Link, Server


class RelayedReasoner:
    reads_text = True

    def __init__(self, local_machine: LocalMachine) -> None:
        self._link = Link(local_machine, local_machine.machine, Port.REPLICAS)

    async def reason(self, question: Question) -> Conclusion:
        call = secrets.token_hex(8)
        try:
            return await self._link.call(api.REASON, (call, question), VOTE_LASTS_S)
        except asyncio.CancelledError:
            self._link.notify(api.CANCEL, call)
            raise
        except Unavailable as error:
            raise Abstention("failed", str(error)) from None


def serve(server: Server, model: Callable[[], Reasoner | None]) -> None:
    calls: dict[str, asyncio.Task[Conclusion]] = {}

    async def reason(asked: tuple[str, Question]) -> Conclusion:
        call, question = asked
        if (reasoner := model()) is None:
            raise Unavailable("the machine's first worker has not heard of this model yet")
        calls[call] = task = asyncio.create_task(reasoner.reason(question))
        try:
            await asyncio.wait([task])
        finally:
            calls.pop(call).cancel()
        if task.cancelled():
            raise Unavailable("the call was cancelled")
        return task.result()

    def cancel(call: str) -> None:
        if call in calls:
            calls[call].cancel()

    def cancel_soon(call: str) -> None:
        """A call that came in the same read has not started yet."""
        asyncio.get_running_loop().call_soon(cancel, call)

    server.on(api.REASON, reason)
    server.on_notice(api.CANCEL, cancel_soon)
