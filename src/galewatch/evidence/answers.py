"""How each signal's query has lately gone, by the event that ends each answer. See `ingest/queries.py`."""

import msgspec

from galewatch.wire.methods import Method

FAILED, ANSWERED = 0.0, 1.0
"""That event's values, like those of `up`. Releases up to 0.8.0 gave it none."""


class Answered(msgspec.Struct, frozen=True, array_like=True):
    ts: float = 0.0
    """When its last whole answer was asked for. By this a gateway knows whether that was its own."""
    failing_since: int = 0
    """The position of the first failure since then, if there is one."""


Answers = dict[str, Answered]
"""By signal."""
LATEST: Method[int, Answers] = Method("answered", int, Answers)
"""A gate answers this once it has reached an index of the log."""
