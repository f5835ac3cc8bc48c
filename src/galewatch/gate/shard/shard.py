"""Some partitions that live in one process, and so share one fold of the evidence.

It turns events, votes and patches into news of its own needs. It reads the clock and the roster, which follow
from the log alone, and changes neither.

Invariant: what it says and stores of a partition does not depend on which others it has. All that it knows of
the rest of the fleet is the view that the dealer last shared (`evidence/fleet.py`).
"""

from collections.abc import Collection, Iterable, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from galewatch.cluster.config import ZONES
from galewatch.evidence.causes import Culprit
from galewatch.evidence.conditions import silence
from galewatch.evidence.deploys.doubts import redeploys, scrapes
from galewatch.evidence.deploys.doubts.losses import losses, subject_of
from galewatch.evidence.deploys.releases import is_mere_repeat
from galewatch.evidence.deploys.updates import backlog
from galewatch.evidence.fleet import FleetView
from galewatch.evidence.frames.dealing import resolver_for
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.observations import Observations
from galewatch.evidence.premises import Premises
from galewatch.evidence.stored.numbers import SAME
from galewatch.evidence.stored.observed import Observed
from galewatch.gate.need_status import QUIET, NeedStatus
from galewatch.gate.news import HostsHeard, News, SilenceNews, repeated_services
from galewatch.gate.records import Proposal, Report, Withdrawal
from galewatch.gate.shard import symptom_checks
from galewatch.gate.shard.health import health_by_rule
from galewatch.gate.shard.leavers import Leaver, instance_symptoms, possible_leavers
from galewatch.gate.shard.line import Place, RollbackQueues
from galewatch.gate.shard.needs import ShardNeeds
from galewatch.gate.shard.polls import Dismissal, EligibleVoters, Poll, seat_beside
from galewatch.gate.shard.site_health import health_of_sites
from galewatch.gate.shard.state import Common, ShardState, partition_of_need
from galewatch.gate.shard.watches import NeedWatch, is_recovery
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.roster import Roster, RosterWorker, replica_name
from galewatch.gate.state_diff import TrackedDict
from galewatch.gate.support import ReplicaVote, seconds_beside_owner
from galewatch.gate.timers import NEVER
from galewatch.log.entries import Entry
from galewatch.policy.inventory import Patch
from galewatch.policy.items import Item
from galewatch.policy.partitions import PARTITIONS
from galewatch.policy.schema import Action, Target
from galewatch.policy.slices.audience import reads_across
from galewatch.policy.slices.slice import Slice
from galewatch.policy.topology import TARGETS, Touched
from galewatch.policy.world import Need, World

HOSTS_EVERY_S = 1.0
SILENCE_EVERY_S, SILENCE_OFFSET_S = 10.0, 2.0
"""The offset keeps this look out of the rounds of the fleet's surveys, which also read every series."""
SUMMARY_CHARACTERS_MAX = 500
EVERY_PARTITION = range(PARTITIONS)


def _awaited_states(world: World) -> dict[str, str | None]:
    """For each kind of action: the state that all its premises ask for. None if they differ."""
    states = {kind: {one.state for one in action.when} for kind, action in world.policy.actions.items()}
    return {kind: its.pop() if len(its) == 1 else None for kind, its in states.items()}


class _Reader(NamedTuple):
    """A kind of action that reads some signal."""

    kind: str
    action: Action
    awaited: str | None


class LastLook(msgspec.Struct):
    """What the evidence shows of the subjects that a patch is about to take away."""

    recovered: list[Need] = []
    """Those whose healthy run has come since they were last read."""
    leavers: list[Leaver] = []
    last_heard: dict[Need, float] = {}


def readable(entries: Sequence[Entry]) -> Samples | None:
    """Their events, or None if reading them fails."""
    try:
        return Samples.read(entries)
    except Exception:
        return None


class Shard:
    def __init__(
        self,
        part: Slice,
        clock: Clock,
        roster: Roster,
        saved: Iterable[ShardState] = (),
        own: Collection[int] = EVERY_PARTITION,
    ) -> None:
        """`saved` has what is common and its `own` partitions, and no others."""
        self._clock, self._roster, self._slice, self.own = clock, roster, part, frozenset(own)
        self.observations = Observations(
            part.world, self, numbers=SAME if part.is_whole else part, stands_alone=False, partitions=self.own
        )
        state = ShardState.joined(map(self._restore, saved))
        self._common = state.common or Common()
        self.dismissals: dict[Need, Dismissal]
        self.dismissals = self._dismissals = TrackedDict(state.dismissals, 0, set())
        self._lines = RollbackQueues(state.lines.values())
        self._departures: dict[Need, list[Item]] = {}
        self._healthy_departures: dict[Need, list[Item]] = {}
        """As in `News`, until the end of the round."""
        self.asked = set(state.watches)
        """Needs whose round or mood the replicas have yet to hear of."""
        self._voters: dict[tuple[str, bool], int] = {}
        """How many voting workers have each group, for the groups that have been asked about."""
        self._is_patching = False
        self.vetoed: dict[Need, float | None] | None = None
        """Set only while it is halted, and so works out no statuses. For each need under a veto: from when a
        healthy run ends that, if one does."""
        self._take_policy(part.world)
        self._health = health_by_rule(self.observations.tables, self.own)
        self._needs = ShardNeeds(self, state.watches)
        self.examine(state.due)

    def _restore(self, part: ShardState) -> ShardState:
        self.observations.restore(part.observed)
        return part

    def _take_policy(self, world: World) -> None:
        awaited, self._reads_across = _awaited_states(world), reads_across(world.policy)
        policy = world.policy
        readers = [_Reader(kind, action, awaited[kind]) for kind, action in policy.actions.items()]
        self._readers: dict[str | None, list[_Reader]] = {
            signal: [one for one in readers if signal in world.signals_of(one.kind)]
            for signal in policy.signals
        }
        self._undos_of_instances = [
            (kind, action.target)
            for kind, action in policy.actions.items()
            if action.undoes
            if any(
                policy.signals[policy.conditions[one.condition].signal].of == "instance"
                for one in action.when
            )
        ]
        self._may_doubt_others = any(
            policy.conditions[one.condition].reset_by_deploy
            for action in policy.actions.values()
            if not action.reverts_deploy_within_s
            for one in action.when
        )
        self._instance_symptoms = instance_symptoms(world)
        self._kinds_on: dict[str, list[str]] = {
            of: [one.kind for one in readers if one.action.target == of] for of in TARGETS
        }
        self.undo_kinds = {reader.kind for reader in readers if reader.action.undoes is not None}
        self.usually_holding = {one.kind for one in readers if one.action.undoes and one.awaited == "clear"}

    def state(self) -> ShardState:
        """All but the evidence."""
        due, lines = dict.fromkeys(self._needs.due), self._lines.places
        own = ShardState(Observed(), self.dismissals, self.watches, due, lines, self._common)
        return ShardState.joined([own])

    # Questions

    @property
    def time(self) -> float:
        return self._common.time

    @property
    def sessions(self) -> dict[str, str]:
        return self._common.sessions

    @property
    def watches(self) -> dict[Need, NeedWatch]:
        return self._needs.watches

    def poll(self, need: Need) -> Poll:
        return watch.poll if (watch := self.watches.get(need)) else Poll()

    @property
    def wakes_at(self) -> float:
        return self._needs.timers.next_at

    def eligible_voters(self, need: Need) -> EligibleVoters:
        world = self.observations.world
        alive = [self._voters_of(group) for group in world.deciders(need)]
        if seconds_beside_owner(world.policy.actions[need.kind]):
            alive += filter(None, [self._voters_of(world.owner(need), with_another=True)])
        return EligibleVoters(ZONES * len(alive), sum(alive), alive[0])

    def _voters_of(self, group: str, with_another: bool = False) -> int:
        """Counts the voting workers that have a group, or only those that have another group too."""
        if (count := self._voters.get((group, with_another))) is None:
            placed = (self._roster.workers[name].groups for name in self.sessions)
            count = sum(group in groups and len(groups) > with_another for groups in placed)
            self._voters[group, with_another] = count
        return count

    def forget_voters(self) -> None:
        """Call it when groups have moved, or other workers are voting."""
        self._voters.clear()

    def owns(self, need: Need) -> bool:
        """Its slice also has the hosts and tenants of other shards, with their facts."""
        return (
            len(self.own) == PARTITIONS or partition_of_need(need, self.observations.world.policy) in self.own
        )

    # Evidence

    def moved(self, series: int, position: int) -> None:
        if self.vetoed is not None:
            self._moved_while_halted(series, position)
            return
        observations, world, needs = self.observations, self.observations.world, self._needs
        if (
            not (readers := self._readers[signal := world.signal_of(series)])
            and signal != world.deploy_signal
        ):
            return
        tables, state, is_news = observations.tables.by_signal.get(signal or ""), "clear", False
        if tables:
            state = "firing" if observations.fires(series) else "clear"
        elif signal == world.deploy_signal:
            is_news = not is_mere_repeat(observations.histories.by_series.get(series, ()))
            if self._may_doubt_others:
                self.examine(redeploys.needs_doubted(series, observations))
        for kind, action, awaited in readers:
            need = Need(kind, target := world.subject_name(series, action.target))
            is_clearing_in_line = tables and awaited == "firing" != state and self._lines.is_failing(need)
            if is_clearing_in_line and not self._is_patching and not backlog.is_failing(need, observations):
                self._lines.recover(need)
                if needs.may_wait(need):
                    continue
            if awaited == "firing" != state and not is_news and need not in needs.watches:
                continue  # A healthy pod has come or gone, say, or a healthy service repeated its version.
            if target not in world.targets[action.target] or not (need in needs.watches or self.owns(need)):
                continue
            if self._is_patching:
                if not action.undoes:  # A target that joins has nothing to undo.
                    needs.due.add(need)  # Only an event is a recovery.
            elif (
                action.reverts_deploy_within_s
                and needs.may_wait(need)
                and backlog.follows_a_deploy(need, observations)
            ):
                if need not in needs.due:
                    self._lines.add(Place(position, need, is_failing=bool(tables)))
            elif action.reverts_deploy_within_s and observations.deploys.is_noting_a_repeat:
                needs.repeated(need)
            elif tables and (state != awaited or (state == "firing" and len(tables) > 1)):
                # `state` is of all the signal's conditions, so one may have cleared while another fires.
                needs.may_have_gone(need, series, position)
            else:
                needs.due.add(need)

    def _moved_while_halted(self, series: int, position: int) -> None:
        """Only a recovery that ends a veto or a dismissal is looked for: it may be over by the `resume`."""
        if not self._is_patching:
            self.look_for_recoveries(self.observations.world.needs_reading(series), position)

    def look_for_recoveries(self, needs: Iterable[Need], position: int) -> None:
        """While it is halted."""
        for need in filter(self.owns, needs):
            since = self.vetoed.get(need) if self.vetoed else None
            if since is None and need not in self.dismissals:
                continue
            found = Premises(need, self.observations, self.time)
            if not found.notices and is_recovery(found):
                self.dismissals.pop(need, None)
                if since is not None and is_recovery(found, since):
                    self._needs.recovered(found, position)

    def salvage(self, samples: Samples | None, position: int) -> bool:
        """Takes the facts and notices of the entry that begins at this position, or None if it is unreadable.
        As after a patch, the needs that they bear on are only looked at in the next step."""
        self._is_patching = True
        resolver = resolver_for(samples, self._slice) if samples else None
        had_any = self.observations.salvage(resolver, position, self._clock.time)
        self._is_patching = False
        return had_any

    def examine(self, needs: Iterable[Need]) -> None:
        """Reads their evidence again at the next step."""
        self._needs.due.update(filter(self.owns, needs))

    def is_backed_up(self) -> bool:
        """Tells whether failing rollbacks wait for more turns than their ration has."""
        return self._lines.is_backed_up(self.observations.rations, self._clock.time)

    def take_extra_turns(self, turns: int) -> None:
        """It hurries the verdicts now, or each need would be read both before its verdict and after."""
        self.examine(needs := self._lines.take_extra(self.observations.rations, turns))
        for need in filter(self.observations.world.knows, needs):
            backlog.hurry_if_failing(need, self.observations)

    def requested(self, need: Need) -> None:
        """A person has asked for its action."""
        if self.owns(need):
            self._needs.requested(need)

    def retell(self, needs: Iterable[Need]) -> None:
        """Tells their statuses in this step, even those that seem not to have changed."""
        for need in filter(self.owns, needs):
            self._needs.retell(need)

    def share(self, view: FleetView) -> None:
        """Takes the merged surveys of all shards. An undo's votes may be waiting for a sign of life."""
        self.observations.share(view, self._clock.time)
        undos = self.observations.world.undos.values()
        self.examine(
            need
            for need, watch in self.watches.items()
            if watch.poll.votes and not watch.told.symptoms and need.kind in undos
        )

    def await_recovery(self, need: Need) -> None:
        """Of a symptom that reads clear with no proof, as after a deploy. A healthy run changes no state."""
        self._needs.await_recovery(need, self._clock.time)

    def await_recoveries(self, vetoed: dict[Need, float]) -> None:
        """Tells when a whole healthy run from these times on has come, though no symptom was seen before.

        It takes every veto, after the statuses were lost.
        """
        for need in filter(self.owns, sorted(filter(self.observations.world.knows, vetoed))):
            self._needs.await_recovery(need, vetoed[need])

    def forget_statuses(self) -> None:
        """With the votes. `examine_all` and `retell` work them out again, but could not find the items."""
        self.asked.update(self.watches)
        kept = {
            need: NeedWatch(QUIET, Poll(), recalled=one.recalled, leavers_heard=one.leavers_heard)
            for need, one in self.watches.items()
            if one.recalled.traces or one.leavers_heard > QUIET.leavers_heard
        }
        self._needs = ShardNeeds(self, kept)

    def examine_all(self) -> None:
        """Whatever the evidence shows to be unwell. An undo's status takes `retell`."""
        self.examine([*self.dismissals, *self.watches])
        for series in self.observations.notable():
            self.examine(self.observations.world.needs_reading(series))
        topology = self.observations.world.topology
        self._examine_rollouts(slot for slot, one in topology.rollouts.items() if one.stalled)
        self._examine_scrapes([*topology.version_by_label, *topology.unconfirmed])

        for series in (timelines := self.observations.histories.by_series):
            if NeedStatus(notices=timelines.peek(series)).ailing_since < NEVER:
                self.examine(self.observations.world.needs_reading(series))

    def _examine_rollouts(self, services: Iterable[int]) -> None:
        world = self.observations.world
        self.examine(
            need for slot in services for need in world.needs_on("service", world.catalog.services[slot])
        )

    def _examine_scrapes(self, services: Iterable[int]) -> None:
        topology = self.observations.world.topology
        self._examine_rollouts(one for one in services if scrapes.has_unheard_instances(topology, one))

    # Votes

    def hear(self, report: Report, worker: RosterWorker) -> None:
        """The dealer has taken out any cause that the fleet does not have."""
        for gone in report.withdrawals:
            watch = self._needs.watches.get(gone.need)
            if watch and watch.poll.votes and (seat := self._seat(gone, worker)):
                self._needs.withdraw(gone.need, seat)
        for said in report.proposals:
            is_current = said.reasoned_at >= self._common.edited_at.get(said.need.kind, 0)
            is_own = said.need in self._needs.watches or self.owns(said.need)
            if is_own and is_current and (seat := self._seat(said, worker)):
                cause = said.cause and self._cause_of(said)
                if said.shared and cause is None:
                    # A finding about another need can only ever hold this one back. With no cause it is no
                    # vote, but it is still the replica's newest answer.
                    self._needs.withdraw(said.need, seat)
                    continue
                vote = ReplicaVote(
                    replica_name(said.second, worker.machine.zone) if said.second else seat,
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
                self._needs.vote(said.need, seat, vote, said.dated_from)

    def _cause_of(self, said: Proposal) -> Culprit | None:
        """Only a no to a rollback can name one. The dealer has checked that the inventory has it."""
        is_rollback = self.observations.world.policy.actions[said.need.kind].reverts_deploy_within_s
        return said.cause if is_rollback and not said.act else None

    def _seat(self, said: Proposal | Withdrawal, worker: RosterWorker) -> str | None:
        """Returns the key of the vote in its poll. None unless this worker's replica has that seat."""
        world, groups = self.observations.world, worker.groups
        if not world.knows(said.need):
            return None
        owner, *seconds = world.deciders(said.need)
        if not said.second or said.second in seconds:
            group = said.second or owner
            return replica_name(group, worker.machine.zone) if group in groups else None
        if not (seconds_beside_owner(world.policy.actions[said.need.kind]) and owner in groups):
            return None
        # A group may leave the inventory before its vote has been withdrawn.
        is_seated = said.second != owner and (said.second in groups or isinstance(said, Withdrawal))
        return seat_beside(owner, worker.machine.zone) if is_seated else None

    # Edits

    def follow_policy(self, world: World) -> None:
        """Votes on the kinds of action that it changes are void, even those still on their way."""
        changed, position = world.changed_kinds(self.observations.world), self._clock.position
        self._drop_kinds_without_heirs(world)
        self._take_policy(world)
        self.observations.follow_policy(world, position)
        self._health = health_by_rule(self.observations.tables, self.own)
        self._common.edited_at = {
            k: position if k in changed else self._common.edited_at.get(k, 0) for k in world.policy.actions
        }
        for need, watch in self.watches.items():
            if need.kind in changed:
                watch.poll.votes = {}
        self.examine_all()
        self._common.time = 0.0  # Silence is looked at again at once.

    def _drop_kinds_without_heirs(self, world: World) -> None:
        """A kind that has gone, or is now about another sort of target, may be another shard's."""
        old, new = self.observations.world.policy.actions, world.policy.actions
        gone = {kind for kind in old if kind not in new or new[kind].target != old[kind].target}
        for need in [need for need in {*self.watches, *self.dismissals} if need.kind in gone]:
            self._needs.drop(need)
        self._needs.due = {need for need in self._needs.due if need.kind in old and need.kind not in gone}
        self._lines = RollbackQueues(one for one in self._lines.places.values() if one.need.kind not in gone)

    def before_patch(self, patch: Patch) -> LastLook:
        """For `follow`. It changes nothing, since the patch may yet be refused."""
        look, watches, is_halted = LastLook(), self._needs.watches, self.vetoed is not None
        if self._instance_symptoms and (is_halted or watches):
            # A halted shard keeps no watches that would show which needs fail.
            is_wanted = self.owns if is_halted else watches.__contains__
            look.leavers += possible_leavers(patch, self._instance_symptoms, is_wanted, self.observations)
        if not watches:
            return look
        needs: set[Need] = set()
        for service in patch.services:
            self._add_watched_readers(service.id, needs)
        for update in patch.updates:
            self._add_watched_readers(update.service, needs)
        for name in patch.remove.services:
            self._add_watched_readers(name, needs)
        look.recovered += filter(self._needs.has_awaited_run, needs)
        for host in patch.remove.hosts:
            needs.update(self._watched_on("host", host))
        for tenant in patch.remove.tenants:
            needs.update(self._watched_on("tenant", tenant))
        for need in needs:
            if need.kind in self.observations.world.taking_out:
                found = Premises(need, self.observations, self.time)
                look.last_heard[need] = symptom_checks.last_heard(found)
        return look

    def _watched_on(self, of: str, target: str) -> list[Need]:
        """Lists a target's needs that have watches. Nearly all targets have none."""
        watches, watched = self._needs.watches, []
        for kind in self._kinds_on[of]:
            if (kind, target) in watches:  # A plain tuple equals the need, and is far quicker to make.
                watched.append(Need(kind, target))
        return watched

    def _add_watched_readers(self, service: str, needs: set[Need]) -> None:
        """Adds the needs that have watches, and read this service's instances."""
        needs.update(self._watched_on("service", service))
        world = self.observations.world
        for signal in world.policy.signals if self._reads_across else ():
            for series in world.series_about(signal, "service", service):
                needs.update(filter(self.watches.__contains__, world.needs_reading(series)))

    def is_unwatched(self, service: str) -> bool:
        """Tells whether `before_patch` would find nothing in a patch that only moves its instances."""
        return self.vetoed is None and not (self._reads_across or self._watched_on("service", service))

    def follow_calm_move(self, service: int, left: list[int], joined: list[int]) -> bool:
        """As `Observations.follow_calm_move`, for a service that `is_unwatched`."""
        topology = self.observations.world.topology
        if (
            self._undos_of_instances
            or service in topology.version_by_label
            or service in topology.unconfirmed
        ):
            return False
        self._is_patching = True
        is_calm = self.observations.follow_calm_move(
            service, left, joined, self._clock.position, self._clock.time
        )
        self._is_patching = False
        for health in self._health.values() if is_calm else ():
            health.follow_instances(left, joined)
        return is_calm

    def follow(self, touched: Touched, look: LastLook) -> None:
        """A need with no watch stays as it was, unless the evidence says that its series moved."""
        world, position = self.observations.world, self._clock.position
        for need in look.recovered:
            self._needs.confirm_recovery(need, position)
        if look.leavers or look.last_heard:
            self._note_leavers(touched, look)
        self._is_patching = True
        self.observations.follow(touched, position, self._clock.time)
        for health in self._health.values():
            health.follow(touched)
        self._is_patching = False
        for need in self._watched_among(touched.targets):
            of, is_known = world.policy.actions[need.kind].target, world.knows(need)
            # Instances that come and go bear on their host only if its actions read them.
            if of == "service" or (of, need.target) in touched.given or self._reads_across or not is_known:
                self._needs.patched(need, position)
        if world.sources:
            self._note_who_joined(touched)
        if touched.rollouts:
            self._examine_rollouts(touched.rollouts)
        if world.topology.version_by_label or world.topology.unconfirmed:
            slots = world.targets["service"]
            self._examine_scrapes(slots[n] for of, n in touched.targets if of == "service" and n in slots)
            for host in touched.host_readiness:
                self._examine_scrapes(world.topology.services_of("host", host).tolist())
        # An undo may wait for its target's instances, of which some have come or gone.
        for kind, target in self._undos_of_instances:
            self.examine(Need(kind, name) for of, name in touched.targets if of == target)

    def _watched_among(self, targets: Collection[tuple[Target, str]]) -> list[Need]:
        """Lists these targets' needs that have watches, at the cost of whichever of the two are fewer."""
        watches, actions = self._needs.watches, self.observations.world.policy.actions
        if len(targets) > len(watches):
            return [need for need in watches if (actions[need.kind].target, need.target) in targets]
        kinds_on = self._kinds_on
        return [Need(kind, name) for of, name in targets for kind in kinds_on[of] if (kind, name) in watches]

    def _note_leavers(self, touched: Touched, look: LastLook) -> None:
        left = set(touched.left["instance"])
        for instance in look.leavers:
            if instance.slot in left:
                told = self._departures if instance.fails else self._healthy_departures
                told.setdefault(instance.need, []).append(instance.item)
        for need, heard in look.last_heard.items():
            if heard < NEVER:
                self.watches[need].leavers_heard = max(heard, self.watches[need].leavers_heard)

    def _note_who_joined(self, touched: Touched) -> None:
        """An instance that leaves is judged on those that joined after its action was decided."""
        world, in_fleet, time = (
            self.observations.world,
            self.observations.fleet_instances,
            float(self._clock.time),
        )
        for kind in (kind for kind, one in world.policy.actions.items() if one.aimed_at == "instance"):
            for move in touched.moves:
                if (watch := self.watches.get(Need(kind, move.service))) and watch.recalled.traces:
                    watch.recalled = watch.recalled.with_move(
                        in_fleet(move.left), in_fleet(move.joined), time
                    )

    def recheck_votes(self, series: Iterable[int]) -> None:
        """Some of their evidence has been retracted. No vote on it counts until its worker has heard so."""
        world = self.observations.world
        for need in (need for one in series if world.present[one] for need in world.needs_reading(one)):
            self.examine([need])  # One that seemed healthy may owe a run again.
            if watch := self.watches.get(need):
                watch.patched_at = self._clock.position

    # The step

    def idle(self) -> None:
        """In place of `step`, while it is halted."""
        self._common.time = float(self._clock.time)
        self.observations.expire(self.time, self._clock.position)
        self._count_health()  # Or the changes would pile up for as long as it is halted.

    def refold(self) -> None:
        """In place of `step`, in a reopening. It works out no status, but hurries the same verdicts."""
        self.observations.expire(self._clock.time, self._clock.position)
        if self._lines.places:
            self.examine(self._lines.take(self.observations.rations, self._clock.time))
        due, self._needs.due = self._needs.due, set()
        for need in sorted(filter(self.observations.world.knows, due)):
            backlog.hurry_if_failing(need, self.observations)

    def _count_health(self) -> dict[str, dict[str, tuple[int, int]]]:
        return {name: health.count(self.time) for name, health in self._health.items()}

    def step(self) -> News:
        if self.vetoed is not None:
            return self._recoveries()
        before, common = self.time, self._common
        self.idle()
        time, position = self.time, self._clock.position
        if self._lines.places:
            self.examine(self._lines.take(self.observations.rations, time))
        if (sessions := self._roster.sessions(self._clock)) != common.sessions:
            self._needs.count_again({worker for worker, _ in sessions.items() ^ common.sessions.items()})
            common.sessions = sessions
            self.forget_voters()
        statuses, tallies = self._needs.step(position)
        news = self.news(statuses)
        news.tallies = tallies
        news.health, news.sites = self._count_health(), health_of_sites(self.observations, self.own)
        news.unwell = {name: health.unwell for name, health in self._health.items() if health.has_pools}
        if before // HOSTS_EVERY_S != time // HOSTS_EVERY_S:
            news.hosts = self._hosts_heard()
            if (before - SILENCE_OFFSET_S) // SILENCE_EVERY_S != (time - SILENCE_OFFSET_S) // SILENCE_EVERY_S:
                news.silence = self._silence()
        return news

    def _recoveries(self) -> News:
        """All that it tells while it is halted."""
        watches = sorted(self.watches.items())
        return self.news(
            {need: NeedStatus(went_at=one.went_at, went_ts=one.went_ts) for need, one in watches}
        )

    def news(self, statuses: dict[Need, NeedStatus]) -> News:
        """These statuses, with the dismissals and polls that have changed since the last news."""
        news, table = News(self._clock.position, statuses), self._dismissals
        news.repeated = repeated_services(statuses)
        if table.before:
            news.dismissals = {need: table.get(need) for need in sorted(table.before)}
            table.before.clear()
            table.appended.clear()
        if self._healthy_departures:
            news.healthy_departures = dict(sorted(self._healthy_departures.items()))
            self._healthy_departures = {}
        if self._departures:
            news.departures, self._departures = dict(sorted(self._departures.items())), {}
        if self.asked:
            polls = ((need, self.poll(need)) for need in sorted(self.asked))
            news.polls = {need: (poll.round, poll.mood) for need, poll in polls}
            self.asked.clear()
        return news

    def _hosts_heard(self) -> HostsHeard:
        """A host that will have fallen silent by the next look counts as silent now."""
        world = self.observations.world
        ahead_s = min(HOSTS_EVERY_S, world.policy.unknown_after_s / 10)
        is_heard, is_silent = silence.hosts_heard(self.observations.tables, self.time + ahead_s)
        return HostsHeard(*(np.packbits(bits, bitorder="little").tobytes() for bits in (is_heard, is_silent)))

    def _silence(self) -> SilenceNews:
        observations, time = self.observations, self.time
        crowded = [subject_of(series, observations) for series in observations.crowded(time)]
        outlived = [
            subject_of(series, observations)
            for series in observations.outlived_facts(time)
            for need in filter(self.owns, observations.world.needs_reading(series))
            if Premises(need, observations, time).symptoms()
        ]
        counts = observations.silence(time)
        return SilenceNews(
            counts,
            sorted(set(losses(observations, time))),
            sorted(set(crowded)),
            sorted(set(outlived)),
            two_clusters=observations.clusters.targets_in_doubt(self.owns),
            behind=sorted(
                {subject_of(series, observations) for series in silence.behind(observations.tables, time)}
            ),
            unheard=sorted(
                {subject_of(series, observations) for series in silence.unheard(observations.tables, time)}
            ),
            held_up=sorted({subject_of(series, observations) for series in observations.held_up(time)}),
        )
