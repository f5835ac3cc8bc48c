"""The asks that wait for the commons' rulings in one exchange.

Invariant: a target has at most one ask out, and nothing about the target changes until it has obeyed the
ruling. So a grant can never be out of date, and is never declined.
"""

from collections.abc import Callable
from typing import NamedTuple

from galewatch.gate.arbiter.commons.asks import Ask, Block


class OpenAsk(NamedTuple):
    ask: Ask
    is_claim: bool
    obey: Callable[[Block | None], None]


class OpenAsks:
    def __init__(self) -> None:
        self.by_target: dict[str, OpenAsk] = {}
        """By `target_key`."""

    def post(self, key: str, ask: OpenAsk) -> None:
        if self.by_target.setdefault(key, ask) is not ask:
            raise AssertionError(f"{key} has two asks in one exchange")

    def take(self) -> list[OpenAsk]:
        asks, self.by_target = self.by_target, {}
        return list(asks.values())
