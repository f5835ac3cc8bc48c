"""Tells a gateway how far most zones' gates and workers have folded the log, and how busy they were.

In each zone only the member's first gateway asks gates and feeders. The zone's other gateways ask that one,
which joins the probes that began together. So the calls that a gate gets do not grow with the gateways.
It asks the three zones that were quickest last time, and the other two only while those are slow.
"""

import asyncio
import contextlib
import time
from functools import partial
from typing import NoReturn

import msgspec

from galewatch.cluster.config import ZONES, Port
from galewatch.errors import Unavailable
from galewatch.gate import api
from galewatch.gateway.backend.backend import Backend
from galewatch.gateway.intake.window import AIM_S, BUSY, PROBE_GAP_S
from galewatch.notifier import Notifier
from galewatch.replica.api import ABSORBED
from galewatch.wire.rpc import Link, Method, NotSent, Server

MAJORITY = ZONES // 2 + 1
OTHER_ZONES_AFTER_S = 0.4
CALLS_AT_ONCE = 5
"""A zone is asked about this many beats at once. Asked in turn, a zone whose answers take longer than a beat
would seem to fall ever further behind."""
PATIENCE_S = api.WAIT_S + 0.5
ALONE_S = 5.0
"""A gateway whose member does not answer asks the gates itself for this long."""
RETRY_S = 0.1
DOWN_S = 1.0
"""A zone that was found down counts as down for this long, and is then asked again."""
FORGET_AFTER_S = 2.0
"""After a restore the log's indexes start lower, so old answers must not stand for long."""

ProbeAges = list[tuple[int, float]]
"""The index and the age of each of a gateway's probes, the oldest first."""


class Progress(msgspec.Struct, frozen=True, array_like=True):
    log_index: int
    decisions_owed: int = 0
    """The open slots. They are counted only while the gates are behind."""
    busy_share: float = 1.0
    """How much of that entry's way the busiest stage had work, in the zone that completed the majority."""


FOLDED: Method[ProbeAges, Progress] = Method("gateway.folded", ProbeAges, Progress)
"""It answers once the oldest probe has been folded, or after a second."""


class FoldWatcher:
    def __init__(self, backend: Backend) -> None:
        self._backend, self._notifier = backend, Notifier()
        self._questions: list[dict[int, int]] = []
        """For each gateway that waits: its probes' indexes, by the beat in which they began."""
        self._reached = dict.fromkeys(range(ZONES), 0)
        self._beats_asked: dict[int, set[int]] = {zone: set() for zone in range(ZONES)}
        self._reached_at = self._alone_until = 0.0
        self._down: set[int] = set()
        self._quickest = {(backend.local_machine.machine.zone + step) % ZONES for step in range(MAJORITY)}
        self._slow_questions, self._busy_share = 0, 1.0

    async def ask(self, probes: ProbeAges) -> Progress:
        local_machine = self._backend.local_machine
        if (local_machine.number or not local_machine.machine.holds_log) and (
            time.monotonic() >= self._alone_until
        ):
            try:
                return await self._backend.gates.beside_gates(Port.FIRST_GATEWAY)[0].call(
                    FOLDED, probes, PATIENCE_S
                )
            except Unavailable:
                self._alone_until = time.monotonic() + ALONE_S
                return Progress(0)
        return await self.answer(probes)

    async def answer(self, probes: ProbeAges) -> Progress:
        now, (oldest, age_s) = time.monotonic(), probes[0]
        if now - self._reached_at > FORGET_AFTER_S:
            self._reached = dict.fromkeys(range(ZONES), 0)

        def is_folded() -> bool:
            return self._folded >= oldest

        self._questions.append(question := {int((now - age) / PROBE_GAP_S): index for index, age in probes})
        try:
            self._notifier.notify()
            if not await self._notifier.wait(is_folded, max(RETRY_S / 10, OTHER_ZONES_AFTER_S - age_s)):
                self._slow_questions += 1
                try:
                    self._notifier.notify()
                    await self._notifier.wait(is_folded, api.WAIT_S - OTHER_ZONES_AFTER_S)
                finally:
                    self._slow_questions -= 1
            folded, busy_share = self._folded, self._busy_share
        finally:
            self._questions.remove(question)
        is_behind = folded >= oldest and age_s + time.monotonic() - now > AIM_S and busy_share >= BUSY
        return Progress(folded, await self._count_open_slots() if is_behind else 0, busy_share)

    @property
    def _folded(self) -> int:
        """Zones that are down are not awaited, since holding evidence back would not bring them up."""
        reached = sorted(index for zone, index in self._reached.items() if zone not in self._down)
        if reached:
            return reached[max(0, len(reached) - MAJORITY)]
        return max((max(question.values()) for question in self._questions), default=0)

    async def _count_open_slots(self) -> int:
        with contextlib.suppress(Unavailable):
            gate = self._link(min(self._quickest), Port.GATE)
            return (await gate.call(api.STATUS, None, RETRY_S)).open_slots
        return 0

    def serve_on(self, server: Server) -> None:
        server.on(FOLDED, self.answer)

    async def run(self) -> None:
        await asyncio.gather(*(self._follow(zone) for zone in range(ZONES) for _ in range(CALLS_AT_ONCE)))

    async def _follow(self, zone: int) -> NoReturn:
        next_wanted = partial(self._next_wanted, zone)
        while True:
            await self._notifier.wait(next_wanted, 60)
            if not (wanted := next_wanted()):
                continue
            (beat, index), asked_at = wanted, time.monotonic()
            self._beats_asked[zone].add(beat)
            try:
                gate = self._link(zone, Port.GATE)
                busy_share = await gate.call(
                    api.BUSY_UNTIL, (index, asked_at - beat * PROBE_GAP_S), PATIENCE_S
                )
                busy_share = max(busy_share, await self._await_workers(zone, index, beat * PROBE_GAP_S))
            except Unavailable as error:
                if zone not in self._down and _is_down(error, asked_at):
                    self._down.add(zone)
                    self._notifier.notify()
                    await asyncio.sleep(DOWN_S)
                    self._down.discard(zone)
                else:
                    await asyncio.sleep(RETRY_S)
            else:
                folded = self._folded
                self._reached[zone], self._reached_at = max(index, self._reached[zone]), time.monotonic()
                if self._folded > folded:
                    self._busy_share = busy_share
                ranks = {zone: (index, zone in self._quickest) for zone, index in self._reached.items()}
                self._quickest = set(sorted(ranks, key=ranks.__getitem__)[-MAJORITY:])
                self._notifier.notify()
            self._beats_asked[zone].discard(beat)

    async def _await_workers(self, zone: int, index: int, stored_at: float) -> float:
        """Returns how busy they were. A zone whose feeder is down is as far as its gate, but shows no time to
        spare: a feeder that is starved of the processor looks the same."""
        asked_at = time.monotonic()
        try:
            return await self._link(zone, Port.REPLICAS).call(
                ABSORBED, (index, asked_at - stored_at), PATIENCE_S
            )
        except Unavailable as error:
            if not _is_down(error, asked_at):
                raise
            return 1.0

    def _next_wanted(self, zone: int) -> tuple[int, int] | None:
        """Returns the first beat that the zone has yet to be asked about, if any, and its last index."""
        if zone in self._down or not (zone in self._quickest or self._slow_questions or self._down):
            return None
        passed, asked = max(self._reached[zone], self._folded), self._beats_asked[zone]
        probes = (probe for question in self._questions for probe in question.items())
        wanted = ((beat, index) for beat, index in probes if index > passed and beat not in asked)
        return min(wanted, key=lambda probe: (probe[0], -probe[1]), default=None)

    def _link(self, zone: int, port: Port) -> Link:
        for link in self._backend.gates.beside_gates(port):
            if link.machine.zone == zone:
                return link
        raise NotSent(f"zone {zone} has no member")


def _is_down(error: Unavailable, asked_at: float) -> bool:
    """A process in one long pass does not even greet a new connection, so only a prompt failure counts."""
    is_prompt = time.monotonic() - asked_at < api.WAIT_S
    return (isinstance(error, NotSent) and is_prompt) or api.NOT_FOLDING in str(error)
