"""What a gate that has caught up answers to workers, executors and gateways.

Invariant: no answer leaves until marks confirm all the output that it could show. Exempt are the workers'
feeds, which only lead to proposals, and the acceptance of a change of the inventory, with its aliases.
"""

import asyncio
from collections.abc import Awaitable, Callable
from itertools import takewhile
from typing import Any

import msgspec
from msgspec.structs import replace

from galewatch.errors import Unavailable
from galewatch.gate import api, work
from galewatch.gate.dealer.names import RecentNames
from galewatch.gate.dealer.opening import captured, compress, opening
from galewatch.gate.history.reader import Reader
from galewatch.gate.output import Output
from galewatch.gate.overview import overview
from galewatch.gate.retractions import series_about
from galewatch.gate.server.dispatch import Dispatcher
from galewatch.gate.server.follower import Follower
from galewatch.gate.state.memory import Answer, Retracted
from galewatch.wire.rpc import Method


class Queries:
    def __init__(self, name: str, follower: Follower, reader: Reader) -> None:
        self._name, self._follower, self._reader = name, follower, reader
        self._fold, self._gate, self._bell = follower.fold, follower.fold.gate, follower.bell
        self._dispatcher = Dispatcher(self._gate)
        self._names = RecentNames(self._gate, self._fold.confirmer.epoch)
        self._ordered_index = self._gate.clock.index
        follower.on_output = self._publish

    async def answer(self, method: Method[Any, Any], request: object) -> object:
        if method in UNHELD:
            return await UNHELD[method](self, request)
        # The gate's state changes in place, so the answer is encoded before the wait.
        encoded = msgspec.Raw(msgspec.msgpack.encode(await HELD[method](self, request)))
        index = self._gate.clock.index
        if method is api.SERIES:  # A change that was set aside would take its numbers back.
            await self._confirmed(self._names.changed_index)
        await self._released(index)
        return encoded

    def _publish(self, output: Output) -> None:
        self._dispatcher.publish(output)
        self._names.publish(output)
        if output.ordered:
            self._ordered_index = self._gate.clock.index

    async def _wait(self, condition: Callable[[], object], timeout_s: float = api.WAIT_S) -> bool:
        came_true = await self._bell.wait(condition, timeout_s)
        if not self._follower.sound:
            raise api.not_folding(self._name, "it is starting over")
        return came_true

    async def _reach(self, index: int) -> None:
        if not await self._wait(lambda: self._gate.clock.index >= index):
            raise Unavailable(f"{self._name}'s {api.BEHIND}")

    async def _released(self, index: int) -> None:
        if not await self._wait(lambda: self._fold.confirmer.released >= index):
            raise Unavailable(f"{self._name}'s gate is waiting for another member to confirm its decisions")

    async def _confirmed(self, index: int) -> None:
        """For what changed with no output. Nothing up to this entry can then be set aside."""
        self._ask_for_marks(index)
        if not await self._wait(lambda: self._fold.confirmer.confirmed >= index):
            raise Unavailable(f"{self._name}'s gate is waiting for another member to confirm its state")

    def _ask_for_marks(self, index: int) -> None:
        if index > self._fold.confirmer.confirmed:
            self._fold.confirmer.ask_for(index)
            self._bell.ring()

    # Workers

    async def _check(self, session: api.Session) -> None:
        await self._reach(session.index)
        if not self._gate.memory.roster.in_session(session.worker, session.session):
            raise Unavailable(f"{session.worker}'s session has ended")

    async def _assignment(self, session: api.Session) -> api.Assignment:
        await self._check(session)
        memory = self._gate.memory
        groups = memory.roster.workers[session.worker].groups
        others = [group for group in self._gate.world.groups if group not in groups]
        machines = memory.roster.machines
        return api.Assignment(list(groups), others, machines, memory.controls.setting("reasoner"))

    async def _open_feed(self, session: api.Session) -> bytes:
        await self._check(session)
        feed = self._follower.feeds.open(session.worker, session.session, session.remote)
        return await asyncio.to_thread(compress, captured(opening(self._gate, feed)))

    async def _pull_feed(self, session: api.Session) -> api.Update:
        feed = self._follower.feeds.get(session.worker)
        if feed is not None:
            await self._follower.fed.wait(lambda: feed.has_news or not self._follower.sound, api.WAIT_S)
        if (
            feed is None
            or not self._follower.sound
            or feed.closed
            or (feed.session, feed.sent_index) != (session.session, session.index)
        ):
            raise Unavailable(f"{session.worker}'s feed was closed")
        return feed.collect()

    # Executors

    async def _work(self, wanted: work.WorkWanted) -> work.Work:
        await self._reach(wanted.after)
        await self._wait(
            lambda: (
                self._dispatcher.newest_index > wanted.after or 0 < wanted.through <= self._gate.clock.index
            )
        )
        return self._dispatcher.work(wanted)

    async def _pages(self, wanted: work.PagesWanted) -> work.Pages:
        await self._reach(wanted.index)
        return self._dispatcher.pages(wanted)

    # Gateways

    async def _settings(self, known: api.Known) -> api.Settings | None:
        await self._reach(known.index)
        outdated = known.version != self._gate.world.version
        if not await self._wait(lambda: outdated or self._ordered_index > known.index):
            return None
        return self._present_settings()

    def _present_settings(self) -> api.Settings:
        world, memory = self._gate.world, self._gate.memory
        return api.Settings(
            self._gate.clock.index,
            memory.controls,
            memory.roster.machines,
            world.version,
            world.policy,
            memory.policy_text,
        )

    async def _decisions(self, read: api.Read) -> api.Decisions:
        await self._reach(read.index)
        await self._released(read.index)
        if read.wait_s:
            await self._wait(lambda: self._fold.decisions_released > read.after, read.wait_s)
        total, index = self._fold.decisions_released, self._fold.confirmer.released
        lines, looked_to = await self._reader.decisions(read, total)
        return api.Decisions(lines, total, index, looked_to)

    async def _action(self, lookup: api.ActionLookup) -> bytes | None:
        await self._reach(lookup.index)
        if act := self._gate.arbiter.targets.live.get(lookup.id):
            return msgspec.json.encode(act)
        return await self._reader.finished_action(lookup.number)

    async def _answer(self, lookup: api.Lookup) -> Answer | None:
        answer = await self._logged_answer(lookup)
        await self._confirmed(lookup.index)  # Even a refusal must not be set aside later.
        return answer

    async def _patch_answers(self, lookups: list[api.Lookup]) -> list[Answer | None]:
        """A patch's answer is fixed at its own position, so it waits for no later output to be confirmed."""
        for first in lookups[:1]:
            await self._reach(first.index)
            await self._confirmed(first.index)
        confirmed = takewhile(lambda one: one.index <= self._fold.confirmer.confirmed, lookups)
        return [await self._logged_answer(lookup) for lookup in confirmed]

    async def _logged_answer(self, lookup: api.Lookup) -> Answer | None:
        await self._reach(lookup.index)
        if lookup.index in self._fold.attested.set_aside:
            cause = "the gates failed on this order, so it was set aside and all actions were stopped"
            return Answer(error="invalid", message=cause)
        return self._gate.memory.answers.get(lookup.number)

    async def _news(self, wanted: api.NewsWanted) -> dict[str, object]:
        await self._reach(max(wanted.index, wanted.cursor.aliases))
        cursor, confirmer, ordered = wanted.cursor, self._fold.confirmer, self._ordered_index
        names, must_be_confirmed, whole = self._names.after(cursor, max(confirmer.confirmed, wanted.numbers))
        names = replace(names, cursor=replace(names.cursor, settings=self._gate.clock.index))
        has_settings = cursor.epoch == confirmer.epoch and cursor.settings >= ordered
        # Settings change in place, so they are encoded before any wait.
        settings = msgspec.Raw(msgspec.msgpack.encode(None if has_settings else self._present_settings()))
        self._ask_for_marks(self._names.changed_index)  # So that the next answer has those numbers.
        if whole:
            names = replace(names, whole=await asyncio.to_thread(whole))
        await self._confirmed(must_be_confirmed)
        await self._released(0 if has_settings else ordered)
        return {"names": names, "settings": settings}

    async def _closed_catalog(self, version: int) -> bytes | None:
        """Any version that a frame can name has been confirmed, and later entries only add names to it."""
        return await self._reader.closed_catalog(version)

    async def _overview(self, index: int) -> api.Overview:
        await self._reach(index)
        return overview(self._gate)

    async def _world(self, index: int) -> bytes:
        await self._reach(index)
        pack = self._gate.world.pack_later()
        await self._released(self._gate.clock.index)
        return await asyncio.to_thread(pack)

    async def _series(self, about: api.About) -> list[int]:
        world = self._gate.world
        if about.signal not in world.policy.signals:
            raise Unavailable(f"{self._name}'s gate does not know the signal {about.signal!r} yet")
        return series_about(world, about.signal, about.subject)

    async def _retractions(self, index: int) -> list[Retracted]:
        await self._reach(index)
        return [Retracted(*one) for one in self._gate.memory.retractions.items()]


_Table = dict[Method[Any, Any], Callable[[Queries, Any], Awaitable[object]]]
HELD: _Table = {
    api.ASSIGNMENT: Queries._assignment,
    work.WORK: Queries._work,
    work.PAGES: Queries._pages,
    api.SETTINGS: Queries._settings,
    api.ACTION: Queries._action,
    api.ANSWER: Queries._answer,
    api.OVERVIEW: Queries._overview,
    api.SERIES: Queries._series,
    api.RETRACTIONS: Queries._retractions,
}
"""Each answers from the gate's present state, and `Queries.answer` holds that back until it is confirmed."""
UNHELD: _Table = {
    api.OPEN_FEED: Queries._open_feed,
    api.PULL_FEED: Queries._pull_feed,
    api.REACH: Queries._reach,
    api.PATCH_ANSWERS: Queries._patch_answers,
    api.NEWS: Queries._news,  # It holds back what it must by itself.
    api.WORLD: Queries._world,  # So does this.
    api.CLOSED_CATALOG: Queries._closed_catalog,
    api.DECISIONS: Queries._decisions,  # It reads only those that have been released.
}
