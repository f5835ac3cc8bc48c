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
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any, NoReturn

from galewatch.cluster.config import LocalMachine, Machine, Port
from galewatch.errors import InvalidInput, Unavailable
from galewatch.gate import api, checkpoint, records
from galewatch.gate.client import GateClient
from galewatch.gate.gate import Gate
from galewatch.gate.history import cadence, files, index
from galewatch.gate.history.files import Files
from galewatch.gate.history.reader import HistoryReader
from galewatch.gate.history.repair import Repair
from galewatch.gate.history.rows import History
from galewatch.gate.history.snapshot import Sealed
from galewatch.gate.pipeline.api import Epoch, PartFailure, Pipeline
from galewatch.gate.pipeline.control import STORE_FILE
from galewatch.gate.pipeline.local import LocalPipeline
from galewatch.gate.pipeline.placement import Zone
from galewatch.gate.pipeline.processes import ProcessPipeline
from galewatch.gate.server.confirmer import Diverged, StartOver
from galewatch.gate.server.fold import ApplyProgress, Failed
from galewatch.gate.server.follower import GateFollower, PartDown, attest
from galewatch.gate.server.handover import REASON_CHARACTERS_MAX, HandOver, load
from galewatch.gate.server.layout import LayoutChooser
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
LOADING_S_PER_SERIES = 1e-6
"""About what a quiet machine takes. A gate may have loaded no seal yet, or only one of a smaller fleet."""
MENDING_LOOKS_MAX = 10
"""A gate whose new shard is catching up gets so many looks, before it gives up its other parts for a seal."""
SECOND_TRY_AFTER_S = 0.25
"""Time for the gates that can fold an entry to mark it, before those that cannot say so."""
FAILED_WAIT_S = 15.0
"""A gate that has logged a failure tries again after this long, if the log has not settled the matter."""
TROUBLE_AFTER_S = 45.0
"""Longer than a gate that fails alone may have to wait for the next seal, unless a storm puts that off."""
UNSEALED_S_MAX = 600.0
DIVERGENCES_TO_PAGE = 3
DIVERGENCES_WITHIN_S = 3600.0
PART_FAILURES_TO_PAGE, PART_FAILURES_WITHIN_S = 3, 120.0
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
        self._storing = ThreadPoolExecutor(1, "storing")
        """Files are written one at a time. A seal's would take all of the loop's threads to wait in."""
        self._index_files = Files(local_machine.data, index.FOLDER)
        self._repair = Repair(local_machine, self._files, self._log, GateClient(local_machine, self._log))
        self._hand_over = HandOver(local_machine, self._log, self._files, self._repair, self._set_back)
        self._started_from: str | None = None
        self._loading_s = 0.0
        """How long it last took to start from a seal whose files were at hand."""
        self._distrusted: set[str | None] = set()
        """The snapshots from which this gate came to disagree with the marks. None is the log's start."""
        self._layout = LayoutChooser(local_machine)
        self._pipeline: Pipeline | None = None
        self._unkept: dict[str, bytes] = {}
        """While the gate starts: the files of its seal for which the disk had no room."""
        self._follower: GateFollower | None = None
        self._part_failures = deque[tuple[float, str, bool]](maxlen=PART_FAILURES_TO_PAGE)
        """When each was, its cause, and whether the part hung."""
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
        server.on(STORE_FILE, self._store_file)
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
        await self._stop_pipeline()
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

    async def _stop_pipeline(self) -> None:
        pipeline, self._pipeline = self._pipeline, None
        self._repair.in_use = lambda: None
        if pipeline:
            await pipeline.stop()

    def _note_part_failure(self, machine: Machine, failure: PartFailure) -> None:
        self._layout.note_failure(machine, failure)
        self._part_failures.append((asyncio.get_running_loop().time(), str(failure), failure.has_hung))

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
        return await self._start(attested, None, None)

    async def _from_seal(self, seal: Seal, attested: Attested) -> GateFollower | None:
        try:
            self._unkept, began = await self._repair.gather(seal.snapshot), time.monotonic()
            content_of = partial(self._files.content, unkept=self._unkept)
            started = await self._start(
                attested, seal, await asyncio.to_thread(Sealed, seal.snapshot, content_of)
            )
            self._loading_s = time.monotonic() - began
            return started
        except _CannotStart:
            raise
        except Exception as error:
            if not isinstance(error, Unavailable):
                self._distrusted.add(seal.snapshot)
            log.warning("passing over the seal at position %d: %r", seal.position, error)
            return None
        finally:
            self._unkept = {}

    async def _start(self, attested: Attested, seal: Seal | None, sealed: Sealed | None) -> GateFollower:
        """With no seal, the gate stands before the log's first entry."""
        epoch = Epoch(attested.epoch, attested.taken_over_at, attested.stepwise)
        if zone := await self._layout.begin(checkpoint.live_series(sealed) if sealed else 0):
            history = await asyncio.to_thread(sealed.history) if sealed else History()
            self._pipeline = await self._start_processes(zone, epoch, seal)
        else:
            history, gate = await asyncio.to_thread(load, sealed) if sealed else (History(), Gate())
            self._pipeline = LocalPipeline(gate, epoch, self._files)
        period, suspects = seal.number if seal else 0, self._suspects
        progress = ApplyProgress(self._name, attested, self._pipeline.view, history, period, *suspects.ranges)
        return GateFollower(progress, self._pipeline, self._log, self._files, self._repair, suspects)

    async def _start_processes(self, zone: Zone, epoch: Epoch, seal: Seal | None) -> Pipeline:
        pipeline = ProcessPipeline(
            self._local_machine, self._layout.layout, zone, epoch, self._note_part_failure
        )
        self._repair.in_use = pipeline.manifest_in_use
        try:
            await pipeline.start(seal.snapshot if seal else None)
        except Exception as error:
            await pipeline.stop()
            has_raised = (
                error.has_raised
                if isinstance(error, PartFailure)
                else not isinstance(error, Unavailable | OSError)
            )
            if seal and has_raised:
                raise
            self._set_back(str(error))
            await asyncio.sleep(WATCH_EVERY_S)
            raise _CannotStart from error
        return pipeline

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
        if not view.version:
            self._layout.foresee(entries)

    async def _review_layout(self, follower: GateFollower) -> NoReturn:
        while True:
            await asyncio.sleep(WATCH_EVERY_S)
            if self._queries:
                await self._layout.review(follower.pipeline, await follower.query_router.live_series())

    async def _watch(self, follower: GateFollower) -> NoReturn:
        """Looks past a backlog, and past entries that cannot be read because their archive is down.

        A part that is not running is left to its watch, so that it is paged for if it hangs.
        """
        started, mending_looks = follower.fold, 0
        while True:
            await asyncio.sleep(WATCH_EVERY_S)
            mending_looks *= follower.pipeline.is_mending
            latest = await self._attested()
            if latest.epoch != started.confirmer.epoch:
                raise StartOver(f"epoch {latest.epoch} has begun")
            if latest.sealed > started.view.clock.index and latest.seals[-1].snapshot not in self._distrusted:
                loading_s = max(self._loading_s, LOADING_S_PER_SERIES * self._layout.series)
                is_far = await is_far_behind(lambda: started.view.clock.index, latest.sealed, loading_s)
                all_run = all(part.is_running for part in follower.parts())
                mending_looks += 1
                is_mending = follower.pipeline.is_mending and mending_looks < MENDING_LOOKS_MAX
                if is_far and all_run and not is_mending and self._repair.holds(latest.seals[-1].snapshot):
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
        name, offset = wanted
        if name in self._unkept:
            return self._unkept[name][offset : offset + api.FILE_PIECE_BYTES]
        return await asyncio.to_thread(self._files.piece, name, offset, api.FILE_PIECE_BYTES)

    async def _store_file(self, file: tuple[str, bytes]) -> None:
        if not files.is_name(file[0]):
            raise InvalidInput(f"{file[0]!r} cannot name a file of a seal")
        try:
            await asyncio.get_running_loop().run_in_executor(self._storing, self._files.copy_in, *file)
        except OSError as error:
            raise Unavailable(f"{self._name} cannot store {file[0]}: {error}") from None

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
            view.counts.open_slots,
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
        failures = self._part_failures
        if sum(now - then < PART_FAILURES_WITHIN_S for then, _, _ in failures) >= PART_FAILURES_TO_PAGE:
            summary = f"Parts of the gate of {self._name} keep failing. The last time, {failures[-1][1]}"
            troubles.append(Trouble("gate_part_failing", summary))
        if hangs := [cause for then, cause, has_hung in failures if has_hung and now - then < TROUBLE_FOR_S]:
            troubles.append(Trouble("gate_silent", f"The gate of {self._name} restarts a part: {hangs[-1]}"))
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
