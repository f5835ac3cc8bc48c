"""Sends the leader routine records that are written at the same moment as one write.

A call costs both sides far more than a record does. Records are joined only if the leader would judge them
alike: they have one type and one basis. So each gets the very answer that it would have got alone.
"""

import asyncio
from collections.abc import Awaitable, Callable

import msgspec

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
    def __init__(self, send: Send) -> None:
        self._send = send
        self._gathering: dict[_Likeness, _Group] = {}
        self._senders: set[asyncio.Task[None]] = set()

    def add(self, write: api.Write, record_type: bytes | None, resend: bool) -> asyncio.Future[Appended]:
        """The record leaves on the event loop's next turn, together with the like ones of this turn."""
        loop, likeness = asyncio.get_running_loop(), (record_type, write.basis, write.is_eager, resend)
        group = self._gathering.get(likeness)
        if group is None or group.size + len(write.payload) > LogSettings.joined_bytes:
            group = self._gathering[likeness] = _Group()
            self._senders.add(sender := loop.create_task(self._send_group(likeness, group, write)))
            sender.add_done_callback(self._senders.discard)
        group.payloads.append(write.payload)
        group.answers.append(answer := loop.create_future())
        group.size += len(write.payload)
        return answer

    def close(self) -> None:
        for sender in self._senders:
            sender.cancel()

    async def _send_group(self, likeness: _Likeness, group: _Group, write: api.Write) -> None:
        if self._gathering.get(likeness) is group:
            del self._gathering[likeness]
        if len(group.payloads) > 1:
            payload = msgspec.msgpack.encode(joined.Records(0, group.payloads))
            write = msgspec.structs.replace(write, kind=Kind.RECORDS, payload=payload)
        try:
            appended = await self._send(write, likeness[-1])
            for answer, own in zip(group.answers, _each_records_answer(appended), strict=True):
                if not answer.done():
                    answer.set_result(own)
        except Exception as error:
            for answer in group.answers:
                if not answer.done():
                    answer.set_exception(type(error)(*error.args))
        finally:
            for answer in group.answers:
                answer.cancel()


def _each_records_answer(appended: Appended) -> list[Appended]:
    (stored,) = appended.verdicts
    assert isinstance(stored, BatchStored)
    first_index = appended.index - stored.count + 1
    return [
        Appended(first_index + number, [BatchStored(stored.first + number, 1)])
        for number in range(stored.count)
    ]
