"""Tells the gates whose evidence this gateway holds back, so that they do not take that silence for death.

A request is often refused unread, and heartbeats may wait behind it in its sender's own queue. So a gateway
cannot say which heartbeats it keeps out. It logs by which *channel* each target's heartbeats come, and which
channels it holds back, and the gates put the two together (`gate/state/holdups.py`).

A channel is a token and a route. Unlike an address or a producer's name, those outlast a sender's restart.
"""

import contextlib
import math
import time
from collections.abc import Hashable, Iterator
from dataclasses import dataclass
from typing import NoReturn

import numpy as np

from galewatch.errors import Unavailable
from galewatch.evidence.frames.frame import Rows
from galewatch.gate.records import Heartbeats
from galewatch.gate.state.holdups import BACKOFF_S_MAX, RETELL_S, gateway_name
from galewatch.gate.state.memory import remember
from galewatch.gateway.backend.backend import Backend, next_beat
from galewatch.gateway.intake.crowding import SLOW_S
from galewatch.gateway.intake.origins import Origin, Origins
from galewatch.gateway.intake.shares import SENDERS_MAX
from galewatch.policy.catalog import Catalog
from galewatch.policy.schema import Policy, Target

TELL_EVERY_S = 1.0
DELAY_SHARE = 0.25
"""A delay of this part of a `silent_for_s` is one that matters, so the gates are told that often."""
BEHIND_S_MAX = 15.0
"""A sender whose requests wait is held back once it has fallen this far behind, or `DELAY_SHARE` of a
`silent_for_s` if that is less."""
PAGE_AFTER_S, PAGE_AFTER_REQUESTS = 30.0, 5
OVERLOADED = "overloaded"
BEHIND = f"{OVERLOADED}: its requests wait, and it has fallen {{:.0f}} s behind"
QUERIES = "the policy's queries"
"""The channel of the answers that gateways fetch."""
_NAMED: tuple[Target, ...] = "service", "host", "tenant"
"""The parts of a series' key after its signal. An instance has the first two."""


def channel_of(token: str, route: str) -> str:
    return f"{route} with the token {token!r}"


@dataclass
class _Spell:
    """A run of requests that were held back."""

    began: float
    last: float
    requests: int = 0
    cause: str = ""


class Holdups:
    def __init__(self, backend: Backend) -> None:
        self._backend = backend
        self._refused: dict[tuple[str, Hashable], _Spell] = {}
        """By channel and sender, until a request of theirs is stored here."""
        self._overloads: dict[str, _Spell] = {}
        self._has_waited: dict[Hashable, bool] = {}
        self._least_lag_s: dict[tuple[str, Hashable], float] = {}
        """What each sender's own clock and batching account for."""
        self._held_back: set[str] = set()
        self._came: dict[tuple[str, str, Target], set[str]] = {}
        """These two have yet to be logged. The second is by channel and signal."""
        self._origins = Origins()
        self._told: dict[tuple[str, int], set[int]] = {}
        """By channel and epoch: the series of heartbeats that have lately been put in `_came`."""
        self._told_since = self._held_back_told_at = self._logged_at = self._took_heartbeats_at = -math.inf
        self._is_awaited = True
        """Whether the gates may expect another record. They may of an earlier process of this name."""
        self._promised_every_s = math.inf

    def note_wait(self, sender: Hashable) -> None:
        remember(self._has_waited, sender, True, SENDERS_MAX)

    def note_refusal(self, channel: str, sender: Hashable, cause: str) -> None:
        now = time.monotonic()
        spell = self._refused.get((channel, sender)) or _Spell(now, now)
        spell.last = now
        remember(self._refused, (channel, sender), spell, SENDERS_MAX)
        self._note(channel, cause, now)

    def note_turned_away(self, address: str | None, route: str | None = None) -> None:
        """Whatever its token. `route` is None for a connection that was cut."""
        self._origins.note_turned_away(address, route, time.monotonic())

    def _note(self, channel: str, cause: str, now: float) -> None:
        self._held_back.add(channel)
        if cause.startswith(OVERLOADED):  # The sender can mend any other cause, or it has its own page.
            spell = self._overloads.setdefault(channel, _Spell(now, now))
            spell.last, spell.requests, spell.cause = now, spell.requests + 1, cause

    @contextlib.contextmanager
    def storing(
        self, channel: str, sender: Hashable, rows: Rows, origin: Origin | None = None
    ) -> Iterator[None]:
        """Enter it as soon as the rows have been numbered, and leave it once they are stored."""
        backend, began, key = self._backend, time.monotonic(), (channel, sender)
        silences_s = _silences_s(backend.settings.policy) if backend.configured else {}
        has_heartbeats = bool(silences_s) and self._note_heartbeats(
            channel, rows, backend.names.index.catalog, silences_s
        )
        yield
        now, lag_s = time.monotonic(), max(0.0, backend.log.clock.time() - rows.ts.max())
        self._refused.pop(key, None)
        if origin:
            self._origins.note_stored(origin, channel, has_heartbeats, now)
        least_s = self._least_lag_s.get(key)
        if self._has_waited.pop(sender, False) or now - began >= SLOW_S:
            behind_s = lag_s - (least_s or 0.0)
            if behind_s > min(BEHIND_S_MAX, DELAY_SHARE * min(silences_s.values(), default=math.inf)):
                self._note(channel, BEHIND.format(behind_s), now)
        elif least_s is None or lag_s < least_s:
            remember(self._least_lag_s, key, lag_s, SENDERS_MAX)

    def _note_heartbeats(self, channel: str, rows: Rows, catalog: Catalog, signals: dict[str, float]) -> bool:
        """Returns whether there are any."""
        is_read = np.array([False, *(block.signal in signals for block in catalog.blocks), False])
        series = rows.series[is_read.take(catalog.starts.searchsorted(rows.series, side="right"))]
        if not len(series):
            return False
        self._took_heartbeats_at = time.monotonic()
        told = self._told.setdefault((channel, rows.epoch), set())
        if new := set(series.tolist()) - told:
            told |= new
            for signal, *names in zip(*catalog.names_of(np.array(list(new))), strict=True):
                for of, name in zip(_NAMED, names, strict=True):
                    if name:
                        self._came.setdefault((channel, signal, of), set()).add(name)
        return True

    async def run(self) -> NoReturn:
        while True:
            await next_beat(TELL_EVERY_S)
            if self._backend.configured:
                with contextlib.suppress(Unavailable):
                    await self.tell()

    async def tell(self) -> None:
        """Whatever cannot be logged now is logged by a later call."""
        backend, now = self._backend, time.monotonic()
        if now - self._told_since >= RETELL_S:
            self._told, self._told_since = {}, now
        self._refused = {key: one for key, one in self._refused.items() if now - one.last < RETELL_S}
        self._overloads = {key: one for key, one in self._overloads.items() if now - one.last < BACKOFF_S_MAX}
        for (channel, _), spell in self._refused.items():
            if now - spell.last < min(spell.last - spell.began, BACKOFF_S_MAX):
                self._held_back.add(channel)
        if silences_s := _silences_s(backend.settings.policy):
            every_s = max(TELL_EVERY_S, DELAY_SHARE * min(silences_s.values()))
            self._held_back |= self._origins.kept_out(2 * every_s, max(silences_s.values()), now)
            due_since = now - min(every_s, self._promised_every_s) + TELL_EVERY_S / 2
            has_news = self._came or (self._held_back and self._held_back_told_at <= due_since)
            if has_news or (self._is_awaited and self._logged_at <= due_since):
                await self._log_heartbeats(every_s, now)
        else:
            self._held_back, self._came, self._told = set(), {}, {}
        for channel, spell in list(self._overloads.items()):
            if spell.last - spell.began >= PAGE_AFTER_S and spell.requests >= PAGE_AFTER_REQUESTS:
                await backend.warn(
                    f"sender_held_back {channel}",
                    f"{backend.local_machine.machine.name} has refused or delayed {channel} for"
                    f" {spell.last - spell.began:.0f} s, so that evidence is late ({spell.cause})."
                    " Send less, or add machines",
                )
                del self._overloads[channel]

    async def _log_heartbeats(self, every_s: float, now: float) -> None:
        came, held_back, self._came, self._held_back = self._came, self._held_back, {}, set()
        listed: dict[str, dict[str, dict[Target, list[str]]]] = {}
        for (channel, signal, of), ids in came.items():
            listed.setdefault(channel, {}).setdefault(signal, {})[of] = sorted(ids)
        here, goes_on = self._backend.local_machine, now - self._took_heartbeats_at < RETELL_S
        name, next_within_s = gateway_name(here.machine.name, here.number), 1.5 * every_s + TELL_EVERY_S
        self._is_awaited = True
        try:
            await self._backend.gates.append(
                Heartbeats(name, listed, sorted(held_back), next_within_s if goes_on else None)
            )
        except Unavailable:
            self._held_back |= held_back
            for key, ids in came.items():
                self._came.setdefault(key, set()).update(ids)
            raise
        self._logged_at, self._is_awaited, self._promised_every_s = now, goes_on, every_s
        if held_back:
            self._held_back_told_at = now


def _silences_s(policy: Policy) -> dict[str, float]:
    """By signal: its shortest `silent_for_s`."""
    found: dict[str, float] = {}
    for one in policy.conditions.values():
        if one.silent_for_s:
            found[one.signal] = min(one.silent_for_s, found.get(one.signal, math.inf))
    return found
