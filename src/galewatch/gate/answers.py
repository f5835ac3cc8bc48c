"""Makes each request take effect once, and keeps its answer for the gateway that is waiting."""

from collections.abc import Callable

import msgspec
import xxhash
from msgspec.structs import replace

from galewatch.errors import InvalidInput, Refusal
from galewatch.gate import records
from galewatch.gate.memory import (
    ANSWERS_MAX,
    KEYS_MAX,
    PRODUCERS_MAX,
    Answer,
    Memory,
    remember,
)
from galewatch.log import ledger
from galewatch.log.entries import Batch, Refused


class Answers:
    def __init__(self, memory: Memory) -> None:
        self._memory = memory
        self.ordered = False
        """Whether an order has been answered since the gate last looked."""

    def order(self, order: records.Order, obey: Callable[[], int | None]) -> None:
        """An order that has a key takes effect once. Its repeats get the first answer, even a refusal."""
        memory, position = self._memory, self._memory.clock.position
        identity = (
            _hash(replace(order, prefix=None) if isinstance(order, records.Switch) else order)
            if order.key
            else 0
        )
        if (answer := memory.orders.get(identity)) is None:
            try:
                answer = Answer(obey(), position=position)
            except InvalidInput as error:
                answer = _refusal(error)
            if order.key:
                remember(memory.orders, identity, answer, KEYS_MAX)
        remember(memory.answers, position, answer, ANSWERS_MAX)
        self.ordered = True

    def request(self, request: records.Request, decide: Callable[[], int]) -> None:
        self.order(replace(request, key=""), lambda: self._decided(request, decide))

    def _decided(self, request: records.Request, decide: Callable[[], int]) -> int:
        """Its key is used up only by a decision, so one that was stale can be sent again."""
        content = _hash((request.kind, request.target, request.params, request.override_hold_down))
        earlier, number = self._memory.requests.get(request.key, (content, 0))
        if earlier != content:
            raise Refusal(
                "conflict", f"the key {request.key!r} was used for another action: decision {number}"
            )
        if not number:
            number = decide()
            remember(self._memory.requests, request.key, (content, number), KEYS_MAX)
        return number

    def change(self, change: records.Change, apply: Callable[[], None]) -> None:
        try:
            answer = self._changed(change, apply)
        except InvalidInput as error:
            answer = _refusal(error)
        remember(self._memory.answers, self._memory.clock.position, answer, ANSWERS_MAX)

    def _changed(self, change: records.Change, apply: Callable[[], None]) -> Answer:
        """A producer numbers its changes as it does its batches. One that is refused uses up no number."""
        producers, name, position = self._memory.producers, change.producer, self._memory.clock.position
        batch = Batch(1, name, change.seq, xxhash.xxh3_64_intdigest(change.patch))
        if name is not None and (verdict := ledger.judge(producers.get(name), batch)):
            if isinstance(verdict, Refused):
                raise Refusal(verdict.code, verdict.message)
            return Answer(position=verdict.first)
        apply()
        if name is not None:
            remember(
                producers, name, ledger.extend(producers.pop(name, None), batch, position), PRODUCERS_MAX
            )
        return Answer(position=position)


def _refusal(error: InvalidInput) -> Answer:
    return Answer(None, error.code if isinstance(error, Refusal) else "invalid", str(error))


def _hash(content: object) -> int:
    return xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(content, order="sorted"))
