"""How each signal's query has lately gone, by the event that ends each answer. See `ingest/queries.py`.

Such an event has no subject, and nor has the alert of a rule that cannot be evaluated. Each speaks for all
the subjects of one site, and has that site's prefix as its `instance`.
"""

import msgspec

from galewatch.wire.methods import Method

FAILED, ANSWERED = 0.0, 1.0
"""That event's values, like those of `up`. Releases up to 0.8.0 gave it none."""


def site_spoken_for(instance: str | None) -> str:
    return instance[:-1] if instance and instance.endswith("/") else ""


class Answered(msgspec.Struct, frozen=True, array_like=True):
    ts: float = 0.0
    """When its last whole answer was asked for. By this a gateway knows whether that was its own."""
    failing_since: int = 0
    """The position of the first failure since then, if there is one."""


Answers = dict[str, Answered]
"""By `entry_at` of the signal and the site."""
LATEST: Method[int, Answers] = Method("answered", int, Answers)
"""A gate answers this once it has reached an index of the log."""
