"""Gives each worker its own part of the log's events, and of the gate's edits, standings and questions.

It holds the whole `World`, and applies each edit at its own position among the events. A worker's share is
the groups that the roster gives it, as of the end of each of the gate's updates.

Invariants:
- A share's portions hold all that follows its opening, once and in order, or it is closed.
- Two feeders that have dealt whole updates up to the same entry have given a worker the same slice. So it may
  change from one to the other there.
"""

import math
from bisect import bisect_left
from collections import deque
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple, cast

import msgspec
from msgspec.structs import replace

from galewatch.evidence.frames.opened import OpenedRun
from galewatch.evidence.frames.planning import RowPlanner
from galewatch.gate.api import FeedUpdate, WorkerSeat
from galewatch.gate.state.memory import Retracted
from galewatch.native.deal import CONSUMERS_MAX
from galewatch.policy.inventory import Patch
from galewatch.policy.patching.mover import Moved, Mover
from galewatch.policy.slices.audience import ByGroup, consumers_in
from galewatch.policy.slices.cut import Cut, by_cut
from galewatch.policy.slices.cutter import Cutter
from galewatch.policy.world import Edit, World, split_key
from galewatch.replica.beliefs.steps import BeliefStep
from galewatch.replica.causes.graph import Graph, Rewirer
from galewatch.replica.server.feeding.board import FeederCache
from galewatch.replica.server.feeding.portions import Portion, write_opening

QUEUED_BYTES_MAX = 64 << 20
QUEUED_S_MAX = 20.0
"""A worker that leaves more than either waiting loses its share, and opens a new one."""
LOADING_S_MAX = 120.0
"""In place of the last, until it first takes any: it loads its evidence before that."""
TAKEN_BYTES_MAX, TAKEN_ROWS_MAX = 2 << 20, 1_500_000
"""These bound one pull. The rows are all of the frames', among which the worker looks for its own."""
MOVED_SERVICES_MAX = 5000
"""A worker that gains and loses more at once opens a new share. A move takes Python for each service, during
which nobody is fed, and an opening does not."""

_NO_SEAT = WorkerSeat(None, [])


class _Queued(NamedTuple):
    """One portion."""

    last_index: int
    steady: float
    is_midway: bool
    rows: int
    encoded: bytes


class WorkerShare:
    """What one worker has yet to take."""

    def __init__(self, worker: str, start: int) -> None:
        self.worker, self.groups = worker, list[str]()
        self._portions = deque[_Queued]()
        self._start, self._is_midway, self._takes = start, False, 0

    @property
    def index(self) -> int:
        """How far it has been dealt."""
        return self._portions[-1].last_index if self._portions else self._start

    @property
    def is_overdue(self) -> bool:
        queued_s = self._portions[-1].steady - self._portions[0].steady if self._portions else 0
        queued_bytes = sum([len(portion.encoded) for portion in self._portions])
        return queued_bytes > QUEUED_BYTES_MAX or queued_s > (QUEUED_S_MAX if self._takes else LOADING_S_MAX)

    def add(self, portion: _Queued) -> None:
        self._portions.append(portion)

    def take(self, after: int) -> list[bytes] | None:
        """None unless the last portion that was taken ends at that very entry."""
        if after != self._start:
            return None
        taken, size, rows, self._takes = [], 0, 0, self._takes + 1
        while self._portions and size < TAKEN_BYTES_MAX and rows < TAKEN_ROWS_MAX:
            rows += self._portions[0].rows
            taken.append(self._pop())
            size += len(taken[-1])
        return taken

    def skip_to(self, index: int) -> bool:
        """Whether a worker can go on here, having had whole updates that far from another feeder."""
        while self._portions and self._portions[0].last_index <= index:
            self._pop()
        return self._start == index and not self._is_midway

    def _pop(self) -> bytes:
        portion = self._portions.popleft()
        self._start, self._is_midway = portion.last_index, portion.is_midway
        return portion.encoded


class _RoutingTable:
    """As many shares as one `Cutter` can serve, and what the present pass has for each."""

    def __init__(self, world: World, sends_frames: bool) -> None:
        self.shares: dict[int, WorkerShare] = {}
        self.cutter = Cutter(world, ByGroup({}))
        self.planner = RowPlanner(self.cutter, sends_frames)

    def reseat(self) -> dict[int, Cut]:
        return self.cutter.reseat(ByGroup({number: share.groups for number, share in self.shares.items()}))

    def begin(self, run: OpenedRun) -> None:
        self.planner.begin(run)
        self.arrived = list[str]()
        self.steps = {number: list[BeliefStep]() for number in self.shares}

    def give_all(self, step: BeliefStep) -> None:
        encoded = cast(
            BeliefStep, msgspec.Raw(msgspec.msgpack.encode(step))
        )  # Once, and not in every portion.
        for steps in self.steps.values():
            steps.append(encoded)

    def give(self, cuts: dict[int, Cut], at: Edit | FeedUpdate) -> None:
        for cut, numbers in by_cut(cuts):
            step = BeliefStep(at.position, at.time, cut)
            for number in numbers:
                self.steps[number].append(step)
        self.arrived += [name for cut in cuts.values() for name in cut.arrived]

    def give_move(self, edit: Edit, moved: Moved) -> None:
        service, joined, _, touched = moved
        if touched and (patch := edit.patch):
            self.give(self.cutter.cut(patch, touched), edit)
            return
        move: Any = service, edit.encoded_patch, joined  # It encodes as a `MoveCut`, and is quicker to make.
        for number in self.cutter.readers_of_move(service, joined):
            self.steps[number].append(BeliefStep(edit.position, edit.time, move))

    def tell(self, said: FeedUpdate, updates: dict[int, FeedUpdate]) -> None:
        """Adds each standing and question to the updates of those who read its target."""
        cutter, actions = self.cutter, self.cutter.world.policy.actions
        listeners = sum(1 << number for number in updates)
        for key in said.standings:  # The board's are packed, and most are for nobody here.
            for number in consumers_in(cutter.settled_reader_bits(*split_key(key)) & listeners):
                updates[number].standings[key] = said.standings[key]
                if key in said.shadow_standings:
                    updates[number].shadow_standings[key] = said.shadow_standings[key]
        for question in said.questions:
            kind, target = question.need
            readers = (
                cutter.settled_reader_bits(actions[kind].target, target) if kind in actions else listeners
            )
            for number in consumers_in(readers & listeners):
                updates[number].questions.append(question)


class WorkerShares:
    def __init__(self, world: World, first: FeedUpdate, sends_frames: bool = True) -> None:
        """Takes the world and the update with which a gate's feed opened. Unless it `sends_frames`, each
        worker must fetch those that its plans name."""
        self._sends_frames = sends_frames
        self._world, self._graph = world, Graph.of(world.topology)
        world.topology.is_brief, world.topology.has_history = True, False
        self._rewirer, self._mover = Rewirer(world.topology, self._graph), Mover(world.topology)
        self._tables: list[_RoutingTable] = []
        self._board, self._seats, self._last = FeederCache(), dict(first.seats), _bare(first)
        self._board.take(first)
        self._has_new_groups = self.is_midway = False
        """The last pass ended short of the gate's update. No share may be added until one reaches it."""

    @property
    def index(self) -> int:
        return self._last.index

    def __iter__(self) -> Iterator[WorkerShare]:
        return (share for table in self._tables for share in table.shares.values())

    def add(self, worker: str) -> WorkerShare:
        """Opens a share from here on, in place of any that the worker had."""
        share = WorkerShare(worker, self.index)
        share.groups = self._seats.get(worker, _NO_SEAT).groups
        for shares in (table.shares for table in self._tables):
            for number, old in shares.items():
                if old.worker == worker:  # Its groups have followed its seat, so its bits are right.
                    shares[number] = share
                    return share
        if (table := next((one for one in self._tables if len(one.shares) < CONSUMERS_MAX), None)) is None:
            self._tables.append(table := _RoutingTable(self._world, self._sends_frames))
        table.shares[number := min(set(range(CONSUMERS_MAX)) - table.shares.keys())] = share
        table.cutter.add_consumer(number, share.groups)
        table.planner.admit(number)
        return share

    def opening(self, share: WorkerShare) -> Iterator[bytes]:
        """For a share that has just been added."""
        table, number = next((t, n) for t in self._tables for n, its in t.shares.items() if its is share)
        first = replace(_bare(self._last), groups=share.groups)
        table.tell(self._board.everything(first), {number: first})
        portion = Portion(first, [], self._seats.get(share.worker, _NO_SEAT).session, False)
        return write_opening(
            portion, table.planner.opening(number), table.cutter.opening(number), self._graph
        )

    def close(self, shares: Iterable[WorkerShare]) -> None:
        closed = set(shares)
        for table in self._tables:
            for number in [number for number, share in table.shares.items() if share in closed]:
                del table.shares[number]
                table.cutter.remove_consumer(number)
        self._tables = [table for table in self._tables if table.shares]

    def deal(self, update: FeedUpdate, run: OpenedRun, steady: float, is_midway: bool = False) -> None:
        """`run` has the log's events since the last update. `steady` is the steady time at this one."""
        self.close([share for share in self if self._would_move_too_much(share, update)])
        for table in self._tables:
            table.begin(run)
        are_deciders_new = self._follow_edits(update.edits, run)
        if update.edits:
            self._graph.follow(rewiring := self._rewirer.take())
            for table in self._tables:
                table.give_all(BeliefStep(update.position, update.time, rewiring=rewiring))
        self._board.take(update)
        self._seats.update(update.seats)
        self._last, self.is_midway = self._last.then(_bare(update)), is_midway
        for table in self._tables:
            self._serve(table, update, steady, are_deciders_new)
        self._has_new_groups &= is_midway
        self.close([share for share in self if share.is_overdue])

    def _would_move_too_much(self, share: WorkerShare, update: FeedUpdate) -> bool:
        if (seat := update.seats.get(share.worker)) is None:
            return False
        moved, world = len(set(seat.groups) ^ set(share.groups)), self._world
        return moved * len(world.targets["service"]) > MOVED_SERVICES_MAX * len(world.groups)

    def _route_before(self, position: int) -> None:
        for table in self._tables:
            table.planner.route_before(position)

    def _follow_edits(self, edits: list[Edit | Retracted], run: OpenedRun) -> bool:
        """Returns whether some hosts or tenants may have other deciders."""
        are_deciders_new, routed, move = False, 0, self._mover.move
        firsts = [*(frame.entry.first for frame in run.frames), math.inf]
        for edit in edits:
            if firsts[routed] < edit.position:
                self._settle()
                self._route_before(edit.position)
                routed = bisect_left(firsts, edit.position)
            if type(edit) is Edit and not edit.policy and (moved := move(edit.encoded_patch, edit.time)):
                for table in self._tables:
                    table.give_move(edit, moved)
            else:
                are_deciders_new |= self._follow(edit)
        self._settle()
        return are_deciders_new

    def _settle(self) -> None:
        if self._mover.has_unsettled:
            self._rewirer.note(Patch(), self._mover.settle(self._world).touched)

    def _follow(self, edit: Edit | Retracted) -> bool:
        """Returns whether some hosts or tenants may have other deciders."""
        if isinstance(edit, Retracted):
            for table in self._tables:
                table.give_all(BeliefStep(edit.position, 0, retracted=edit))
            return False
        if edit.policy:
            self._settle()
            self._world.free_dropped_signals(edit.policy, edit.time)
            self._world = self._world.with_policy(edit.policy)
            for table in self._tables:
                policy, cuts = table.cutter.follow_policy(self._world)
                table.give_all(BeliefStep(edit.position, edit.time, policy=policy))
                table.give(cuts, edit)
        if not (patch := edit.patch):
            return False
        if not self._world.topology.slots.has_room_for(patch):  # An epoch may close.
            self._settle()
        touched = self._world.apply(patch, edit.time)
        self._rewirer.note(patch, touched)
        self._has_new_groups |= bool(touched.new_groups)
        if touched.described:
            self._board.follow(self._world, touched)
        for table in self._tables:
            table.give(table.cutter.cut(patch, touched), edit)
        return bool(touched.new_groups and touched.regrouped)

    def _serve(self, table: _RoutingTable, update: FeedUpdate, steady: float, are_deciders_new: bool) -> None:
        updates = {number: replace(_bare(update), survey=update.survey) for number in table.shares}
        moved = list[int]()
        for number, share in table.shares.items() if update.seats else ():
            if (groups := self._seats.get(share.worker, _NO_SEAT).groups) != share.groups:
                share.groups, updates[number] = groups, replace(updates[number], groups=groups)
                moved.append(number)
        if moved or (self._has_new_groups and not self.is_midway):  # All have read a new group until now.
            table.give(table.reseat(), update)
        retold = {
            n: replace(updates.pop(n), is_whole=True) for n in (table.shares if are_deciders_new else moved)
        }
        table.tell(update, updates)
        if table.arrived:
            table.tell(self._board.about(table.arrived, self._world, update), updates)
        if retold:
            table.tell(self._board.everything(update), retold)
        plans = table.planner.finish()
        for number, own in (updates | retold).items():
            share, plan = table.shares[number], plans.get(number)
            session = self._seats.get(share.worker, _NO_SEAT).session
            encoded = msgspec.msgpack.encode(Portion(own, table.steps[number], session, self.is_midway, plan))
            rows = plan.range.rows if plan and plan.range else 0
            share.add(_Queued(own.index, steady, self.is_midway, rows, encoded))


def _bare(update: FeedUpdate) -> FeedUpdate:
    """With only what every worker is told alike."""
    return FeedUpdate(update.index, update.position, update.time, [], {}, [], unheeded=update.unheeded)
