"""The gate process: starts from the newest seal, follows the log, and starts over whenever it has to.

It keeps no checkpoint of its own. It loads only snapshots that the log's seals name, so its state can never
be ahead of the log, or belong to another one.
"""

import asyncio
import contextlib
import gc
import logging
import sys
import time
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Any, NoReturn

from galewatch.cluster.config import LocalMachine, Port
from galewatch.errors import Unavailable
from galewatch.gate import api, checkpoint, records
from galewatch.gate.children.api import ChildStart
from galewatch.gate.children.processes import ChildFailure, ChildProcesses
from galewatch.gate.client import GateClient
from galewatch.gate.gate import Gate
from galewatch.gate.history import cadence, index
from galewatch.gate.history.files import Files
from galewatch.gate.history.reader import HistoryReader
from galewatch.gate.history.repair import Repair
from galewatch.gate.history.rows import History
from galewatch.gate.history.snapshot import Sealed
from galewatch.gate.server.confirmer import Diverged, StartOver
from galewatch.gate.server.fold import ApplyProgress, Failed, GateFold
from galewatch.gate.server.follower import GateFollower, SingleProcessFollower, attest
from galewatch.gate.server.handover import REASON_CHARACTERS_MAX, HandOver, load
from galewatch.gate.server.layout import Layout, reasons_itself
from galewatch.gate.server.multi_process_follower import MultiProcessFollower, PartDown
from galewatch.gate.server.queries import HELD, UNHELD, Queries
from galewatch.gate.server.suspects import Suspects
from galewatch.gate.view.view import GateView
from galewatch.log.client import LogClient
from galewatch.log.entries import Entry
from galewatch.log.ledger.attestations import Attested, Failure, Mark, Seal
from galewatch.log.passes import SWITCH_INTERVAL_S
from galewatch.trouble import Trouble
from galewatch.watchdog import pulse
from galewatch.watchdog.watch import TROUBLE_FOR_S
from galewatch.wire.rpc import Method, Server
from galewatch_compat.old_folder import shut_out_earlier_releases

log = logging.getLogger(__name__)

RETRY_S = 0.05
WATCH_EVERY_S = 1.0
BEHIND_A_SEAL_S = 3.0
"""A gate that is behind a seal is timed for at least this long, to see whether loading that is quicker."""
SECOND_TRY_AFTER_S = 0.25
"""Time for the gates that can fold an entry to mark it, before those that cannot say so."""
FAILED_WAIT_S = 15.0
"""A gate that has logged a failure tries again after this long, if the log has not settled the matter."""
TROUBLE_AFTER_S = 45.0
"""Longer than a gate that fails alone may have to wait for the next seal, unless a storm puts that off."""
UNSEALED_S_MAX = 600.0
DIVERGENCES_TO_PAGE = 3
DIVERGENCES_WITHIN_S = 3600.0
CHILD_FAILURES_TO_PAGE, CHILD_FAILURES_WITHIN_S = 3, 120.0
LET_GO_AFTER_S = 2.0
"""By then no request still refers to a gate that was dropped, which holds the whole fleet in cycles."""


async def serve(local_machine: LocalMachine) -> NoReturn:
    sys.setswitchinterval(SWITCH_INTERVAL_S)
    await GateProcess(local_machine).run()


class _CannotStart(Unavailable):
    """The gate's other processes cannot. An older seal would not help."""


class GateProcess:
    def __init__(self, local_machine: LocalMachine) -> None:
        self._local_machine, self._name, self._log = (
            local_machine,
            local_machine.machine.name,
            LogClient(local_machine),
        )
        self._files, self._suspects = Files(local_machine.data), Suspects(local_machine.data)
        self._files.make_folder()
        self._index_files = Files(local_machine.data, index.FOLDER)
        self._repair = Repair(local_machine, self._files, self._log, GateClient(local_machine, self._log))
        self._hand_over = HandOver(local_machine, self._log, self._files, self._repair, self._set_back)
        self._started_from: str | None = None
        self._loading_s = 0.0
        """How long it last took to start from a seal whose files were at hand."""
        self._distrusted: set[str | None] = set()
        """The snapshots from which this gate came to disagree with the marks. None is the log's start."""
        self._layout = Layout(local_machine)
        self._child_processes: ChildProcesses | None = None
        self._follower: GateFollower | None = None
        self._child_failures: deque[tuple[float, ChildFailure]] = deque(maxlen=CHILD_FAILURES_TO_PAGE)
        self._queries: Queries | None = None
        self._setback: tuple[float, str] | None = None
        """Since when something has kept this gate from answering, and what did so last."""
        self._divergences: deque[float] = deque(maxlen=DIVERGENCES_TO_PAGE)

    async def run(self) -> NoReturn:
        server, repair = Server(self._local_machine), self._repair
        for method in *HELD, *UNHELD:
            server.on(method, partial(self._answer, method))
        server.on(api.STATUS, self._status)
        server.on(api.STANCE, self._stance)
        server.on(api.FILE, self._file)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(server.serve(Port.GATE))
            for job in repair.keep_repairing, repair.keep_scrubbing, repair.keep_archiving:
                tasks.create_task(job())
            while True:
                await self._fold_once()
                asyncio.get_running_loop().call_later(LET_GO_AFTER_S, gc.collect)

    async def _fold_once(self) -> None:
        started, restart = await self._load(), None
        try:
            # A task of its own: after a failed task group, Python 3.11.2's timeouts cancel theirs.
            await asyncio.create_task(self._follow(started))
        except* StartOver as raised:
            restart = _first_leaf(raised)
        await self._end_child_processes()
        if isinstance(restart, Failed):
            await self._after_failure(restart, started.fold.confirmer.epoch)
        elif isinstance(restart, Diverged):
            self._distrusted.add(self._started_from)
            self._divergences.append(asyncio.get_running_loop().time())
            self._set_back(f"it disagrees with its peers, and starts over: {restart}")
            await asyncio.sleep(WATCH_EVERY_S)
        elif isinstance(restart, PartDown):
            self._set_back(str(restart))
        else:
            log.info("starting over: %s", restart)

    async def _end_child_processes(self) -> None:
        child_processes, self._child_processes = self._child_processes, None
        if child_processes and (child_failure := await child_processes.stop()):
            self._child_failures.append((asyncio.get_running_loop().time(), child_failure))

    # Starting

    async def _attested(self) -> Attested:
        """As of now, and not of a member that is itself behind."""
        while True:
            with contextlib.suppress(Unavailable):
                attested = await self._log.attested((await self._log.barrier()).index)
                self._repair.seals = attested.seals
                return attested
            await asyncio.sleep(RETRY_S)

    async def _load(self) -> GateFollower:
        while True:
            attested = await self._attested()
            with contextlib.suppress(Unavailable):
                if await self._hand_over.is_due(attested):
                    await self._hand_over.take_part(attested)
                    continue
                if attested.confirmed and attested.rules > records.RULES:
                    self._set_back(
                        f"the cluster has moved on to rules {attested.rules}: upgrade this machine"
                    )
                else:
                    with contextlib.suppress(OSError):  # Three others are marked. The next start tries again.
                        await asyncio.to_thread(shut_out_earlier_releases, self._local_machine.data)
                    await self._hand_over.withdraw(attested)
                    if started := await self._from_newest_seal(attested):
                        return started
                    if attested.seals:
                        self._set_back(f"it cannot start from the snapshot {attested.seals[-1].snapshot}")
            await asyncio.sleep(2 * RETRY_S)

    async def _from_newest_seal(self, attested: Attested) -> GateFollower | None:
        """A snapshot may be nowhere, as after a restore, or be unsound. An older one only takes longer."""
        for seal in reversed(attested.seals):
            if seal.snapshot not in self._distrusted and (started := await self._from_seal(seal, attested)):
                self._started_from = seal.snapshot
                return started
        if None in self._distrusted or attested.needs_a_seal:
            self._distrusted.clear()  # Nothing is left to try, so the fault may have been this process's own.
            return None
        self._started_from = None
        if shards := self._layout.begin(0):
            return await self._with_crew(shards, attested, None, History(), {})
        return self._alone(attested, 0, History(), Gate())

    async def _from_seal(self, seal: Seal, attested: Attested) -> GateFollower | None:
        try:
            unkept, began = await self._repair.gather(seal.snapshot), time.monotonic()
            sealed = await asyncio.to_thread(
                Sealed, seal.snapshot, partial(self._files.content, unkept=unkept)
            )
            if shards := self._layout.begin(checkpoint.live_series(sealed)):
                history = await asyncio.to_thread(sealed.history)
                started = await self._with_crew(shards, attested, seal, history, unkept)
            else:
                started = self._alone(attested, seal.number, *await asyncio.to_thread(load, sealed))
            self._loading_s = time.monotonic() - began
            return started
        except _CannotStart:
            raise
        except Exception as error:
            if not isinstance(error, Unavailable):
                self._distrusted.add(seal.snapshot)
            log.warning("passing over the seal at position %d: %r", seal.position, error)
            return None

    def _alone(self, attested: Attested, period: int, history: History, gate: Gate) -> GateFollower:
        fold = GateFold(self._name, attested, gate, history, period, *self._suspects.ranges)
        return SingleProcessFollower(fold, self._log, self._files, self._repair, self._suspects)

    async def _with_crew(
        self, shards: int, attested: Attested, seal: Seal | None, history: History, unkept: dict[str, bytes]
    ) -> GateFollower:
        child_processes = self._child_processes = ChildProcesses(self._local_machine, shards)
        manifest, period = (seal.snapshot, seal.number) if seal else (None, 0)
        try:
            first = await child_processes.start(
                ChildStart(manifest, unkept, attested.epoch, attested.taken_over_at, attested.stepwise)
            )
            view = await asyncio.to_thread(GateView, first)
        except Exception as error:
            await self._end_child_processes()
            if seal and not isinstance(error, Unavailable | OSError):
                raise
            self._set_back(str(error))
            await asyncio.sleep(WATCH_EVERY_S)
            raise _CannotStart from error
        progress = ApplyProgress(self._name, attested, view, history, period, *self._suspects.ranges)
        return MultiProcessFollower(
            child_processes, progress, self._log, self._files, self._repair, self._suspects
        )

    # Following

    async def _follow(self, follower: GateFollower) -> None:
        started = follower.fold
        self._follower, self._repair.history = follower, started.history
        pulse.beat()  # Its start is over, so an entry that it spins on earns its successor no more time.
        follower.on_read = partial(self._foresee_layout, started.view)
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._answer_once_current(follower, started.attested.index))
                tasks.create_task(follower.run())
                pulse.vital(tasks.create_task(self._watch(follower)))
                tasks.create_task(self._review_layout(follower))
        finally:
            self._follower = self._queries = None
            follower.sound = False
            follower.notifier.notify()

    async def _answer_once_current(self, follower: GateFollower, head: int) -> NoReturn:
        """By then it is past the start of its epoch, so a caller from an earlier epoch is told everything."""
        view = follower.fold.view
        while not await follower.notifier.wait(lambda: view.clock.index >= head, api.WAIT_S):
            pass
        reader = HistoryReader(follower.fold.history, self._repair.content, self._index_files)
        self._queries = Queries(self._name, follower, reader)
        self._setback = None
        log.info("this gate is current, with %d other processes", len(follower.parts()))
        await reader.index.keep_up()

    def _foresee_layout(self, view: GateView, entries: list[Entry]) -> None:
        if not view.version and self._layout.foresee(entries):
            raise StartOver(f"the first inventory calls for {self._layout.shards} shards")

    async def _review_layout(self, follower: GateFollower) -> NoReturn:
        view = follower.fold.view
        while True:
            await asyncio.sleep(WATCH_EVERY_S)
            reasons = reasons_itself(self._local_machine.machine, view.roster.machines)
            fleet = await follower.query_router.live_series(), reasons
            if self._queries and await self._layout.review(*fleet, view.clock.steady):
                raise StartOver(f"the fleet calls for {self._layout.shards} shards")

    async def _watch(self, follower: GateFollower) -> NoReturn:
        """Looks past a backlog, and past entries that cannot be read because their archive is down.

        A part that is not running is left to its watch, so that it is paged for if it hangs.
        """
        started = follower.fold
        while True:
            await asyncio.sleep(WATCH_EVERY_S)
            latest = await self._attested()
            if latest.epoch != started.confirmer.epoch:
                raise StartOver(f"epoch {latest.epoch} has begun")
            if latest.sealed > started.view.clock.index and latest.seals[-1].snapshot not in self._distrusted:
                is_far = await is_far_behind(lambda: started.view.clock.index, latest.sealed, self._loading_s)
                all_run = all(part.is_running for part in follower.parts())
                if is_far and all_run and self._repair.holds(latest.seals[-1].snapshot):
                    raise StartOver(f"it is far behind the seal at position {latest.seals[-1].position}")

    async def _after_failure(self, failed: Failed, epoch: int) -> None:
        first, last = failed.indexes[0], failed.indexes[-1]
        log.error("failed on entries %d to %d", first, last, exc_info=failed.__cause__)
        self._set_back(f"it cannot fold the log's entry {first}: {failed}"[:REASON_CHARACTERS_MAX])
        with contextlib.suppress(Unavailable):
            if not self._suspects.blame(failed.indexes, failed.has_died):
                await attest(self._log, Mark(self._name, epoch, wanted=last))
                await asyncio.sleep(SECOND_TRY_AFTER_S)
                return
            reason = str(failed)[:REASON_CHARACTERS_MAX]
            failure = Failure(self._name, epoch, first, reason, failed.has_waiting)
            await attest(self._log, (await self._attested()).to_log(failure))
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(FAILED_WAIT_S):
                    while (attested := await self._attested()).epoch == epoch and attested.sealed < first:
                        await asyncio.sleep(RETRY_S)

    def _set_back(self, cause: str) -> None:
        if self._setback is None or self._setback[1] != cause:
            log.warning("this gate does not answer: %s", cause)
        self._setback = self._setback[0] if self._setback else asyncio.get_running_loop().time(), cause

    # Answering

    async def _answer(self, method: Method[Any, Any], request: object) -> object:
        if self._queries is None:
            raise api.not_folding(self._name, self._why_not())
        return await self._queries.answer(method, request)

    def _why_not(self) -> str:
        return self._setback[1] if self._setback else "it is catching up with the log"

    async def _file(self, wanted: tuple[str, int]) -> bytes | None:
        return await asyncio.to_thread(self._files.piece, *wanted, api.FILE_PIECE_BYTES)

    async def _status(self, _: None) -> api.GateStatus:
        troubles, running = self._troubles(), self._follower
        if running is None and not troubles:
            raise api.not_folding(self._name, self._why_not())
        if running is None:
            return api.GateStatus(troubles=troubles)
        view, seals = running.fold.view, self._repair.seals
        return api.GateStatus(
            view.clock.index,
            view.clock.position,
            view.clock.time,
            running.fold.decisions_released,
            view.digest,
            self._queries is not None and self._repair.complete,
            view.version,
            seals[-1].position if seals else 0,
            records.RULES,
            troubles,
            running.parts(),
        )

    async def _stance(self, _: None) -> api.LayoutStatus:
        return self._layout.stance(is_current=self._queries is not None)

    def _troubles(self) -> list[Trouble]:
        troubles, seals, now = self._repair.troubles, self._repair.seals, asyncio.get_running_loop().time()
        if sum(now - then < DIVERGENCES_WITHIN_S for then in self._divergences) >= DIVERGENCES_TO_PAGE:
            summary = f"The gate of {self._name} keeps disagreeing with its peers: check its RAM and install"
            troubles.append(Trouble("gate_diverges", summary))
        if self._setback and now - self._setback[0] > TROUBLE_AFTER_S:
            troubles.append(Trouble("gate_down", f"The gate of {self._name} is down: {self._setback[1]}"))
        if (
            sum(now - then < CHILD_FAILURES_WITHIN_S for then, _ in self._child_failures)
            >= CHILD_FAILURES_TO_PAGE
        ):
            _, last = self._child_failures[-1]
            summary = f"The gate of {self._name} keeps starting over. The last time, {last.cause}"
            troubles.append(Trouble("gate_part_failing", summary))
        if hangs := [
            child_failure.cause
            for then, child_failure in self._child_failures
            if child_failure.hang and now - then < TROUBLE_FOR_S
        ]:
            troubles.append(Trouble("gate_silent", f"The gate of {self._name} starts over: {hangs[-1]}"))
        for part in self._follower.parts() if self._follower else ():
            if part.behind_s > TROUBLE_AFTER_S:
                summary = f"The gate of {self._name} is behind, because its {part.name} cannot keep up"
                troubles.append(Trouble("gate_behind", summary))
        sealed_at = seals[-1].number * cadence.SEAL_EVERY_S if seals else 0
        if self._follower and self._follower.fold.view.clock.steady - sealed_at > UNSEALED_S_MAX:
            summary = "No three gates have agreed on a snapshot for ten minutes, so a restart will be slow"
            troubles.append(Trouble("no_seal", summary))
        return troubles


async def is_far_behind(folded: Callable[[], int], sealed: int, loading_s: float) -> bool:
    """Whether a gate, at its present pace, would take longer to reach a seal than to load it.

    A large gate is behind again by the time that it has loaded one. If it then loaded the next regardless,
    it might never be current.
    """
    before = folded()
    await asyncio.sleep(timed_s := min(max(BEHIND_A_SEAL_S, loading_s / 2), pulse.ASLEEP_S_MAX / 2))
    return (sealed - folded()) * timed_s > (folded() - before) * loading_s


def _first_leaf(group: BaseException) -> BaseException:
    return _first_leaf(group.exceptions[0]) if isinstance(group, BaseExceptionGroup) else group
