"""Counts a worker's steps towards beliefs that are current, so that the roster can tell slow from stuck."""

from collections.abc import Awaitable, Iterable, Iterator
from typing import TypeVar

Step = TypeVar("Step")


class Progress:
    def __init__(self) -> None:
        self.steps = 0

    def advance(self) -> None:
        self.steps += 1

    async def after(self, step: Awaitable[Step]) -> Step:
        """A step that fails does not count."""
        result = await step
        self.advance()
        return result

    def through(self, steps: Iterable[Step]) -> Iterator[Step]:
        for step in steps:
            yield step
            self.advance()
