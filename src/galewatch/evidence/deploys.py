"""What a deploy's notice does: it resets conditions, and records what was failing just before it."""

import math
import weakref
from collections.abc import Callable, Iterator, Sequence
from typing import TYPE_CHECKING

from msgspec.structs import replace

from galewatch.evidence.conditions import FIRING
from galewatch.evidence.releases import Notice, Proof, bounded, resets, with_notice
from galewatch.policy.schema import Policy, share_of
from galewatch.policy.topology import Touched
from galewatch.policy.world import World

if TYPE_CHECKING:
    from galewatch.evidence.observations import Observations
    from galewatch.evidence.retraction import Retraction


def rollback_symptoms(policy: Policy) -> dict[str, float]:
    """For each condition that a rollback rests on: the share of a service's series that make it fail."""
    return {
        premise.condition: premise.on_more_than
        for action in policy.actions.values()
        for premise in action.when
        if action.reverts_deploy_within_s is not None and premise.state == "firing"
    }


class Histories:
    """Each service's notices, by its deploy series. One that never had a deploy has no entry."""

    def __init__(self, world: World) -> None:
        self.world = world
        self.by_series: dict[int, tuple[Notice, ...]] = {}

    def of(self, service: str) -> tuple[Notice, ...]:
        found = self.world.series_about(self.world.deploy_signal or "", "service", service)
        history = self.by_series.get(found[0]) if found else None
        return history or (Notice(bounded(self.world.topology.version_of(service)), -math.inf, 0),)


class Deploys:
    def __init__(self, seen: "Observations") -> None:
        self._seen, self._histories, self._world = weakref.proxy(seen), seen.histories, seen.world
        self._shares = rollback_symptoms(self._world.policy)
        conditions = self._world.policy.conditions
        self._signals = list(
            dict.fromkeys(
                one.signal for name, one in conditions.items() if one.reset_by_deploy or name in self._shares
            )
        )

    def notice(self, series: int, new: Notice, position: int) -> None:
        """Takes a notice when the log is at `position`."""
        service = self._world.subject_name(series, "service")
        old = self._histories.of(service)
        if (history := with_notice(old, new)) == old:
            return
        proofs = [
            proof
            for name in self._shares
            for one in self._series_of(name, service)
            for proof in self._proofs(one, name, new)
        ]
        self._histories.by_series[series] = tuple(
            self._judged(service, notice, proofs) if notice is new else notice for notice in history
        )
        for moment in sorted(set(resets(history)) - set(resets(old))):
            for signal in self._signals:
                self._seen.reset(self._world.series_about(signal, "service", service), moment, position)
        self._seen.note(series, position)

    def late_sample(self, series: int, position: int) -> None:
        """A sample that is dated before a notice has changed what was firing then."""
        signal, deploys = self._world.signal_of(series), self._world.deploy_series_of(series)
        names = [name for name in self._shares if self._world.policy.conditions[name].signal == signal]
        recent = resets(self._histories.by_series.get(deploys, ()))[-2:]

        def proofs(notice: Notice) -> Sequence[Proof]:
            if (notice.ts, notice.position) not in recent:
                return notice.proofs
            its = [proof for name in names for proof in self._proofs(series, name, notice)]
            return [proof for proof in notice.proofs if proof.series != series] + its

        if recent and self.revise(deploys, proofs):
            self._seen.note(deploys, position)

    def retract(self, retraction: "Retraction", position: int) -> None:
        taken = set(retraction.series)

        def left(notice: Notice) -> list[Proof]:
            return [
                p
                for p in notice.proofs
                if p.series not in taken or not retraction.undermines(p.positions, p.dated)
            ]

        for series in sorted(
            set(map(self._world.deploy_series_of, taken)) & self._histories.by_series.keys()
        ):
            if self.revise(series, left):
                self._seen.note(series, position)

    def follow(self, touched: Touched, position: int, time: float) -> None:
        world, seen = self._world, self._seen
        for move in touched.moves:
            for signal in (
                name for name in seen.tables.by_signal if world.policy.signals[name].of == "instance"
            ):
                left, joined = (world.series[signal][slots].tolist() for slots in (move.left, move.joined))
                for pair in zip(seen.firing(left), joined, strict=False):
                    seen.inherit(*pair, position, time)
        for service, was in touched.old_versions.items():  # A deploy with no date.
            for series in world.series_about(world.deploy_signal or "", "service", service):
                history = self._histories.by_series.get(series) or (Notice(bounded(was), -math.inf, 0),)
                if (version := bounded(world.topology.version_of(service))) != history[-1].version:
                    self._histories.by_series[series] = history
                    self.notice(series, Notice(version, time, position), position)

    def carry(self, old: Histories) -> None:
        """Takes over the notices of the world before an edit of the policy."""
        before, world = old.world, self._world
        if world.deploy_signal == before.deploy_signal and self._shares == rollback_symptoms(before.policy):
            self._histories.by_series = old.by_series
        elif world.deploy_signal is not None:
            for series, history in old.by_series.items():
                service = before.subject_name(series, "service")
                (now,) = world.series_about(world.deploy_signal, "service", service)
                self._histories.by_series[now] = tuple(
                    _renamed(n, before.policy, world.policy) for n in history
                )

    def revise(self, series: int, proofs: Callable[[Notice], Sequence[Proof]]) -> bool:
        """Gives a service's notices other proofs. True if that changes what was failing before any."""
        service, old = self._world.subject_name(series, "service"), self._histories.by_series[series]
        new = self._histories.by_series[series] = tuple(
            notice
            if (left := tuple(proofs(notice))) == notice.proofs
            else self._judged(service, notice, left)
            for notice in old
        )
        return [notice.failing for notice in new] != [notice.failing for notice in old]

    def _series_of(self, condition: str, service: str) -> list[int]:
        return self._world.series_about(self._world.policy.conditions[condition].signal, "service", service)

    def _judged(self, service: str, notice: Notice, proofs: Sequence[Proof]) -> Notice:
        failing = tuple(
            name
            for name, share in self._shares.items()
            if sum(proof.condition == name for proof in proofs)
            > share_of(share, len(self._series_of(name, service)))
        )
        return replace(notice, failing=failing, proofs=tuple(proofs))

    def _proofs(self, series: int, name: str, notice: Notice) -> Iterator[Proof]:
        """One, if the series was firing on its samples from before the notice."""
        for pod in self._seen.fired_before(series, name, (notice.ts, notice.position)):
            if pod.state is FIRING and pod.counts:
                yield Proof(name, series, pod.proof, pod.dated)
                return


def _renamed(notice: Notice, old: Policy, new: Policy) -> Notice:
    """A version that was failing is no better because rollbacks now rest on another condition."""
    if not (notice.failing or notice.proofs):
        return notice
    before, now = rollback_symptoms(old), rollback_symptoms(new)

    def names(was: str) -> list[str]:
        return [was] if was in now else [name for name in now if name not in before]

    failing = tuple(dict.fromkeys(name for was in notice.failing for name in names(was)))
    proofs = tuple(
        replace(proof, condition=name) for proof in notice.proofs for name in names(proof.condition)
    )
    return replace(notice, failing=failing, proofs=proofs)
