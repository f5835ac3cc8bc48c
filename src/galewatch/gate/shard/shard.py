"""Some partitions that live in one process, and so share one fold of the evidence.

It hands each event, vote and patch to the partitions that it concerns, and gathers their batches. It reads
the clock and the roster, which follow from the log alone, and changes neither.
"""

from collections.abc import Callable, Collection, Iterable

import msgspec

from galewatch.cluster.config import ZONES
from galewatch.evidence.causes import Culprit
from galewatch.evidence.deploys import backlog, redeploys, scrapes
from galewatch.evidence.deploys.losses import losses, subject_of
from galewatch.evidence.deploys.releases import is_mere_repeat
from galewatch.evidence.observations import Observations, Observed
from galewatch.evidence.premises import Premises
from galewatch.gate.levels import Batch, Level, Silence, needs_touched
from galewatch.gate.records import Proposal, Report, Withdrawal
from galewatch.gate.shard.line import Lines
from galewatch.gate.shard.partition import Partition
from galewatch.gate.shard.polls import Dismissal, Electorate, Poll
from galewatch.gate.shard.watches import Watch, is_recovery
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.roster import Roster, Worker, replica_name
from galewatch.gate.support import Vote
from galewatch.gate.timers import NEVER
from galewatch.log.entries import Entry
from galewatch.policy.partitions import partition_of
from galewatch.policy.schema import Target
from galewatch.policy.topology import Touched
from galewatch.policy.world import Need, World

HOSTS_EVERY_S = 1.0
SILENCE_EVERY_S = 10.0
SUMMARY_CHARACTERS_MAX = 500


class Layout(msgspec.Struct, frozen=True):
    """Into how many partitions the fleet is cut, and which of them a shard runs."""

    partitions: int = 1
    own: Collection[int] | None = None
    """None for all."""


class ShardState(msgspec.Struct):
    """With `observed` alone, it is that of a shard which must be told to `examine_all`."""

    observed: Observed
    dismissals: dict[Need, Dismissal] = {}
    watches: dict[Need, Watch] = {}
    due: list[Need] = []
    silent_hosts: list[str] = []
    sessions: dict[str, str] = {}
    time: float = 0
    edited_at: dict[str, int] = {}
    lines: Lines = msgspec.field(default_factory=Lines)


def _awaited_states(world: World) -> dict[str, str | None]:
    """For each kind of action: the state that all its premises ask for. None if they differ."""
    states = {kind: {one.state for one in action.when} for kind, action in world.policy.actions.items()}
    return {kind: its.pop() if len(its) == 1 else None for kind, its in states.items()}


class Shard:
    def __init__(
        self, world: World, clock: Clock, roster: Roster, saved: ShardState | None, layout: Layout
    ) -> None:
        self._clock, self._roster, self._layout = clock, roster, layout
        self.dismissals = saved.dismissals if saved else {}
        """Of all its partitions. The dictionary is never replaced, and its values are never changed."""
        self._silent_hosts = set(saved.silent_hosts if saved else ())
        self.sessions = saved.sessions if saved else {}
        """Of the workers that are voting."""
        self.time = saved.time if saved else 0.0
        """Of the last step. The clock may be further on than the events that are being folded."""
        self._edited_at = saved.edited_at if saved else {}
        """Where each kind of action last changed its meaning."""
        self._lines = saved.lines if saved else Lines()
        self.asked: set[Need] = set()
        """Needs whose round or mood the replicas have yet to hear of."""
        self._is_patching = False
        self.is_halted = False
        """It folds the evidence, and works out no levels."""
        self.vetoed_since: Callable[[Need], float | None] = lambda _: None
        """From when a healthy run ends the need's veto, if it has one. It is asked only while halted."""
        self.awaited = _awaited_states(world)
        self.seen = Observations(world, self)
        if saved:
            self.seen.restore(saved.observed)
        numbers = range(layout.partitions) if layout.own is None else sorted(layout.own)
        watches: dict[int, dict[Need, Watch]] = {number: {} for number in numbers}
        for need, watch in saved.watches.items() if saved else ():
            watches[self._number_of(need)][need] = watch
        self._partitions = {number: Partition(self, its) for number, its in watches.items()}
        self.examine(saved.due if saved else ())

    def save(self) -> ShardState:
        due = sorted(need for partition in self._partitions.values() for need in partition.due)
        return ShardState(
            self.seen.save(),
            self.dismissals,
            self.watches,
            due,
            sorted(self._silent_hosts),
            self.sessions,
            self.time,
            self._edited_at,
            self._lines,
        )

    # Questions

    @property
    def watches(self) -> dict[Need, Watch]:
        return {need: its for one in self._partitions.values() for need, its in one.watches.items()}

    def poll(self, need: Need) -> Poll:
        watch = partition.watches.get(need) if (partition := self._partition_of(need)) else None
        return watch.poll if watch else Poll()

    @property
    def wakes_at(self) -> float:
        return min(partition.timers.next_at for partition in self._partitions.values())

    def electorate(self, need: Need) -> Electorate:
        deciders = self.seen.world.deciders(need)
        workers = [self._roster.workers[name] for name in self.sessions]
        alive = [sum(group in worker.groups for worker in workers) for group in deciders]
        return Electorate(ZONES * len(deciders), sum(alive), alive[0])

    def _partition_of(self, need: Need) -> Partition | None:
        """None if another shard has it."""
        return self._partitions.get(self._number_of(need))

    def _number_of(self, need: Need) -> int:
        action = self.seen.world.policy.actions.get(need.kind) if self._layout.partitions > 1 else None
        return self._number(action.target, need.target) if action else 0

    def _number(self, of: Target, target: str) -> int:
        return partition_of(of, target) % self._layout.partitions

    # Evidence

    def moved(self, series: int, position: int) -> None:
        if self.is_halted:
            self._moved_while_halted(series, position)
            return
        seen, world = self.seen, self.seen.world
        role = world.policy.signals[world.signal_of(series) or ""].role
        state = "firing" if role == "sample" and seen.fires(series) else "clear"
        # `state` is of all the signal's conditions together, so one may have cleared while another fires.
        may_be_mixed = state == "firing" and len(seen.tables.of_series(series)) > 1
        is_news = role == "deploy" and not is_mere_repeat(seen.histories.by_series.get(series, ()))
        if role == "deploy":
            self.examine(redeploys.needs_doubted(series, seen))
        for need in world.needs_reading(series):
            partition, awaited = self._partition_of(need), self.awaited[need.kind]
            if partition is None:
                continue
            if awaited == "firing" != state and not is_news and need not in partition.watches:
                continue  # A healthy pod has come or gone, say, or a healthy service repeated its version.
            if not self._is_patching and partition.may_wait(need) and backlog.follows_a_deploy(need, seen):
                self._lines.add(need, is_failing=role == "sample")
            elif not self._is_patching:
                may_have_gone = role == "sample" and (state != awaited or may_be_mixed)
                partition.moved(need, series, position, may_have_gone)
            elif not world.policy.actions[need.kind].undoes:  # A target that joins has nothing to undo.
                partition.due.add(need)  # Only an event is a recovery.

    def _moved_while_halted(self, series: int, position: int) -> None:
        """Only a recovery that ends a veto or a dismissal is looked for: it may be over by the `resume`."""
        if not self._is_patching:
            self.look_for_recoveries(self.seen.world.needs_reading(series), position)

    def look_for_recoveries(self, needs: Iterable[Need], position: int) -> None:
        """While it is halted."""
        for need in needs:
            since, partition = self.vetoed_since(need), self._partition_of(need)
            if partition is None or (since is None and need not in self.dismissals):
                continue
            found = Premises(need, self.seen, self.time)
            if not found.notices and is_recovery(found):
                self.dismissals.pop(need, None)
                if since is not None and is_recovery(found, since):
                    partition.recovered(need, position)

    def salvage(self, entry: Entry) -> bool:
        """As after a patch, the needs that they bear on are only looked at in the next step."""
        self._is_patching = True
        had_any = self.seen.salvage(entry)
        self._is_patching = False
        return had_any

    def examine(self, needs: Iterable[Need]) -> None:
        """Reads their evidence again at the next step."""
        for need in needs:
            if partition := self._partition_of(need):
                partition.due.add(need)

    def retell(self, needs: Iterable[Need]) -> None:
        """Tells their levels in this step, even those that seem not to have changed."""
        for need in needs:
            if partition := self._partition_of(need):
                partition.retell(need)

    def await_recoveries(self, needs: dict[Need, float]) -> None:
        """Tells when a whole healthy run from these times on has come, though no symptom was seen before."""
        for need, since in needs.items():
            if (partition := self._partition_of(need)) and self.seen.world.knows(need):
                partition.await_recovery(need, since)

    def forget_levels(self) -> None:
        """With the votes. `examine_all` and `retell` work them out again."""
        self._partitions = {number: Partition(self, {}) for number in self._partitions}

    def examine_all(self) -> None:
        """Whatever the evidence shows to be unwell. An undo's level takes `retell`."""
        self.examine(self.dismissals)
        for partition in self._partitions.values():
            partition.due.update(partition.watches)
        for series in self.seen.notable():
            self.examine(self.seen.world.needs_reading(series))
        topology = self.seen.world.topology
        self._examine_rollouts(slot for slot, one in topology.rollouts.items() if one.stalled)
        self._examine_scrapes([*topology.version_by_label, *topology.unconfirmed])

        for series, history in self.seen.histories.by_series.items():
            if Level(notices=history).ailing_since < NEVER:
                self.examine(self.seen.world.needs_reading(series))

    def _examine_rollouts(self, services: Iterable[int]) -> None:
        world = self.seen.world
        self.examine(
            need for slot in services for need in world.needs_on("service", world.catalog.services[slot])
        )

    def _examine_scrapes(self, services: Iterable[int]) -> None:
        topology = self.seen.world.topology
        self._examine_rollouts(one for one in services if scrapes.has_unheard_instances(topology, one))

    # Votes

    def hear(self, report: Report, worker: Worker) -> None:
        for gone in report.withdrawals:
            if (partition := self._partition_of(gone.need)) and (replica := self._replica(gone, worker)):
                partition.withdraw(gone.need, replica)
        for said in report.proposals:
            partition = self._partition_of(said.need)
            is_current = said.reasoned_at >= self._edited_at.get(said.need.kind, 0)
            if partition and is_current and (replica := self._replica(said, worker)):
                cause = self._cause_of(said)
                if said.shared and cause is None:
                    continue  # A finding about another need can only ever hold this one back.
                vote = Vote(
                    replica,
                    report.worker,
                    report.session,
                    self._clock.position,
                    said.act,
                    said.params,
                    said.call,
                    said.reasoned_at,
                    min(said.began, self._clock.time),
                    said.after,
                    said.round,
                    said.summary[:SUMMARY_CHARACTERS_MAX],
                    cause,
                    said.shared,
                )
                partition.vote(said.need, vote, said.dated_from)

    def _cause_of(self, said: Proposal) -> Culprit | None:
        """Only a no to a rollback can name one."""
        world = self.seen.world
        if said.cause is None or said.act or not world.policy.actions[said.need.kind].reverts_deploy_within_s:
            return None
        return said.cause if said.cause.could_explain(said.need.target, world) else None

    def _replica(self, said: Proposal | Withdrawal, worker: Worker) -> str | None:
        """None unless this worker runs a replica that has a seat on the need."""
        if not self.seen.world.knows(said.need):
            return None
        deciders = self.seen.world.deciders(said.need)
        if said.second and said.second not in deciders[1:]:
            return None
        group = said.second or deciders[0]
        return replica_name(group, worker.machine.zone) if group in worker.groups else None

    # Edits

    def follow_policy(self, world: World) -> None:
        """Votes on the kinds of action that it changes are void, even those still on their way."""
        changed, position = world.changed_kinds(self.seen.world), self._clock.position
        self.awaited = _awaited_states(world)
        self.seen.follow_policy(world, position)
        self._edited_at = {
            k: position if k in changed else self._edited_at.get(k, 0) for k in world.policy.actions
        }
        for need, watch in self.watches.items():
            if need.kind in changed:
                watch.poll.votes = {}
        self.examine_all()
        self.time = 0  # Silence is looked at again at once.

    def follow(self, touched: Touched) -> None:
        """A need with no watch stays as it was, unless the evidence says that its series moved."""
        world, position = self.seen.world, self._clock.position
        self._is_patching = True
        self.seen.follow(touched, position, self._clock.time)
        self._is_patching = False
        for partition in self._partitions.values():
            for need in needs_touched(world, touched, partition.watches):
                partition.patched(need, position)
        self._examine_rollouts(touched.rollouts)
        if world.topology.version_by_label or world.topology.unconfirmed:
            slots = world.targets["service"]
            self._examine_scrapes(slots[n] for of, n in touched.targets if of == "service" and n in slots)
            for host in touched.host_readiness:
                self._examine_scrapes(world.topology.services_of("host", host).tolist())
        # An undo may wait for its target's instances, of which some have come or gone.
        policy = world.policy
        for kind in world.undos.values():
            action = policy.actions[kind]
            if any(
                policy.signals[policy.conditions[p.condition].signal].of == "instance" for p in action.when
            ):
                self.examine(Need(kind, name) for of, name in touched.targets if of == action.target)

    def recheck_votes(self, series: Iterable[int]) -> None:
        """Some of their evidence has been retracted. No vote on it counts until its worker has heard so."""
        world = self.seen.world
        for need in (need for one in series if world.present[one] for need in world.needs_reading(one)):
            if partition := self._partition_of(need):
                partition.due.add(need)  # One that seemed healthy may owe a run again.
                if watch := partition.watches.get(need):
                    watch.patched_at = self._clock.position

    # The step

    def idle(self) -> None:
        """In place of `step`, while it is halted."""
        self.time = self._clock.time
        self.seen.expire(self.time, self._clock.position)

    def step(self) -> list[Batch]:
        """A batch for each partition that has news."""
        before, self.time, position = self.time, self._clock.time, self._clock.position
        self.seen.expire(self.time, position)
        self.examine(self._lines.take(self.time))
        if (sessions := self._roster.sessions(self._clock)) != self.sessions:
            self.sessions = sessions
            for partition in self._partitions.values():
                partition.count_again()
        batches = {
            number: Batch(number, position, levels)
            for number, partition in self._partitions.items()
            if (levels := partition.step(position))
        }
        if before // HOSTS_EVERY_S != self.time // HOSTS_EVERY_S:
            for host, is_silent in self._hosts_gone_or_back().items():
                if (number := self._number("host", host)) in self._partitions:
                    batches.setdefault(number, Batch(number, position)).silent_hosts[host] = is_silent
        if before // SILENCE_EVERY_S != self.time // SILENCE_EVERY_S and 0 in self._partitions:
            batches.setdefault(0, Batch(0, position)).silence = self._silence()
        return list(batches.values())

    def _hosts_gone_or_back(self) -> dict[str, bool]:
        """A host that will have fallen silent by the next look counts as silent now."""
        ahead_s = min(HOSTS_EVERY_S, self.seen.world.policy.unknown_after_s / 10)
        before, self._silent_hosts = self._silent_hosts, self.seen.silent_hosts(self.time + ahead_s)
        return {host: host in self._silent_hosts for host in sorted(before ^ self._silent_hosts)}

    def _silence(self) -> Silence:
        seen, time = self.seen, self.time
        crowded = [subject_of(series, seen) for series in seen.crowded(time)]
        outlived = [
            subject_of(series, seen)
            for series in seen.outlived_facts(time)
            if any(Premises(need, seen, time).symptoms() for need in seen.world.needs_reading(series))
        ]
        return Silence(seen.silence(time), list(losses(seen, time)), crowded, outlived)
