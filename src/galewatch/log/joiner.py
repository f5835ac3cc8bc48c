"""Sends the leader routine records that come at about the same moment as one write.

A call costs both sides far more than a record does. A gateway joins its own patches, and each member joins
the reports, claims and results of its zone's other machines. Records are joined only if the leader would
judge them alike: they have one type and one basis. So each gets the answer that it would have got alone.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable
from functools import partial

import msgspec

from galewatch.errors import Unavailable
from galewatch.log import api
from galewatch.log.entries import Appended, BatchStored, Kind
from galewatch.log.ledger import joined
from galewatch.log.ledger.basis import Basis
from galewatch.log.settings import LogSettings

Send = Callable[[api.Write, bool], Awaitable[Appended]]
"""Takes a write and whether it may be sent again."""
_Likeness = tuple[bytes | None, Basis | None, bool, bool]
"""The records' type and basis, whether they are eager, and whether they may be sent again."""


class _Group(msgspec.Struct):
    payloads: list[bytes] = []
    answers: list[asyncio.Future[Appended]] = []
    size: int = 0


class RecordJoiner:
    def __init__(self, send: Send, gap_s: float = 0.0) -> None:
        """A record leaves on the event loop's next turn, unless others left less than `gap_s` ago."""
        self._send, self._gap_s = send, gap_s
        self._gathering: dict[_Likeness, _Group] = {}
        self._senders: set[asyncio.Task[Appended]] = set()
        self._leave_at = -math.inf
        """When the newest group leaves, or left."""

    def add(self, write: api.Write, record_type: bytes | None, resend: bool) -> asyncio.Future[Appended]:
        loop, likeness = asyncio.get_running_loop(), (record_type, write.basis, write.is_eager, resend)
        group = self._gathering.get(likeness)
        if group is None or group.size + len(write.payload) > LogSettings.joined_bytes:
            now = loop.time()
            if not self._gathering:
                self._leave_at = max(now, self._leave_at + self._gap_s)
            group = self._gathering[likeness] = _Group()
            sender = loop.create_task(self._send_group(likeness, group, write, self._leave_at - now))
            sender.add_done_callback(partial(self._answer, group))
            self._senders.add(sender)
        group.payloads.append(write.payload)
        group.answers.append(answer := loop.create_future())
        group.size += len(write.payload)
        return answer

    def give_up(self) -> None:
        """Ends the wait of every record with `Unavailable`. Some may be stored all the same."""
        self._gathering.clear()
        for sender in self._senders:
            sender.cancel()

    async def _send_group(
        self, likeness: _Likeness, group: _Group, write: api.Write, wait_s: float
    ) -> Appended:
        if wait_s > 0:
            await asyncio.sleep(wait_s)
        if self._gathering.get(likeness) is group:
            del self._gathering[likeness]
        if len(group.payloads) > 1:
            payload = msgspec.msgpack.encode(joined.Records(0, group.payloads))
            write = msgspec.structs.replace(write, kind=Kind.RECORDS, payload=payload)
        return await self._send(write, likeness[-1])

    def _answer(self, group: _Group, sender: asyncio.Task[Appended]) -> None:
        self._senders.remove(sender)
        error = (
            Unavailable("the way to the log's leader has closed")
            if sender.cancelled()
            else sender.exception()
        )
        for number, answer in enumerate(group.answers):
            if answer.done():
                continue
            if error is None:
                answer.set_result(_answer_for(number, sender.result()))
            else:
                answer.set_exception(type(error)(*error.args))


def _answer_for(number: int, appended: Appended) -> Appended:
    """Returns one record's part of the answer to a joined write."""
    (stored,) = appended.verdicts
    assert isinstance(stored, BatchStored)
    return Appended(appended.index - stored.count + 1 + number, [BatchStored(stored.first + number, 1)])
