"""One machine's part in following one site's source: it waits for its turn, follows, and gives way."""

import asyncio
import contextlib
import logging
import math
import secrets
import time
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from functools import partial

from galewatch.actuators import credentials
from galewatch.cluster.config import LocalMachine
from galewatch.discovery.api import Heard
from galewatch.discovery.follower import SourceFollower
from galewatch.discovery.open import open_source
from galewatch.discovery.reports import ReadReports
from galewatch.discovery.shares import Share
from galewatch.discovery.turns import FollowerTurns
from galewatch.errors import Unavailable
from galewatch.gate.api import ClusterSettings
from galewatch.gate.client import GateClient
from galewatch.gate.records import Follow
from galewatch.gate.state.controls import Controls
from galewatch.log.client import LogClient
from galewatch.policy.sites.names import at_site, key_at
from galewatch.trouble import Trouble

log = logging.getLogger(__name__)

ASK_EVERY_S = 0.5
ASK_FOR_TURN_EVERY_S = 1.0
GIVE_WAY_S = 15.0
"""A follower that has failed for this long lets the next machine try. The fault may be its own."""
BUSY_GIVE_WAY_S = 300.0
"""The same, if its source says that it is busy. The next machine would only add to the load."""
TROUBLE_AFTER_S = 30.0
UNNOTICED_S_MAX = 15.0
"""So much of the time before a hang was noticed counts towards that. The rest lets the next machine try."""
SLOW_STEP_S, HUNG_STEP_S = 50.0, 180.0
"""A step that takes so long is a trouble, and then ends the turn. A large cluster is slow to list."""


@dataclass
class Surroundings:
    """What all the candidates of one process share."""

    local_machine: LocalMachine
    log: LogClient
    gates: GateClient
    reports: ReadReports
    settings: ClusterSettings
    """The latest."""


class Candidate:
    def __init__(self, site: str, surroundings: Surroundings) -> None:
        self._site, self._surroundings = site, surroundings
        self._machine = surroundings.local_machine.machine.name
        self.has_turn = False
        self.follower: SourceFollower | None = None
        self._failure: tuple[float, str] | None = None
        """Of this machine's turns. It stands until some machine's turn succeeds."""
        self._last_share: tuple[Controls, Share] | None = None
        self._queue_up()

    def _queue_up(self) -> None:
        """Goes to the back, so that the others get their turns first."""
        self._turns, self._session = FollowerTurns(self._machine, time.monotonic()), secrets.token_hex(8)
        self._may_ask_at = -math.inf

    @property
    def _logged_turn(self) -> Follow | None:
        source = self._surroundings.settings.controls.sources.get(self._site)
        return source.follower if source else None

    def see_follower(self, now: float, tasks: asyncio.TaskGroup) -> None:
        """Begins to follow if the log has given this machine the turn."""
        self._turns.see(turn := self._logged_turn, now)
        if turn and turn.session == self._session and not self.has_turn:
            self.has_turn = True
            tasks.create_task(self.follow(turn, tasks))

    def stand_by(
        self, reports: Mapping[str, list[Heard]], order: list[str], asked_at: float, tasks: asyncio.TaskGroup
    ) -> None:
        """Takes what the other candidates have heard, by session, and asks for the turn if that is due."""
        silent = self._turns.follower.session if self._turns.follower else None
        self._turns.hear(reports.get(silent or "", ()), asked_at)
        if (heard := self._turns.heard(asked_at)) and heard.is_current and heard.age_s < GIVE_WAY_S:
            self._failure = None
        source = self._surroundings.settings.controls.site(self._site).inventory
        if source and asked_at >= self._may_ask_at and self._turns.is_due(order, asked_at):
            self._may_ask_at = math.inf
            tasks.create_task(self._ask(Follow(self._machine, self._session, source, silent, self._site)))

    async def _ask(self, turn: Follow) -> None:
        with contextlib.suppress(Unavailable):
            await self._surroundings.gates.append(turn)
        self._may_ask_at = time.monotonic() + ASK_FOR_TURN_EVERY_S

    async def follow(self, turn: Follow, tasks: asyncio.TaskGroup) -> None:
        """Returns once the log names another follower, the site has another share, or this one gives way."""
        log.info(
            "%s now follows %s%s", self._machine, credentials.address_of(turn.source), at_site(self._site)
        )
        around = self._surroundings
        if self._logged_turn == turn:
            controls, now = around.settings.controls, around.log.clock.time
            notes, share = controls.sources[self._site].notes, self._share()
            url = partial(credentials.resolve, around.local_machine.folder, turn.source)
            follower = SourceFollower(
                turn.session, notes, around.log, around.gates, around.reports, now, self._site
            )
            opener = partial(open_source, turn.source, url, now=now, share=share)
            self.follower, task = follower, tasks.create_task(follower.run(opener, lambda: around.settings))
            while self._logged_turn == turn and self._share() == share:
                if self._should_give_way(follower):
                    break
                await asyncio.sleep(ASK_EVERY_S)
            task.cancel()
        self.follower, self.has_turn = None, False
        self._queue_up()

    def _share(self) -> Share:
        controls = self._surroundings.settings.controls
        if self._last_share is None or self._last_share[0] is not controls:
            self._last_share = controls, Share.of(controls.site(self._site), controls.all_sites)
        return self._last_share[1]

    def _should_give_way(self, follower: SourceFollower) -> bool:
        if (step_s := time.monotonic() - follower.stepped_at) > SLOW_STEP_S:
            follower.is_current = False
            self._failure = self._failure or (follower.stepped_at, "a reading of its source has not ended")
            return step_s > HUNG_STEP_S
        if follower.is_current:
            self._failure = None
        elif failure := follower.failure:
            since = failure[0] - min(follower.unnoticed_s, UNNOTICED_S_MAX)
            self._failure = self._failure[0] if self._failure else since, failure[1]
            return time.monotonic() - failure[0] > (
                BUSY_GIVE_WAY_S if follower.source_is_busy else GIVE_WAY_S
            )
        return False

    def heard(self, now: float) -> Heard | None:
        follower = self.follower
        return Heard(follower.session, 0, follower.is_current) if follower else self._turns.heard(now)

    def troubles(self, now: float) -> Iterator[Trouble]:
        site, follower = self._site, self.follower
        if self._failure and now - self._failure[0] > TROUBLE_AFTER_S:
            summary = f"The inventory{at_site(site)} is not being followed, so moves and deploys go unseen"
            yield Trouble(key_at("discovery_stalled", site), f"{summary}: {self._failure[1]}")
        if follower and follower.guard.held:
            summary = (
                f"The inventory's source{at_site(site)} no longer lists {follower.guard.held}. They are kept"
                f" for now. {follower.guard.advice}"
            )
            yield Trouble(key_at("inventory_held", site), summary)
        if follower and follower.trespassers.summary:
            yield Trouble(key_at("inventory_prefix", site), follower.trespassers.summary)
