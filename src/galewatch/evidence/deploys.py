"""What a deploy's notice does: it records what was failing just before it, and resets conditions.

`rollouts.py` has what a patch of the inventory says of versions.
"""

from __future__ import annotations

import math
from collections import Counter
from collections.abc import Iterable, Sequence
from itertools import chain
from operator import attrgetter
from typing import TYPE_CHECKING

from msgspec.structs import replace

from galewatch.evidence.census import NARROW_SERIES_MAX, listing
from galewatch.evidence.conditions import State
from galewatch.evidence.releases import (
    Failure,
    Headcount,
    History,
    Notice,
    Proof,
    bounded,
    failures,
    resets,
    with_notice,
)
from galewatch.evidence.serving import Serving
from galewatch.policy.schema import Policy
from galewatch.policy.world import World

if TYPE_CHECKING:
    from galewatch.evidence.observations import Observations
    from galewatch.evidence.retraction import Retraction

SURVEYS_MAX, SURVEYS_EVERY_S = 3, 10.0
"""Every pod may announce its version. A wide service is surveyed only this often, at most."""
_OF_THE_ROLLOUT = (
    "never_heard",
    "left_failing",
    "unready_since",
    "cut_short",
    "cut_short_since",
    "counts_from",
    "lingering",
)


def rollback_symptoms(policy: Policy) -> dict[str, float]:
    """For each condition that a rollback rests on: the share of a service's instances that make it fail."""
    return {
        premise.condition: premise.on_more_than
        for action in policy.actions.values()
        for premise in action.when
        if action.reverts_deploy_within_s is not None and premise.state == "firing"
    }


class Histories:
    """Each service's notices, by its deploy series. One that never had a deploy may have no entry."""

    def __init__(self, world: World) -> None:
        self.world = world
        self.by_series: dict[int, History] = {}

    def series_of(self, service: str) -> int | None:
        """None if the policy has no signal for deploys."""
        signal = self.world.deploy_signal
        return self.world.series[signal].item(self.world.targets["service"][service]) if signal else None

    def of(self, service: str) -> History:
        history = self.by_series.get(self.series_of(service) or -1)
        return history or (Notice(bounded(self.world.topology.version_of(service)), -math.inf, 0),)

    def carry(self, old: Histories) -> None:
        """Takes over the notices that were kept under another policy."""
        before, world = old.world, self.world
        was, now = rollback_symptoms(before.policy), rollback_symptoms(world.policy)
        if world.deploy_signal == before.deploy_signal and was == now:
            self.by_series = old.by_series
            return
        for series, history in old.by_series.items():
            if (moved := self.series_of(before.subject_name(series, "service"))) is not None:
                self.by_series[moved] = tuple(_renamed(notice, was, now) for notice in history)


def _renamed(notice: Notice, before: dict[str, float], now: dict[str, float]) -> Notice:
    """A version that was failing is no better because rollbacks now rest on another condition."""
    added = [name for name in now if name not in before]
    fields = {
        field: tuple(
            replace(one, condition=name)
            for one in getattr(notice, field)
            for name in ([one.condition] if one.condition in now else added)
        )
        for field in ("failing", "proofs", "headcounts", "left_failing")
    }
    return replace(notice, **fields)


class Deploys:
    def __init__(self, seen: Observations) -> None:
        self._seen, self._histories, self._world = seen, seen.histories, seen.world
        self.shares = rollback_symptoms(seen.world.policy)
        self.serving = Serving(seen)
        self._late: dict[int, dict[int, dict[int, list[Proof]]]] = {}
        """New proofs, until `flush`: by deploy series, by a notice's position, and by series."""

    def notice(self, series: int, new: Notice, position: int) -> None:
        """Takes a notice when the log is at `position`."""
        self.flush()
        service = self._world.subject_name(series, "service")
        old = self._histories.of(service)
        history = with_notice(old, replace(new, never_ready=self.serving.is_unready(service, new.version)))
        if history == old:
            return
        if at := next((at for at, one in enumerate(history) if one.position == new.position), 0):
            history = self._with_service_before(service, history, at)
        self.store(series, history, position)
        topology = self._world.topology
        has_unversioned = None in topology.census(topology.targets["service"][service])
        is_last_repeat = (
            history[-1].position == new.position and old[-1].version == new.version and old[-1].sent_ts
        )
        for moment in () if is_last_repeat else sorted(set(resets(history)).difference(resets(old))):
            for signal in self.serving.signals:
                if has_unversioned or self._world.policy.signals[signal].of == "service":
                    self.reset(self._world.series_about(signal, "service", service), moment, position)

    def store(self, series: int, history: History, position: int) -> None:
        self._histories.by_series[series] = history
        self._seen.note(series, position)

    def reset(self, series: list[int], moment: tuple[float, int], position: int) -> None:
        """Gives a deploy to one service's series of a signal. Their conditions know if it resets them.

        An instance with a listed version is left out, since no notice changes what it runs.
        """
        if series and not listing(series[0], self._world)[1]:
            self._seen.reset(series, moment, position)
        elif unversioned := [one for one in series if listing(one, self._world)[0] is None]:
            self._seen.reset(unversioned, moment, position, spares_named=True)

    def _with_service_before(self, service: str, history: History, at: int) -> History:
        """Adds what a new notice must remember of the time before it."""
        earlier, new, later = history[:at], history[at], history[at + 1 :]
        previous = earlier[-1]
        series, is_repeat = self._symptoms_of(service), new.version == previous.version
        width = max(map(len, series.values()), default=0)
        if is_hasty := width > NARROW_SERIES_MAX and _is_one_of_many(earlier, new, width):
            new = replace(
                new, failing=previous.failing, proofs=previous.proofs, headcounts=previous.headcounts
            )
        elif previous.left_failing or any(self._may_have_fired(its, is_repeat) for its in series.values()):
            proofs, headcounts = self.survey(series, (new.ts, new.position))
            new = self._judged(replace(new, headcounts=headcounts), proofs, previous)
        if is_repeat:
            new = replace(new, **{field: getattr(previous, field) for field in _OF_THE_ROLLOUT})
        elif not (later or is_hasty):
            earlier = self.serving.with_heard(earlier, self.serving.series_of(service), new.ts)
            is_dated = new.sent_ts is not None
            new = replace(
                new,
                never_heard=is_dated
                and (
                    any(one.never_heard or one.had_reported for one in earlier)
                    or self.serving.had_reported(service, new.ts)
                ),
            )
        return (*earlier, new, *later)

    def _symptoms_of(self, service: str) -> dict[str, list[int]]:
        conditions, world = self._world.policy.conditions, self._world
        return {name: world.series_about(conditions[name].signal, "service", service) for name in self.shares}

    def _may_have_fired(self, series: list[int], is_repeat: bool) -> bool:
        """One that has fired and cleared again has changed. A repeat is asked only about what fires now."""
        return (not is_repeat and any(map(self._seen.changed_at, series))) or bool(self._seen.firing(series))

    # What was failing

    def survey(
        self,
        series: dict[str, list[int]],
        moment: tuple[float, int],
        version: str | None = None,
    ) -> tuple[list[Proof], tuple[Headcount, ...]]:
        """How some series of each condition stood at a moment. `version` is in place of their listed one."""
        proofs, counts = [], Counter[tuple[str, str | None]]()
        for name, its in series.items():
            for one in its:
                listed, is_named = listing(one, self._world)
                listed = version or listed
                for pod in self._seen.fired_before(one, name, moment):
                    counts[name, listed] += pod.counts
                    if pod.counts and pod.state is State.FIRING:
                        fired_ts = pod.fired_ts if listed is None and (is_named or pod.pod) else math.inf
                        proofs.append(
                            Proof(name, one, pod.proof, min(pod.dated, moment[0]), listed, fired_ts)
                        )
        return proofs, tuple(Headcount(*key, count) for key, count in counts.items())

    def _judged(self, notice: Notice, proofs: Sequence[Proof], previous: Notice | None) -> Notice:
        listed = {one.version for one in notice.headcounts}
        left: Iterable[Failure] = previous.left_failing if previous else ()
        failing = (
            *failures(proofs, notice.headcounts, self.shares),
            *(f for f in left if f.version not in listed),
        )
        return replace(notice, failing=failing, proofs=tuple(proofs))

    def changed(self, series: int, position: int) -> None:
        """An instance with a listed version is given no deploys, so its late samples show only here."""
        if not (self._world.topology.listed and self._histories.by_series):
            return
        history = self._histories.by_series.get(self._world.deploy_series_of(series))
        if history and listing(series, self._world)[0] and self._seen.newest(series) < history[-1].ts:
            self.late_sample(series, position)

    def late_sample(self, series: int, position: int) -> None:
        """A series turns out to have stood otherwise before a notice. `flush` must follow."""
        deploys, signal = self._world.deploy_series_of(series), self._world.signal_of(series)
        names = [name for name in self.shares if self._world.policy.conditions[name].signal == signal]
        if names and (history := self._histories.by_series.get(deploys)):
            known_from = min(resets(history)[-2:], default=(-math.inf, 0))  # A series remembers two deploys.
            late = self._late.setdefault(deploys, {})
            for at, notice in enumerate(history):
                if at and (moment := (notice.ts, notice.position)) >= known_from:
                    if not notice.headcounts:  # Nothing had fired when it came, so nobody was counted.
                        _, headcounts = self.survey(
                            self._symptoms_of(self._world.subject_name(deploys, "service")), moment
                        )
                        history = (*history[:at], replace(notice, headcounts=headcounts), *history[at + 1 :])
                        self._histories.by_series[deploys] = history
                    proofs, _ = self.survey({name: [series] for name in names}, moment)
                    late.setdefault(notice.position, {})[series] = proofs
            self._seen.note(deploys, position)

    def flush(self) -> None:
        """Judges each notice once, however many series had late samples."""
        while self._late:
            deploys, late = self._late.popitem()
            revised = {}
            for notice in self._histories.by_series[deploys]:
                if (new := late.get(notice.position)) is not None:
                    proofs = [proof for proof in notice.proofs if proof.series not in new]
                    revised[notice.position] = sorted(chain(proofs, *new.values()), key=attrgetter("series"))
            self._revise(deploys, revised)

    def retract(self, retraction: Retraction, position: int) -> None:
        taken, histories = set(retraction.series), self._histories.by_series
        for deploys in sorted(histories.keys() & map(self._world.deploy_series_of, taken)):
            revised = {}
            for notice in histories[deploys]:
                left = [
                    p
                    for p in notice.proofs
                    if not (p.series in taken and retraction.undermines(p.positions, p.dated))
                ]
                if len(left) < len(notice.proofs):
                    revised[notice.position] = left
            if revised:
                self._revise(deploys, revised)
                self._seen.note(deploys, position)

    def _revise(self, deploys: int, proofs: dict[int, list[Proof]]) -> None:
        """Gives some of a service's notices other proofs, by position."""
        old = self._histories.by_series[deploys]
        self._histories.by_series[deploys] = tuple(
            self._judged(notice, proofs[notice.position], previous) if notice.position in proofs else notice
            for previous, notice in zip((None, *old), old, strict=False)
        )


def _is_one_of_many(earlier: History, new: Notice, width: int) -> bool:
    """Whether the service has had its share of surveys in this stretch of time, or of the log."""
    if len(earlier) > SURVEYS_MAX and 0 < new.position - earlier[-SURVEYS_MAX].position < width:
        return True
    return (
        len(earlier) > SURVEYS_MAX
        and earlier[-SURVEYS_MAX].ts // SURVEYS_EVERY_S == new.ts // SURVEYS_EVERY_S
    )
