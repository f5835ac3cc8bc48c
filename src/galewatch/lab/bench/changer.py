"""Makes one lane's changes to the inventory, each at its time or as soon as the one before is answered."""

import asyncio
import secrets
import time

import msgspec

from galewatch.lab.bench.courier import Courier
from galewatch.lab.check.record import Patched
from galewatch.lab.fleet.churn import Change


class Changer:
    def __init__(self, number: int, changes: list[Change]) -> None:
        self.number = number
        self.name = f"churn-{number}-{secrets.token_hex(3)}"
        self._changes = changes
        self._sent: list[Patched] = []

    async def run(self, courier: Courier, start: float) -> None:
        for seq, (time_s, patch) in enumerate(self._changes, 1):
            await asyncio.sleep(start + time_s - time.time())
            self._sent.append(sent := Patched(self.name, seq, start + time_s, patch, answers=[]))
            await courier.deliver(seq, msgspec.json.encode(patch), sent.answers)

    def batches(self) -> list[Patched]:
        return self._sent
