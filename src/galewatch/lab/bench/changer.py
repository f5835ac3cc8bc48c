"""Makes one lane's changes to the inventory, each at its time or as soon as the one before is answered."""

import asyncio
import secrets
import time
from collections import deque

import msgspec

from galewatch.lab.bench.courier import Courier
from galewatch.lab.check.record import Patched
from galewatch.lab.fleet.churn import Change

LOOK_EVERY_S = 0.1
"""For a rollback's change, which comes unannounced."""


class Changer:
    def __init__(self, number: int, changes: list[Change], end_s: float) -> None:
        self.number = number
        self.name = f"churn-{number}-{secrets.token_hex(3)}"
        self._changes, self._end_s = deque(changes), end_s
        self._sent: list[Patched] = []

    def overrule(self, change: Change) -> None:
        """This is the last change to its services."""
        names = {service.id for service in change.patch.services}
        kept = [each for each in self._changes if not names & {service.id for service in each.patch.services}]
        self._changes = deque(sorted([*kept, change], key=lambda each: each.time_s))

    async def run(self, courier: Courier, start: float) -> None:
        while self._changes or time.time() < start + self._end_s:
            wait_s = start + self._changes[0].time_s - time.time() if self._changes else LOOK_EVERY_S
            if wait_s > 0:
                await asyncio.sleep(min(wait_s, LOOK_EVERY_S))
                continue
            time_s, patch = self._changes.popleft()
            self._sent.append(
                sent := Patched(self.name, len(self._sent) + 1, start + time_s, patch, answers=[])
            )
            await courier.deliver(sent.seq, msgspec.json.encode(patch), sent.answers)

    def batches(self) -> list[Patched]:
        return self._sent
