"""Puts the arbiter's parts together, and runs one step: levels in, then a record, then whatever is due."""

import msgspec

from galewatch_compat.release_0_5_0.gate import records
from galewatch_compat.release_0_5_0.gate.arbiter.aftercare import Aftercare
from galewatch_compat.release_0_5_0.gate.arbiter.cases import Case, Cases
from galewatch_compat.release_0_5_0.gate.arbiter.holdings import Holdings
from galewatch_compat.release_0_5_0.gate.arbiter.lifecycle import Lifecycle
from galewatch_compat.release_0_5_0.gate.arbiter.orders import Orders
from galewatch_compat.release_0_5_0.gate.arbiter.requests import Requests
from galewatch_compat.release_0_5_0.gate.arbiter.rules import Rules
from galewatch_compat.release_0_5_0.gate.arbiter.sequence import DecisionSequence
from galewatch_compat.release_0_5_0.gate.arbiter.slots import Slots
from galewatch_compat.release_0_5_0.gate.arbiter.targets import Targets, TargetState
from galewatch_compat.release_0_5_0.gate.arbiter.vetoes import Vetoes
from galewatch_compat.release_0_5_0.gate.levels import Batch, Level, Silence
from galewatch_compat.release_0_5_0.gate.memory import Memory
from galewatch_compat.release_0_5_0.gate.pages import Cause, Pages
from galewatch_compat.release_0_5_0.gate.timers import NEVER, soonest
from galewatch_compat.release_0_5_0.policy.topology import Touched
from galewatch_compat.release_0_5_0.policy.world import Need, World, split_key, target_key

BLIND_SHARE = 0.1
"""A person is paged when more than this share of a signal's series that ever reported have gone silent."""


class ArbiterState(msgspec.Struct):
    targets: dict[str, TargetState] = {}
    cases: dict[Need, Case] = {}
    silent_hosts: dict[str, None] = {}
    silent_series: int = 0


class Arbiter:
    def __init__(self, world: World, memory: Memory, state: ArbiterState) -> None:
        clock, controls = memory.clock, memory.controls
        self._world, self._clock, self.state = world, clock, state
        self.targets = targets = Targets(state.targets, world)
        self.cases = cases = Cases(state.cases)
        self.holdings = Holdings(world, targets, state.silent_hosts, clock)
        self.sequence = sequence = DecisionSequence(memory.totals, clock)
        self.pages = pages = Pages(memory.pages, clock)
        self.vetoes = vetoes = Vetoes(world, clock, controls, targets, cases)
        self._rules = rules = Rules(world, targets, self.holdings, controls, clock)
        self._lifecycle = lifecycle = Lifecycle(world, memory, targets, cases, rules, vetoes, sequence, pages)
        self._aftercare = Aftercare(world, clock, targets, cases)
        self.slots = Slots(world, clock, memory.roster, cases, targets, rules, lifecycle, sequence, pages)
        self.orders = Orders(world, memory, targets, cases, lifecycle, pages)
        self.requests = Requests(world, clock, targets, cases, rules, vetoes, lifecycle, sequence)
        self._due: set[str] = set()
        self.retitled: set[str] = set()
        """Targets whose standing the replicas have yet to hear of."""

    def hear(self, batch: Batch) -> None:
        """Brings everything up to the present, so that a record is judged by the evidence before it."""
        for need, level in batch.levels.items():
            self.cases.hear(need, self._after_redeploys(level))
            self.vetoes.hear(need, level)
            if (
                need.kind in self._world.policy.actions
                and (key := self._world.key_of(need)) in self.state.targets
            ):
                self._due.add(key)
        for host, is_silent in batch.silent_hosts.items():
            if is_silent:
                self.state.silent_hosts[host] = None
            else:
                self.state.silent_hosts.pop(host, None)
            self.cases.wake(self.holdings.update(target_key("host", host)))
        if batch.silence:
            self._notice(batch.silence)
        self._due.update(self.targets.timers.due(self._clock.time))
        self.review_targets()

    def _after_redeploys(self, level: Level) -> Level:
        """A rollback in shadow mode never ran, so no notice redeploys what it would have undone."""
        for repeat in level.repeats:
            rollbacks = self.targets[target_key("service", repeat.service)].rollbacks
            if repeat.is_a_deploy([rollback for rollback, pretended in rollbacks if not pretended]):
                return msgspec.structs.replace(level, symptoms=None, tally=None)
        return level

    def _notice(self, silence: Silence) -> None:
        self.state.silent_series = sum(silent for silent, _ in silence.by_signal.values())
        causes = {}
        for signal, (silent, heard) in silence.by_signal.items():
            if silent > BLIND_SHARE * heard:
                summary = (
                    f"{silent} of {heard} series of {signal} have stopped reporting, and support no action"
                )
                causes[f"silence {signal}"] = Cause(f"blind {signal}", summary, {"signal": signal})
        for signal, subject in silence.while_firing:
            summary = f"A series of {signal} on {subject} stopped reporting while it was firing"
            causes[f"silence {signal}\n{subject}"] = Cause(f"lost {signal}", summary, {"target": subject})
        for source in dict.fromkeys([*self.pages.sources("silence "), *causes]):
            self.pages.give(source, [causes[source]] if source in causes else [])

    def hear_executor(self, step: records.Claim | records.Result) -> None:
        if act := self.targets.live.get(step.action):
            if isinstance(step, records.Claim):
                self._lifecycle.claim(act, step)
            else:
                self._lifecycle.result(act, step)
            if (now := self.targets.live.get(act.id)) and now.state != act.state:
                self._due.add(act.key)
            self.review_targets()

    def follow(self, touched: Touched) -> None:
        """A target that leaves takes its past and its budget with it, so one that returns is a new target."""
        targets, cases = self.targets, self.cases
        cases.wake(self.holdings.follow(touched))
        for of, name in touched.targets if targets.states else ():
            if (key := target_key(of, name)) in targets.states:
                self._due.add(key)
                if name not in self._world.targets[of]:
                    targets.put(key, targets[key].after_leaving())
        cases.due.update(need for need in self._world.needs_on_all(touched.targets) if need in cases.by_need)

    def review_all(self) -> None:
        """After a new policy."""
        self.targets.changed.update(self.state.targets)
        self.cases.due.update(self.state.cases)

    def settle(self) -> None:
        """Decides all that can be decided at this position."""
        cases = self.cases
        cases.due.update(cases.timers.due(self._clock.time))
        self.review_targets()
        while due := cases.take_due(self._rules.room):
            for need in due:
                self.slots.consider(need)
                self.review_targets()

    def postpone(self) -> None:
        """In place of `settle`: leaves what is due to the next step."""
        self.review_targets()
        for need in self.cases.take_due(self._rules.room):
            self.cases.put(need, msgspec.structs.replace(self.cases[need], wake_at=self._clock.time))

    def review_targets(self) -> None:
        """It puts the counts right, so it must follow each change before any rule is asked."""
        targets = self.targets
        while self._due or targets.changed:
            changed, due = targets.changed, self._due
            targets.changed, self._due = set(), set()
            self.retitled |= changed
            for key in changed:
                self.cases.due.update(self._world.needs_on(*split_key(key)))
            for key in sorted(changed | due):
                self._review(key)

    def _review(self, key: str) -> None:
        act, time = self.targets[key].unfinished, self._clock.time
        causes, act_wakes_at = self._lifecycle.review(act) if act else ([], NEVER)
        later_causes, wakes_at = self._aftercare.review(key)
        self.pages.give(f"target {key}", causes + later_causes)
        self.cases.wake(self.holdings.update(key))
        window_ends = (time + left_s for left_s in self.holdings.window_ends_in_s(self.targets[key]))
        self.targets.wake(key, soonest(time, act_wakes_at, wakes_at, *window_ends))
