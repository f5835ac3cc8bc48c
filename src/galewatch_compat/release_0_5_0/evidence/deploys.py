"""What a deploy's notice does: it resets conditions, and records what was failing just before it."""

import math
from collections.abc import Callable, Iterator, Sequence

from msgspec.structs import replace

from galewatch_compat.release_0_5_0.evidence.conditions import FIRING, Moment
from galewatch_compat.release_0_5_0.evidence.releases import Notice, Proof, bounded, resets, with_notice
from galewatch_compat.release_0_5_0.evidence.tracks import Change, Tracks
from galewatch_compat.release_0_5_0.evidence.variants import Origin, origin_of
from galewatch_compat.release_0_5_0.policy.schema import Policy, share_of
from galewatch_compat.release_0_5_0.policy.world import World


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

    def resets(self, series: int) -> Sequence[Moment]:
        """Of the service that a series is about."""
        return resets(self.by_series.get(self.world.deploy_series_of(series), ())) if self.by_series else ()


class Deploys:
    def __init__(self, histories: Histories, tracks: Tracks) -> None:
        self._histories, self._tracks, self._world = histories, tracks, histories.world
        self._shares = rollback_symptoms(self._world.policy)
        conditions = self._world.policy.conditions
        self._symptoms = {conditions[name].signal for name in self._shares}
        self._reset_signals = list(
            dict.fromkeys(one.signal for one in conditions.values() if one.reset_by_deploy)
        )

    def notice(self, series: int, new: Notice, position: int) -> dict[int, Change]:
        """Takes a notice when the log is at `position`, and returns what it did to each series."""
        service = self._world.subject_name(series, "service")
        old = self._histories.of(service)
        if (history := with_notice(old, new)) == old:
            return {}
        proofs = [
            proof
            for name in self._shares
            for one in self._series_of(name, service)
            for proof in self._proofs(one, name, new)
        ]
        self._histories.by_series[series] = tuple(
            self._judged(service, notice, proofs) if notice is new else notice for notice in history
        )
        moved, tracks = {series: Change.STATE}, self._tracks
        for signal in self._reset_signals if resets(history) != resets(old) else ():
            for one in self._world.series_about(signal, "service", service):
                rows = tracks.rows_of(one) if one in tracks.by_series else []
                changes = [
                    tracks.work_out(one, row, tracks.caught_up(one, row), position, {}) for row in rows
                ]
                moved[one] = max(changes, default=Change.NONE)
        return moved

    def late_sample(self, series: int, row: int, ts: float, sent_ts: float) -> int | None:
        """A sample may be dated before notices that came first. Returns the deploy series if it changed."""
        if not self._histories.by_series or self._world.signal_of(series) not in self._symptoms:
            return None
        deploys = self._world.deploy_series_of(series)
        history = self._histories.by_series.get(deploys)
        if history is None or history[-1].ts <= sent_ts:
            return None
        # An alert counts from its arrival, but it was sent with the time at which it began.
        is_alert = origin_of(self._tracks.table.variant(row)) == Origin.ALERT
        cells = self._tracks.track(series, row).cells if is_alert else {}
        begun = [
            Proof(name, series, cell.now.proof, sent_ts)
            for name, cell in cells.items()
            if name in self._shares and cell.now.state is FIRING
        ]

        def proofs(notice: Notice) -> Sequence[Proof]:
            if notice.ts <= (sent_ts if begun else ts):
                return notice.proofs
            its = begun or [proof for name in self._shares for proof in self._proofs(series, name, notice)]
            return [proof for proof in notice.proofs if proof.series != series] + its

        return deploys if self.revise(deploys, proofs) else None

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
        tracks, moment = self._tracks, (notice.ts, notice.position)
        for row in tracks.rows_of(series) if series in tracks.by_series else ():
            track = tracks.caught_up(series, row)
            if name not in track.cells or tracks.silent_at(row) < notice.ts:
                continue
            rules = tracks.rules(series, row, self._world.policy.conditions[name])
            before = [sample for sample in tracks.buffer(row, track) if sample[:2] < moment]
            then = track.cells[name].base.after(before, rules, notice.position)
            then.take_deploys(rules.resets, moment)
            if then.fired[0] <= notice.ts < then.fired[1]:
                yield Proof(name, series, then.proof, min(then.dated, notice.ts))
                return
