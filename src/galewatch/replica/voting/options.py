"""How a worker's replicas reason, apart from which reasoner they ask."""

from typing import Literal

import msgspec


class Options(msgspec.Struct, frozen=True):
    calls: Literal["eager", "moderate", "thrifty"] = "eager"
    """A schedule of `turns.py`. It is part of the cluster's `reasoner` setting."""

    # Only a benchmark turns these off, to show what each is worth.
    summaries: bool = True
    neighbours: bool = True
    grafting: bool = True


def options_of(setting: str | None) -> Options:
    return Options(msgspec.json.decode(setting or "{}", type=Options).calls)
