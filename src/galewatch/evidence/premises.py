"""When an action is admissible: the one definition, which the gate and the replicas share.

It has two halves. `Premises` asks the evidence whether they hold, and knows nothing of actions. `plan` asks
whether past decisions and deploys leave the action open, and reads no samples. In the gate, a partition
computes the first and the arbiter the second.
"""

import math
from collections.abc import Container, Iterator, Mapping, Sequence
from itertools import islice
from typing import NamedTuple

import msgspec

from galewatch.evidence import clusters
from galewatch.evidence.causes import Excuse
from galewatch.evidence.conditions.conditions import is_a_pushed_sum
from galewatch.evidence.conditions.labels import hides_a_variant
from galewatch.evidence.deploys.census import Census, InstanceState
from galewatch.evidence.deploys.judging.look_back import error_dates
from galewatch.evidence.deploys.releases import (
    DeployNotice,
    Release,
    Rollback,
    Standard,
    changes,
    current_release,
    latest_coming,
    without_echoes,
)
from galewatch.evidence.frames.variants import Origin, origin_of
from galewatch.evidence.observations import Observations
from galewatch.policy.items import (
    WHOLE,
    Item,
)
from galewatch.policy.schema import Action, Params, share_of
from galewatch.policy.sites.stand_ins import is_stand_in
from galewatch.policy.world import Need

AGENT = "agent"
PROOF_PATIENCE_MAX_S = 300.0
"""A policy may allow a day of silence. The page for an unproven recovery must not wait so long."""


class Symptoms(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """An action's premises hold. One unbroken stretch of that is an *episode*."""

    since: tuple[int, ...]
    """For each premise, the position since which it has held without a break."""
    began: int
    """The position of the first sample of the run that made them true. No earlier call counts."""
    dated: float
    """The newest whole runs that show them hold no sample older than this `ts`. For a rollback, nor do
    they show older errors."""
    came_by: float = math.inf
    """They are a deploy's only if it had come by this `ts`. An alert may have begun before it. And a notice
    that repeats the version may follow a rollback, so that pods which were firing ran the restored one."""
    overrides: tuple[tuple[str, int], ...] = ()
    """Each of their conditions for which an override selects the target, with that one's number."""


class Premises:
    """What the evidence says of one need, at one moment. The inventory must have the need's target."""

    def __init__(
        self,
        need: Need,
        observations: Observations,
        time: float,
        censuses: list[Census] | None = None,
        variants: Mapping[str, Container[tuple[int, int]]] | None = None,
    ) -> None:
        """The last two narrow it to one item: see `items.py`."""
        self.need, self.observations, self.time, self.variants = need, observations, time, variants
        self.action = observations.world.policy.actions[need.kind]
        self._censuses = censuses
        self.notices = notices_for(need, observations)
        self.is_selected = not self.action.select or self.action.selects(
            observations.world.topology.labels_of(self.action.target, need.target)
        )
        if self.action.target == "tenant" and is_stand_in(need.target):
            self.is_selected = False

    @property
    def censuses(self) -> list[Census]:
        if self._censuses is None:
            self._censuses = self.observations.censuses.of(self.need)
        return self._censuses

    def witnesses(self, census: Census) -> list[InstanceState]:
        """The instances that bear a premise out, the longest-standing first."""
        if self.is_recovery(census):
            return [
                instance
                for instance in census.witnesses
                if not (self.is_unproven(census, instance.series) or self._lacks_a_run(census, instance))
            ]
        return census.witnesses

    def symptoms(self) -> Symptoms | None:
        if not self.is_selected:
            return None
        since, began, dated, came_by = [], 0, math.inf, math.inf
        for census in self.censuses:
            if not census.agreeing or len(witnesses := self.witnesses(census)) < (enough := census.enough):
                return None
            # The longest-standing instances make the premise true, so a flap in the rest voids nothing.
            since.append(witnesses[enough - 1].since)
            began = max(began, *[one.began for one in witnesses[:enough]])
            dated = min(dated, error_dates(census, witnesses, self.observations)[-enough])
            if len(self.notices) > 1:
                came_by = min(came_by, self._latest_deploy(census))
        return Symptoms(
            tuple(since),
            began,
            dated,
            came_by,
            tuple(self._overrides()) if self.observations.tables.has_overrides else (),
        )

    def changed_at(self) -> int:
        """Returns the position of the last change that may have made them hold with no new witness. A series
        whose only instance is a witness has made none."""
        observations = self.observations
        read = [
            member
            for census in self.censuses
            for series, instances in census.instances.items()
            if len(instances) > 1 or instances[0].pod or instances[0].state != census.premise.state
            for member, _ in observations.members(series, census.premise.condition)
        ]
        return max(map(observations.changed.item, read), default=0)

    def _overrides(self) -> Iterator[tuple[str, int]]:
        """A host's instances may have different ones. Then none is given."""
        tables = self.observations.tables
        for census in self.censuses:
            for name in self.observations.world.policy.members(census.premise.condition):
                if len((table := tables.by_condition[name]).rules) > 1:
                    series = list(islice(census.instances, 1 if self.action.target == "service" else None))
                    choice, *others = set(table.choices[tables.slots_of(series)].tolist())
                    if choice and not others:
                        yield name, choice - 1

    def _latest_deploy(self, census: Census) -> float:
        notices = without_echoes(self.notices)
        is_repeated = notices[-2].version == census.version
        deployed = max((notice.ts for notice in changes(notices)), default=-math.inf) if is_repeated else 0
        fired = [
            w.own_ts if is_repeated and w.keeps_version and w.own_ts >= deployed else w.alerted_ts
            for w in census.witnesses
        ]
        latest = latest_coming(sorted(fired), census.premise.on_more_than, census.on_version, census.total)
        return -math.inf if latest is None else latest

    # Recovery

    def is_recovery(self, census: Census) -> bool:
        return self.action.undoes is not None and census.premise.state == "clear"

    def is_unproven(self, census: Census, series: int) -> bool:
        """A series starts clear, and an alert resolves when its host dies. Neither is a recovery."""
        observations, condition = self.observations, census.premise.condition
        return not census.was_heard(series) or observations.recovery_is_unproven(series, self.time, condition)

    def _lacks_a_run(self, census: Census, instance: InstanceState) -> bool:
        """Whether a deploy, or an exporter that is down, may be all that makes the instance clear. A reset
        leaves no whole run."""
        observations, condition = self.observations, census.premise.condition
        conditions = observations.world.policy.conditions
        if self.action.target != "host" and self._is_unvouched(instance.series, condition):
            return True
        if not conditions[condition].reset_by_deploy:
            return False
        own = None if self.variants is None else self.variants[condition]
        return any(
            hides_a_variant(
                [
                    row
                    for row in observations.variants(series, member)
                    if row.reading.counts and row.reading.pod in (0, instance.pod)
                    if own is None or (row.variant, row.reading.pod) in own
                ]
            )
            for series, member in observations.members(instance.series, condition)
            if conditions[member].reset_by_deploy
        )

    def _is_unvouched(self, series: int, condition: str) -> bool:
        """A pushed sum falls when one of its exporters is down, and names no target whose `up` could tell."""
        observations, policy = self.observations, self.observations.world.policy
        return any(
            origin_of(row.variant) == Origin.RULE and not row.has_target
            for name in policy.members(condition)
            if is_a_pushed_sum(policy, policy.conditions[name].signal)
            for its, member in observations.members(series, condition)
            if member == name
            for row in observations.variants(its, member)
        )

    def awaits_a_run(self) -> bool:
        """Whether an undo has enough clear instances for a premise, but too few with a whole run."""
        return any(
            self.is_recovery(census)
            and census.agreeing >= census.enough
            and any(self._lacks_a_run(census, instance) for instance in census.witnesses)
            and len(self.witnesses(census)) < census.enough
            for census in self.censuses
        )

    def awaits_proof(self) -> bool:
        """Whether healthy samples alone could make an undo admissible. The fold announces none of those."""
        return self.awaits_a_run() or any(
            self.is_recovery(one) and any(self.is_unproven(one, series) for series in one.instances)
            for one in self.censuses
        )

    def is_blind(self) -> bool:
        """Whether some premise is unknown on every instance, or rests on recoveries long unproven."""
        return any(map(self._is_all_unknown, self.censuses))

    def _is_all_unknown(self, census: Census) -> bool:
        if not self.is_recovery(census):
            return census.dark == census.total
        policy = self.observations.world.policy
        patience_s = policy.resolved_for_s + min(policy.unknown_after_s, PROOF_PATIENCE_MAX_S)
        return all(
            not self.time < self.observations.newest(series, census.premise.condition) + patience_s
            if self.is_unproven(census, series)
            else all(one.is_dark for one in instances)
            for series, instances in census.instances.items()
        )

    # For a rollback

    def hold_on_all_versions(self) -> bool:
        """Whether they would hold if instances were not told apart by version."""
        return all(one.agreeing > share_of(one.premise.on_more_than, one.total) for one in self.censuses)

    def is_stalled(self) -> bool:
        topology = self.observations.world.topology
        rollout = topology.rollouts.get(slot := topology.targets["service"][self.need.target])
        return rollout is not None and rollout.stalled and topology.versions[slot] == self.notices[-1].version

    def may_be_failing(self) -> bool:
        """Whether most instances of the current version would be failing, if all were that have not been
        seen well. That is also so if the version has no instances."""
        return all(
            census.on_version - census.count_seen_well()
            > share_of(census.premise.on_more_than, census.on_version)
            or not census.on_version
            for census in self.censuses
        )

    def failing_since(self) -> float:
        """The `ts` since which most instances of the current version have fired, however few they are.
        Infinity if they do not."""
        since = -math.inf
        for census in self.censuses:
            if len(census.witnesses) <= (rank := share_of(census.premise.on_more_than, census.on_version)):
                return math.inf
            if census.premise.state == "firing":
                since = max(since, sorted([one.fired_ts for one in census.witnesses])[rank])
        return since


def explaining_fact(
    need: Need, observations: Observations, believes_ends: bool = False
) -> tuple[str | None, int]:
    """Why a declared fact or a second cluster makes this a look-alike, and where those facts last changed.

    A replica `believes_ends` of alerts once the gate has opened the slot, since its own next look at the
    alert's subject may come much later than the gate's did.
    """
    action, because, changed_at = observations.world.policy.actions[need.kind], None, 0
    for caution in action.unless:
        if not caution.fact:
            continue
        for series in observations.world.series_about(caution.fact, action.target, need.target):
            changed_at = max(changed_at, observations.changed_at(series))
            if because is None and (
                observations.fact_says(series, caution.equals)
                or observations.fact_in_doubt(series, believes_ends)
            ):
                because = caution.because
    return clusters.BECAUSE if observations.clusters.bear_on(need) else because, changed_at


def notices_for(need: Need, observations: Observations) -> tuple[DeployNotice, ...]:
    return (
        observations.notices(need.target)
        if observations.world.policy.actions[need.kind].reverts_deploy_within_s
        else ()
    )


class Turn(NamedTuple):
    item: Item
    params: Params


class Standing(msgspec.Struct, frozen=True, omit_defaults=True):
    """What past decisions have left on one target. A kind that has items is known in `in_force`,
    `finished`, `half_undone` and `tried` by its name and the item, joined."""

    in_force: dict[str, bool] = {}
    """Each kind that awaits its undo, and whether that is the agent's to take."""
    unfinished: str | None = None
    """The kind of the action under way."""
    settled_at: int = 0
    """The position at which its last action ended. Reasoning from before it does not count."""
    free_at: float = 0
    """The log time at which the hold-down should end."""
    finished: dict[str, float] = {}
    """The log time at which each kind last finished."""
    rollbacks: tuple[Rollback, ...] = ()
    excuse: Excuse | None = None
    unheeded: tuple[Standard, ...] = ()
    """For one kind of rollback: other kinds' shares of its own conditions. For a real kind, also what only
    kinds in shadow mode rest on."""
    half_undone: tuple[str, ...] = ()
    """Those in force that may be taken again: their undos started and failed, or a person has asked."""
    tried: tuple[str, ...] = ()
    """The kinds that wait for their outcomes, and the steps that have been taken in this episode."""
    admitted: tuple[str, ...] = ()
    """The steps that follow one which did not help."""
    turns: dict[str, Turn] = {}
    """For each kind that has items: the one that is next, if any needs it."""


class Plan(msgspec.Struct, frozen=True, gc=False):
    """An action as it would be taken now, if its premises held."""

    params: Params
    dated_from: float = -math.inf
    """Samples that are dated earlier do not call for it."""
    deploy: int = 0
    """For a rollback: the position of the deploy that it reverts."""
    expires: float = math.inf
    look_alike: str | None = None
    """Why the policy says that going back would not help."""
    known_bad: tuple[str, ...] = ()
    deployed: float = -math.inf
    item: Item = WHOLE
    votes_from: int = 0
    """No call from before here counts. Only the arbiter knows it, as after a redeploy of one version."""

    def is_shown_by(self, found: Symptoms) -> bool:
        return found.dated >= self.dated_from and found.came_by >= self.deployed

    def is_same_as(self, other: "Plan") -> bool:
        """A rollout's progress gives an action more time, and leaves it the same action."""
        return msgspec.structs.replace(self, expires=other.expires) == other


_NO_TURN = Turn(WHOLE, {})


def plan(
    kind: str, action: Action, standing: Standing, notices: Sequence[DeployNotice], time: float
) -> Plan | None:
    """None if past decisions or deploys rule the action out, whatever the symptoms."""
    item, filled = standing.turns.get(kind, _NO_TURN)
    name = kind + item
    if (name in standing.in_force and name not in standing.half_undone) or kind == standing.unfinished:
        return None
    if name in standing.tried or (action.after and kind not in standing.admitted):
        return None
    if action.undoes is not None and not standing.in_force.get(action.undoes + item):
        return None
    params, finished = declared_params(action), standing.finished.get(name, -math.inf)
    if (within_s := action.reverts_deploy_within_s) is None:
        return Plan(params | filled, finished, item=item)
    if len(notices) < 2:  # It has had no other version.
        return None
    release = current_release(notices, standing.rollbacks, within_s, standing.unheeded)
    counts_from, expires = window(release, standing.excuse, within_s)
    if release.last_good is None or counts_from == math.inf or time > expires:
        return None
    if release.version != notices[-1].version:  # The symptoms are another version's.
        return None
    no_better = (c.because for c in action.unless if c.failing_before_deploy in release.failing_before)
    params |= {"from": release.version, "to": release.last_good}
    dated_from = max(finished, counts_from, notices[-1].counts_from_for(action))
    return Plan(
        params, dated_from, release.position, expires, next(no_better, None), release.skipped, release.ts
    )


def window(release: Release, excuse: Excuse | None, within_s: float) -> tuple[float, float]:
    """The `ts` from which samples count against a release, and when its time for a rollback ends.

    None counts while an excuse stands, and that time is added at the end.
    """
    if excuse is None or excuse.deploy != release.position:
        return release.ts, release.fresh_from + within_s
    return max(release.ts, excuse.until), release.fresh_from + within_s + excuse.paused_s


def declared_params(action: Action) -> Params:
    return {name: param.value for name, param in action.params.items() if param.value is not None}
