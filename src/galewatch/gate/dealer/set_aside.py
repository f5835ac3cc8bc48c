"""What the sender of an order is told if its entry is set aside."""

import msgspec
from msgspec.structs import replace

from galewatch.errors import Malformed
from galewatch.gate import records
from galewatch.gate.messages import JudgeOrder
from galewatch.gate.state.memory import OrderAnswer
from galewatch.log.entries import Entry

_REFUSAL = OrderAnswer(
    error="invalid",
    message="the gates failed on this order, so it was set aside and all actions were stopped."
    " To try it again, use a new key",
)


def verdict_on(entry: Entry) -> JudgeOrder | None:
    """None unless it holds an order that can be read. Without that there can be no receipt, so a copy may
    yet take effect, and the sender must not be told of a refusal."""
    try:
        record = records.unpack_record(entry.payload) if entry.holds_record else None
    except (Malformed, msgspec.DecodeError):
        return None
    match record:
        case records.Refused():
            return JudgeOrder(record, OrderAnswer(error=record.code, message=record.message))
        case records.Intent() if record.outcome:  # A gateway has carried it out already.
            return JudgeOrder(record, None)
        case records.Configure():
            return JudgeOrder(replace(record, patch=b""), _REFUSAL)
        case records.NewGeneration():  # It is a fact about the log, which cannot be refused.
            return None
    return JudgeOrder(record, _REFUSAL) if isinstance(record, records.AnyOrder) else None
