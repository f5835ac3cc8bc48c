"""Makes each patch take effect once, and each producer's patches in the order of their numbers.

`answers.py` says what names, fingerprints and receipts are. Patches have a table of their own, or a stream of
them would soon push out every order's receipt.

Marks do not carry these tables' rows, which would be four for each patch. They say which patches were
accepted and which were refused, and `reopen.py` makes the same calls again.
"""

from itertools import islice

from xxhash import xxh3_64_intdigest

from galewatch.gate.records import Change
from galewatch.gate.state.memory import DealerState, Memory, OrderAnswer, Receipt
from galewatch.log.ledger import dormant
from galewatch.log.ledger.ledger import BATCHES_REMEMBERED, out_of_turn
from galewatch.log.ledger.orders import content_hash
from galewatch.log.settings import LogSettings

PATCH_RECEIPTS_MAX = 262_144
PATCH_RECEIPTS_DROPPED_AT_ONCE = 256
"""To find its oldest key, a dictionary walks over all that it has dropped since it last grew."""
PRODUCERS_MAX = LogSettings.producers_max


class PatchReceipts:
    def __init__(self, state: DealerState | Memory) -> None:
        self._receipts, self._numbers = state.patch_receipts, state.last_numbers
        self._dormant = state.dormant_producers

    def earlier_answer(self, change: Change) -> OrderAnswer | None:
        """Returns the answer to a repeat, or to a patch that is out of turn. Any other is to be judged."""
        producer, seq, receipts = change.producer, change.seq, self._receipts
        if producer is None:
            receipt = receipts.get(fingerprint(change)) if change.key else None
            return receipt.answer if receipt else None
        last = self._numbers.get(producer) or dormant.last_number(self._dormant, producer)
        if seq != last + 1 and (receipt := receipts.get(patch_name(producer, seq))):
            if receipt.content == xxh3_64_intdigest(change.patch):
                return receipt.answer
            return OrderAnswer(
                error="conflict", message=f"batch {seq} of producer {producer!r} had other content"
            )
        if receipt := receipts.get(fingerprint(change)):
            return receipt.answer
        if seq == last + 1:
            return None
        # This refusal leaves no receipt: after a gap, a producer is meant to send the same patch again.
        refused = out_of_turn(producer, seq, last, len(self._numbers) >= PRODUCERS_MAX)
        return OrderAnswer(error=refused.code, message=refused.message)

    def accept(self, change: Change, position: int) -> OrderAnswer:
        answer, producer, seq, numbers = (
            OrderAnswer(position=position),
            change.producer,
            change.seq,
            self._numbers,
        )
        if producer is None:
            if change.key:
                self.keep(fingerprint(change), answer)
            return answer
        numbers.pop(producer, None)  # The producer that has been silent the longest comes first.
        numbers[producer] = seq
        if seq > BATCHES_REMEMBERED:
            self._receipts.pop(patch_name(producer, seq - BATCHES_REMEMBERED), None)
        if len(numbers) > PRODUCERS_MAX:
            self._drop_oldest_producer()
        self.keep(patch_name(producer, seq), answer, xxh3_64_intdigest(change.patch))
        return answer

    def refuse(self, change: Change, answer: OrderAnswer) -> str | None:
        """Returns the key of its receipt, if it can be told from other patches and so gets one."""
        if change.producer is None and not change.key:
            return None
        self.keep(key := fingerprint(change), answer)
        return key

    def keep(self, key: str, answer: OrderAnswer, content: int = 0) -> None:
        receipts = self._receipts
        receipts[key] = Receipt(content, answer)
        if len(receipts) > PATCH_RECEIPTS_MAX + PATCH_RECEIPTS_DROPPED_AT_ONCE:
            for oldest in list(islice(receipts, len(receipts) - PATCH_RECEIPTS_MAX)):
                del receipts[oldest]

    def _drop_oldest_producer(self) -> None:
        last = self._numbers.pop(oldest := next(iter(self._numbers)))
        dormant.keep(self._dormant, oldest, last)
        for old in range(max(0, last - BATCHES_REMEMBERED), last):
            self._receipts.pop(patch_name(oldest, old + 1), None)


def fingerprint(change: Change) -> str:
    return str(content_hash(change))


def patch_name(producer: str, seq: int) -> str:
    return f"{seq} {producer}"
