"""How soon an action may become admissible, which is how much of a head start reasoning can get.

A reasoner call takes seconds, and a condition takes three samples. A vote counts if its call began after the
first of them, so reasoning during the other two leaves the votes standing when the slot opens. But healthy
series spike, and a call on each spike would cost more than all real incidents together. So a replica learns
how often each condition's runs come to nothing, and starts only on a run that noise seldom makes.

The fold hints at such runs in columns. They are counted by need in columns too, so Python sees only the needs
that are near their quorum. Hints depend on how events were batched, which is why the gate has none.
`journal/spikes.md` and `journal/honest-votes.md` have the numbers.
"""

import math
from typing import NamedTuple

import numpy as np

from galewatch.evidence.conditions.conditions import STATES, State
from galewatch.evidence.deploys.census import Census
from galewatch.evidence.observations import Observations
from galewatch.evidence.premises import Premises
from galewatch.native.layouts import FIRING
from galewatch.native.library import Integers
from galewatch.native.quorums import Counter
from galewatch.native.table import ConditionTable
from galewatch.native.table_layout import RUNS_COUNTED
from galewatch.policy.schema import Premise, Target
from galewatch.policy.world import Need

LEAD_S = 4.0
"""A head start of this long hides nearly every call. `native/table.h` has it too."""
FALSE_STARTS_MAX = 1e-3
"""The share of samples on which noise alone may start a need's reasoning."""
BLIPS_ALLOWED = 10
"""So many broken runs are not taken for noise, however small the fleet."""
UNTRIED_S, UNTRIED_SAMPLES = 4.0, 200
"""A run takes a while to break. Until then a condition with so many samples is taken to be a little noisy."""
LEARN_EVERY_S, REMEMBERED_S = 0.5, 30.0
SERIES_EXAMINED_MAX = 32
"""Of a wide target, a forecast looks at a sample. It decides only when calls start, and never what counts."""

_NO_RUN = 2**31


class Forecast(NamedTuple):
    due_s: float
    """From the last sample until the premises would hold."""
    began: int
    """Where the episode will have begun, if it goes on like this."""


class Shortfall(NamedTuple):
    """A premise that does not hold yet."""

    premise: int
    """Its place in the action's `when`."""
    enough: int
    """How many instances it takes."""


class Spikes:
    """How often one condition's runs towards firing have lately broken, by the length that they reached."""

    def __init__(self, table: ConditionTable) -> None:
        self.table, self._counted = table, table.native.runs[:]
        self._recent = [0.0] * RUNS_COUNTED
        """Samples, and then broken runs of at least one sample, two and so on."""
        self._tried_s = 0.0
        self.shortest = 1, 1
        """The shortest run that is worth a call: on one instance, and on two or more at once."""

    @property
    def is_untried(self) -> bool:
        return self._tried_s < UNTRIED_S and self.table.native.runs[0] > 0

    def learn(self, elapsed_s: float) -> None:
        before, self._counted = self._counted, self.table.native.runs[:]
        kept, counts = (
            math.exp(-elapsed_s / REMEMBERED_S),
            zip(self._recent, self._counted, before, strict=True),
        )
        samples, *broken = self._recent = [recent * kept + (now - then) for recent, now, then in counts]
        rates = [max(count - BLIPS_ALLOWED, 0) / max(samples, 1) for count in broken]
        self._tried_s += min(elapsed_s, LEARN_EVERY_S) * (samples > 0)
        if self._tried_s < UNTRIED_S and samples >= UNTRIED_SAMPLES:
            rates[0] = max(rates[0], 2 * FALSE_STARTS_MAX)
        alone = together = 1
        for rate in rates:
            alone += rate > FALSE_STARTS_MAX
            together += 3 * rate**2 > FALSE_STARTS_MAX  # A typical service has three pairs of instances.
        self.shortest = alone, together


class Quorums:
    """For one premise about instances: how many of each target's bear it out, or soon may."""

    def __init__(self, observations: Observations, kind: str, premise: Premise) -> None:
        world, action = observations.world, observations.world.policy.actions[kind]
        self._world, self._kind, self._of = world, kind, action.target
        state, few_max = STATES.index(State(premise.state)), _NO_RUN
        if state != FIRING:  # The fold does not hint at series that are born clear, so they go uncounted.
            few_max = -1
        elif action.reverts_deploy_within_s:  # Only the instances on the current version count.
            few_max = 1
        table = observations.tables.by_condition[observations.tables.read_by(action, premise.condition)]
        targets = world.catalog.instances[self._of]
        self._counter = Counter(
            table, targets, world.catalog.subjects(self._of), state, premise.on_more_than, few_max
        )

    def recount(self, slots: Integers, stirred: set[Need], nearer: set[Need]) -> None:
        """Counts some instances again, each once. A need that has enough, or had until now, is added to
        `nearer` if all went as foreseen, and otherwise to `stirred`."""
        names, totals = self._world.catalog.names(self._of), self._world.topology.instances[self._of].counts
        for one in self._counter.recount(slots, totals):
            (nearer if one & 1 else stirred).add(Need(self._kind, names[one >> 1]))

    def agreeing(self, target: str) -> int:
        count: int = self._counter.agreeing.item(self._world.targets[self._of][target])
        return count

    def is_far(self, target: str) -> bool:
        slot = self._world.targets[self._of][target]
        return self._counter.is_far(slot, self._world.topology.instances[self._of].counts.item(slot))


class Foresight:
    """For one world's tables, as long as they are of one size."""

    def __init__(self, observations: Observations, earlier: "Foresight | None" = None) -> None:
        """It keeps what an `earlier` one has learned of tables that are still the same."""
        self._observations, self._learned_at, policy = (
            observations,
            observations.time,
            observations.world.policy,
        )
        learned = {id(one.table): one for one in earlier._spikes.values()} if earlier else {}
        self._spikes: dict[str, Spikes] = {
            name: learned.get(id(table)) or Spikes(table)
            for name, table in observations.tables.by_condition.items()
        }
        self._quorums: dict[str, list[Quorums]] = {}
        """By condition, for those of instances."""
        self._quorums_of: dict[str, dict[int, Quorums]] = {kind: {} for kind in policy.actions}
        """The same by kind, and by the premise's place. Only those of firing instances are exact."""
        self._in_unions: set[str] = set()
        """The members of the conditions with `any` that actions read. No quorum counts those."""
        self._read: dict[str, dict[str, Target]] = {}
        """By condition: the kinds whose premises read it, with the sort of their targets."""
        for kind, action in policy.actions.items():
            for place, premise in enumerate(action.when):
                condition = policy.conditions[premise.condition]
                self._in_unions.update(condition.any)
                table_name = observations.tables.read_by(action, premise.condition)
                for name in condition.any or (table_name,):
                    self._read.setdefault(name, {})[kind] = action.target
                if policy.signals[condition.signal].of == "instance" and not condition.any:
                    self._quorums.setdefault(table_name, []).append(
                        its := Quorums(observations, kind, premise)
                    )
                    if premise.state == "firing":
                        self._quorums_of[kind][place] = its
        for name, table in observations.tables.by_condition.items():
            table.set_hint_run(self._hint_run(name))

    def _is_only_counted(self, condition: str) -> bool:
        return condition in self._quorums and condition not in self._in_unions

    def _hint_run(self, condition: str) -> int:
        return (
            self._spikes[condition].shortest[self._is_only_counted(condition)]
            if condition in self._read
            else _NO_RUN
        )

    def stir(self, stirred: set[Need], nearer: set[Need]) -> None:
        """Adds the needs whose forecasts may have changed since it was last asked."""
        observations = self._observations
        elapsed_s = observations.time - self._learned_at
        if elapsed_s >= LEARN_EVERY_S or any(spikes.is_untried for spikes in self._spikes.values()):
            self._learned_at = observations.time
            for name, spikes in self._spikes.items():
                spikes.learn(elapsed_s)
                if self._hint_run(name) != spikes.table.native.hint_run:
                    spikes.table.set_hint_run(self._hint_run(name))
        for signal, name, table in observations.tables:
            if not table.native.hint_count:
                continue
            slots = table.take_hints()
            for quorums in self._quorums.get(name, ()):
                quorums.recount(slots, stirred, nearer)
            if name in self._read and not self._is_only_counted(name):
                world, kinds = observations.world, self._read[name].items()
                for series in world.series[signal][slots].tolist():
                    needs = (Need(kind, world.subject_name(series, of)) for kind, of in kinds)
                    stirred.update(filter(world.knows, needs))

    def is_far(self, need: Need) -> bool:
        """Whether the counts alone show that it is too early to reason, which saves a census."""
        is_short = any(one.is_far(need.target) for one in self._quorums_of[need.kind].values())
        return is_short or self._observations.tables.plainly_lacks_symptom(need)

    def shortfall(self, found: Premises) -> Shortfall | None:
        """Of a premise that is counted."""
        for place in self._quorums_of[found.need.kind]:
            if len((census := found.censuses[place]).witnesses) < (enough := census.enough):
                return Shortfall(place, enough)
        return None

    def is_still_short(self, need: Need, shortfall: Shortfall) -> bool:
        return self._quorums_of[need.kind][shortfall.premise].agreeing(need.target) < shortfall.enough

    def forecast(self, found: Premises) -> Forecast | None:
        """None if it is too early to reason."""
        if not found.is_selected:
            return None
        due_s, began = 0.0, 0
        for census in found.censuses:
            witnesses = found.witnesses(census)[: (enough := census.enough)]
            began = max([began, *[one.began for one in witnesses]])
            if missing := enough - len(witnesses):
                members = self._observations.world.policy.members(census.premise.condition)
                shortest = min(self._spikes[name].shortest[enough > 1] for name in members)
                if not (coming := self._coming(found, census, missing, shortest)):
                    return None
                due_s, began = max(due_s, coming[-1].due_s), max(began, *[one.began for one in coming])
        return Forecast(due_s, began)

    def _coming(self, found: Premises, census: Census, missing: int, shortest: int) -> list[Forecast]:
        """The soonest of the instances that are turning, if there are so many."""
        observations, name, state = self._observations, census.table_name, State(census.premise.state)
        shortest = shortest if state is State.FIRING else 1
        sampled = None
        if len(census.instances) > SERIES_EXAMINED_MAX:
            every, wanted = np.array(list(census.instances)), STATES.index(state)
            slots = observations.tables.slots_of(every)
            counts = observations.tables.near(name, slots, wanted, shortest) - observations.tables.near(
                name, slots, wanted, _NO_RUN
            )
            if counts.sum() < missing:
                return []
            step = 1 + int(np.count_nonzero(counts)) // SERIES_EXAMINED_MAX
            sampled, missing = every[counts > 0][::step].tolist(), -(-missing // step)
        coming, is_recovery = [], found.is_recovery(census)
        for series, pod in census.turning(sampled):
            left = pod.left
            # A slow series still gives enough warning at its last sample but one.
            is_near = pod.run >= shortest and (left * pod.interval_s <= LEAD_S or left == 1)
            if is_near and not (is_recovery and found.is_unproven(census, series)):
                coming.append(Forecast(left * pod.interval_s, pod.run_began))
        return sorted(coming)[:missing] if len(coming) >= missing else []
