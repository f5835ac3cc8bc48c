"""Makes one lane's changes to the inventory, each at its time or as soon as the one before is answered."""

import asyncio
import contextlib
import secrets
import time
from collections import deque

import msgspec

from galewatch_lab.bench.courier import Courier
from galewatch_lab.check.record import Patched
from galewatch_lab.fleet.churn import Change

TIMER_STEP_S = 0.001
"""The event loop rounds a shorter wait down to none, and this would then spin."""


class Changer:
    def __init__(self, number: int, changes: list[Change], end_s: float) -> None:
        self.number = number
        self.name = f"churn-{number}-{secrets.token_hex(3)}"
        self._changes, self._end_s = deque(changes), end_s
        self._sent: list[Patched] = []
        self._overruled = asyncio.Event()

    def overrule(self, change: Change) -> None:
        """This is the last change to its services."""
        names = {service.id for service in change.patch.services}
        kept = [each for each in self._changes if not names & {service.id for service in each.patch.services}]
        self._changes = deque(sorted([*kept, change], key=lambda each: each.time_s))
        self._overruled.set()

    async def run(self, courier: Courier, start: float) -> None:
        while self._changes or time.time() < start + self._end_s:
            next_s = self._changes[0].time_s if self._changes else self._end_s
            if (wait_s := start + next_s - time.time()) > 0 or not self._changes:
                self._overruled.clear()
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(max(wait_s, TIMER_STEP_S)):
                        await self._overruled.wait()
                continue
            time_s, patch = self._changes.popleft()
            self._sent.append(
                sent := Patched(self.name, len(self._sent) + 1, start + time_s, patch, answers=[])
            )
            await courier.deliver(sent.seq, msgspec.json.encode(patch), sent.answers)

    def batches(self) -> list[Patched]:
        return self._sent
