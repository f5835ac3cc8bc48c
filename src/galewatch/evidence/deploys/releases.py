"""A service's deploys in order of `ts`, and what they say that it runs and can go back to.

The fold knows nothing of rollbacks. So it keeps further notices of the current version, which change nothing
by themselves: after a rollback, one of them is the same version being deployed again.
"""

import hashlib
import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import accumulate, pairwise
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from galewatch.evidence.deploys.traces import LATE_S
from galewatch.policy.schema import Action, share_of

VERSION_CHARACTERS_MAX = 1024
INVENTORY_LAG_S_MAX = 900.0
"""If the inventory names a version later than this after it was replaced, that is no mere catching up."""
UNKNOWN = "(an unknown version)"
"""In place of a version, for a hole in the timeline. See `holes.py`."""
_TOO_LONG = "(too long) "

Shares = Mapping[str, tuple[float, ...]]
"""For each condition that rollbacks rest on: the `on_more_than` of each, the least first."""
Standard = tuple[str, float | None]
"""What a version is held to: a condition and a share, as in a `VersionFailure`."""


class Proof(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """That a condition was firing on one of a service's instances when a deploy came."""

    condition: str
    series: int
    positions: tuple[int, int]
    """The first and last of the run that fired it."""
    dated: float
    """When the newest whole run began."""
    version: str | None = None
    """The instance's own, if the inventory lists one."""
    fired_ts: float = math.inf
    """For a named pod with no listed version, which keeps the one that it had when it began to fire."""
    by_alert: bool = False


class VersionFailure(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """That a condition was firing on enough instances to call for a rollback."""

    condition: str
    version: str | None = None
    """None for whichever the service was on. Only the arbiter knows if a rollback had changed that."""
    came_by: float = math.inf
    """It holds only if the version had come by this `ts`. Otherwise too many of the pods ran an older one."""
    share: float | None = None
    """The `on_more_than` that it passed. None for any, if an earlier release found it."""


class Headcount(msgspec.Struct, frozen=True, gc=False):
    """How many instances with one listed version, or with none, a condition was about."""

    condition: str
    version: str | None
    count: int


class Verdict(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """How a service stood at the end of a period in which the fold has it on one version."""

    version: str
    start: float
    end: float
    failing: tuple[VersionFailure, ...] = ()
    seeming: tuple[VersionFailure, ...] = ()
    """What else is failing by the samples so far, though more are awaited."""
    doubted: tuple[VersionFailure, ...] = ()
    """What else would be failing, if every instance were whose samples do not tell."""
    heard: bool | None = True
    """False if the service had reported before, and no sample speaks of the version. None if one may."""
    calm_to: dict[str, float] = {}
    """For each condition of which the service sends samples: the `ts` of the version's last that was not
    bad."""
    settles_at: float = -math.inf
    """The log time until which samples are awaited that could end its doubt."""
    proofs: tuple[Proof, ...] = ()
    headcounts: tuple[Headcount, ...] = ()
    """With `proofs`, what `failing` is worked out from again after a retraction."""
    only_waits: bool = False
    """Its doubt ends at `settles_at` even if no sample comes."""
    only_silenced: bool = False
    """It is in doubt only because silence has ended some rows."""
    unwell: tuple[Proof, ...] = ()
    """If it is not well: the series that were not, each `dated` by its last sample. A trace that has blurred
    since does not clear one."""
    is_final: bool = False
    """It was given under an earlier release or another condition, so the traces cannot give it again."""
    is_unanimous: bool = False
    """Every instance was there and well. So instances that come and go afterwards cannot change it."""


class Wait(NamedTuple):
    condition: str
    until: float
    """The `ts` before which its samples may still be made of another version's errors."""
    share: float = 1.0
    """Of the service's instances, the most that had those errors."""


Waits = tuple[Wait, ...]
ANY_CONDITION = ""
"""For a wait from 0.6.0, which did not keep its condition."""


def longest(waits: Iterable[Wait]) -> Waits:
    return tuple({(one.condition, one.share): one for one in sorted(waits) if one.until > -math.inf}.values())


class DeployNotice(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    version: str
    ts: float
    """No later than the log time at which it came."""
    position: int
    sent_ts: float | None = None
    """None for a version that only the inventory has named: a deploy of long ago, whatever its place."""
    until: float = -math.inf
    last_position: int = 0
    """If later repeats were merged into it, these two are of the last."""
    pause_s: float = math.inf
    """The longest between two of the merged notices. Infinity if it is not known."""
    known_at: int = 2**62
    """Where one of those, or the inventory, named its version, if that was before its own position."""
    is_unnamed: bool = False
    """It stands for a notice whose version is not known. It is a hole, unless the inventory has filled it."""
    is_undated: bool = False
    """It is the hole of a notice that came with no time, and its `ts` is that notice's arrival."""
    named: tuple[str, ...] = ()
    """For such a hole: the versions that may have run in it."""

    before: Verdict | None = None
    """On the service just before it. None until that has been judged."""

    # Its version's instances. `ledger.Rollout` says more.
    progress: float = -math.inf
    never_ready: bool = False
    """More than half of the listed instances have not been ready on it since its date."""
    unready_since: float = math.inf
    crashed_at: float = math.inf
    """When most of them ceased to be ready, if they had long been so when the version was replaced."""
    cut_short_since: float = math.inf
    counts_from: Waits = ()

    short_name: str = ""
    """For the hole of a notice that gave no namespace before the service joined: the name that it gave."""

    def counts_from_for(self, action: Action) -> float:
        """A rule's old errors hold back only the kinds with a premise that they could make true."""
        ends = (
            wait.until
            for wait in self.counts_from
            for premise in action.when
            if wait.condition in (ANY_CONDITION, premise.condition) and wait.share > premise.on_more_than
        )
        return max(ends, default=-math.inf)

    @property
    def last_ts(self) -> float:
        return max(self.ts, self.until)

    @property
    def first_known(self) -> int:
        return min(self.position, self.known_at)

    @property
    def failing(self) -> tuple[VersionFailure, ...]:
        return self.before.failing if self.before else ()


History = tuple[DeployNotice, ...]
"""A service's notices in order of `ts`. The first has the version that it joined with, or the oldest kept."""


class Rollback(NamedTuple):
    position: int
    """Of the deploy that was rolled back."""
    time: float
    to: str
    ended_at: int = 0
    """The position of its end, by which a redeploy of the same version is known."""
    earliest: float = math.inf
    """If its result came late: when it was claimed. It may have ended at any time since."""
    version: str = ""
    """The one that it undid. Releases before 0.9.0 did not record it."""
    has_left: bool = False
    """Its service has since left the inventory, and lost the history that `position` refers to."""


class Release(msgspec.Struct, frozen=True, gc=False):
    version: str
    ts: float = -math.inf
    """Minus infinity for a deploy of long ago, which no rollback reaches."""
    position: int = 0
    """Where it was first heard of. No further notice of it moves this, so vetoes and actions refer to it."""
    last_good: str | None = None
    """None if the release must not be rolled back."""
    failing_before: tuple[str, ...] = ()
    """The conditions that already fired when the last good version was replaced."""
    skipped: tuple[str, ...] = ()
    """The versions since the last good one. Each was seen failing, never served or was rolled back."""
    progress: float = -math.inf
    in_doubt: str | None = None
    """The version that it would go back to, if the evidence could tell whether that was good."""
    noticed: float = -math.inf
    """If the inventory brought it, and the last deploy with a date was of the same version: that date. Either
    the inventory was wrong in between, or a person went to and fro. Or the date of an unnamed notice."""
    is_unnamed: bool = False

    @property
    def fresh_from(self) -> float:
        """When the time began in which it may be rolled back, and its failure is held against it."""
        return max(self.ts, self.progress) if self.ts > -math.inf else self.ts


def current_release(
    notices: Sequence[DeployNotice],
    rollbacks: Sequence[Rollback],
    within_s: float,
    unheeded: Sequence[Standard] = (),
) -> Release:
    """`within_s` is how long after its own deploy a version's failure is held against it, unless that is by
    one of the standards in `unheeded`."""
    notices = _without_empty_holes(notices)
    walk = _Walk(notices[0], within_s, unheeded)
    for event in _with_rollbacks(notices[1:], rollbacks) if rollbacks else notices[1:]:
        if isinstance(event, Rollback):
            walk.roll_back(event)
        else:
            walk.deploy(event)
    release = walk.release
    if UNKNOWN in release.skipped:
        release = replace(release, skipped=tuple(one for one in release.skipped if one != UNKNOWN))
    # A source of the inventory that knows no version gives an empty one.
    is_unusable = release.last_good == "" or (release.last_good or "").startswith(_TOO_LONG)
    if release.in_doubt or is_unusable:
        return replace(release, last_good=None)
    return release


def _without_empty_holes(notices: Sequence[DeployNotice]) -> Sequence[DeployNotice]:
    """No unknown version ran in a hole of which no sample speaks, so the next notice replaced a known one.

    That does not hold for an undated notice, whose version may have run before it arrived.
    """
    kept = [notices[0]]
    for notice in notices[1:]:
        verdict = notice.before
        is_empty = verdict and verdict.heard is False and not (verdict.failing or verdict.doubted)
        while is_empty and notice.sent_ts is not None and len(kept) > 1 and kept[-1].version == UNKNOWN:
            if kept[-1].is_undated:
                break
            notice = replace(notice, before=kept.pop().before)
        kept.append(notice)
    return kept


def _with_rollbacks(
    notices: Sequence[DeployNotice], rollbacks: Sequence[Rollback]
) -> list[DeployNotice | Rollback]:
    """In order of time, with a notice just after each rollback that one may have followed."""
    kept, again = list(notices), []
    for rollback in rollbacks:
        at = sum(one.ts <= rollback.time for one in kept)
        if at and (last := kept[at - 1]).last_ts > rollback.time:  # Merged repeats, on both sides of it.
            again.append(replace(last, ts=rollback.time, before=None))
        elif at > 1 and last.last_ts > rollback.earliest and kept[at - 2].version == last.version:
            again.append(replace(last, ts=rollback.time, until=-math.inf))
        # An inventory that lags may show the rollback, and then the redeploy, after the redeploy's notice.
        residual_errors = next(
            (place for place in range(at, len(kept) - 1) if kept[place].sent_ts is None), at
        )
        if residual_errors > at and kept[residual_errors].ts <= rollback.time + INVENTORY_LAG_S_MAX:
            redeployed, restored, shown = kept[residual_errors - 1 : residual_errors + 2]
            is_residual_errors = (restored.version, shown.version, shown.sent_ts) == (
                rollback.to,
                redeployed.version,
                None,
            )
            # One that had already shown a version that came after the rollback was not lagging behind it.
            if is_residual_errors and (not at or any(one.version == shown.version for one in kept[:at])):
                kept[residual_errors : residual_errors + 2] = [replace(shown, before=redeployed.before)]
    events: list[DeployNotice | Rollback] = [*kept, *rollbacks, *again]
    return sorted(events, key=lambda event: event.ts if isinstance(event, DeployNotice) else event.time)


class _Walk:
    """Through a service's deploys and rollbacks, the oldest first."""

    def __init__(self, first: DeployNotice, within_s: float, unheeded: Sequence[Standard]) -> None:
        self._unheeded = unheeded
        self.release, self._within_s = Release(first.version, position=first.position), within_s
        self._came, self._previous = first.ts, first
        self._versions = {first.position: first.version}
        """Of each release, by its position."""
        self._ready = set() if first.never_ready else {first.version}
        self._heard: set[str] = set()
        """A version that has served before needs no new proof of either, unless it has failed since."""
        self._failed: dict[str, set[str]] = {}
        """By version: the conditions that it was failing on when it was replaced, and not well on since."""
        self._inherited: set[str] = set()
        """The conditions that were failing when the inventory alone named the present version. That change
        has no date, so those errors may be this version's."""
        self._undone: tuple[str, Rollback] | None = None
        """The version that the last rollback undid, until the next deploy is over."""
        self._back_by = -math.inf
        """If that version came again: by when. Merged repeats tell that only to within a pause."""
        self._dated = self.release
        """The last that had a date."""
        self._may_be_a_deploy: float | None = None
        """The `ts` of the last return to a version in doubt. It was a rollback only if that one was good."""
        self._behind_hole: set[str | None] = set()
        """While a hole hides the last good version: the known ones that it may be."""

    def roll_back(self, rollback: Rollback) -> None:
        old, undone = self.release, self._versions.get(rollback.position, self.release.version)
        if rollback.has_left:  # It bears only on its own deploy, if that one's notice is sent again.
            undone = rollback.version
            if old.version != undone or old.ts == -math.inf:
                return
        self._ready = self._ready - {undone} | {rollback.to}
        self._heard = self._heard - {undone} | {rollback.to}
        self._failed.pop(rollback.to, None)
        self._inherited = set()
        if undone == old.version:
            self.release = Release(rollback.to, position=old.position, skipped=(*old.skipped, undone))
            self._came, self._undone = rollback.time, (undone, rollback)
        # Another version came while the rollback was under way, and that one is what runs.
        elif old.version == rollback.to and old.skipped[-1:] == (undone,):  # It was the rollback's doing.
            self.release = Release(rollback.to, position=rollback.position, skipped=old.skipped)
            self._undone = undone, rollback
        elif undone == old.last_good:  # It was bad enough to be rolled back.
            last_good, skipped = None if rollback.to == old.version else rollback.to, (*old.skipped, undone)
            self.release = replace(
                old, last_good=last_good, failing_before=(), skipped=skipped, in_doubt=None
            )

    def deploy(self, notice: DeployNotice) -> None:
        old, (undone, rollback) = self.release, self._undone or (None, None)
        is_hidden = UNKNOWN in (old.version, old.last_good)
        if notice.version == UNKNOWN:
            earlier = self._behind_hole if is_hidden else ()
            self._behind_hole = {old.version, old.last_good, *notice.named, *earlier}
        if notice.version != old.version:
            new = self._replaced(notice)
            may_be_a_return = is_hidden and notice.version != UNKNOWN and notice.version in self._behind_hole
            if may_be_a_return:  # A person's rollback is never rolled back.
                new = replace(new, last_good=UNKNOWN, in_doubt=UNKNOWN)
                self._behind_hole.add(old.version)
            if rollback and notice.version == undone:
                new = replace(new, position=rollback.ended_at or new.position)
                is_merged = notice.ts <= rollback.time < rollback.earliest
                self._back_by = min(notice.last_ts, notice.ts + notice.pause_s) if is_merged else notice.ts
            else:
                self._undone = None
            self._came = notice.ts
            if notice.sent_ts is not None:
                self._dated = new
            elif notice.is_unnamed:
                new = replace(new, noticed=notice.ts, is_unnamed=True)
            elif old.is_unnamed and notice.ts <= old.noticed + INVENTORY_LAG_S_MAX:  # It may be that deploy.
                new = replace(new, noticed=old.noticed, is_unnamed=True)
            elif notice.version == self._dated.version:
                new = replace(new, noticed=self._dated.ts)
        elif notice.version == UNKNOWN:  # It may be another version than the hole before it.
            new = replace(old, position=notice.position, progress=notice.ts)
        else:
            position = old.position if rollback else min(old.position, notice.first_known)
            new = replace(old, position=position, progress=max(old.progress, notice.progress))
        self.release, self._previous, self._versions[new.position] = new, notice, new.version
        if not notice.never_ready:
            self._ready.add(notice.version)

    def _conditions(
        self, verdict: Verdict, among: Sequence[VersionFailure], since: float = math.inf
    ) -> tuple[str, ...]:
        """Of those failures that are the present release's, or began at `since` or later."""
        if not among:
            return ()
        version = self.release.version
        listed = {one.condition for one in verdict.headcounts if one.version == version}
        return tuple(
            dict.fromkeys(
                one.condition
                for one in among
                if min(self._came, since) <= one.came_by
                and (one.condition, one.share) not in self._unheeded
                and (one.version == version or (one.version is None and one.condition not in listed))
            )
        )

    def _replaced(self, notice: DeployNotice) -> Release:
        old, verdict = self.release, notice.before or Verdict("", 0, 0, heard=None)
        ts, skipped = -math.inf if notice.sent_ts is None else notice.ts, (*old.skipped, old.version)
        new = Release(notice.version, ts, notice.first_known, progress=notice.progress)
        inherited, self._inherited = self._inherited, set()
        if old.version == UNKNOWN:
            return replace(new, last_good=UNKNOWN, in_doubt=UNKNOWN)
        heard = old.version in self._heard or verdict.heard
        failing, fresh_until = self._conditions(verdict, verdict.failing), old.fresh_from + self._within_s
        is_fresh = old.last_good is not None and notice.ts <= fresh_until
        has_crashed = self._previous.version == old.version and self._previous.crashed_at <= fresh_until
        was_ready, may_have_failed = old.version in self._ready, self._conditions(verdict, verdict.doubted)
        calm_to = {name: ts for name, ts in verdict.calm_to.items() if (name, None) not in self._unheeded}
        owed = {
            name for name in self._failed.get(old.version, ()) if calm_to.get(name, math.inf) < self._came
        }
        self._failed[old.version] = owed.union(failing)
        inherited = {name for name in inherited if calm_to.get(name, math.inf) < self._came}
        if notice.sent_ts is None:
            self._inherited = inherited.union(self._conditions(verdict, _of_any_version(verdict)))
        if failing or has_crashed or may_have_failed:
            self._heard.discard(old.version)
            self._ready.discard(old.version)
        elif heard:
            self._heard.add(old.version)
        if notice.version == UNKNOWN:
            return new
        if notice.version == old.last_good:  # A person's rollback.
            self._may_be_a_deploy = ts if old.in_doubt else None
            return replace(new, skipped=skipped)
        if (failing and is_fresh) or has_crashed or heard is False or not was_ready:
            return replace(
                new,
                last_good=old.last_good,
                failing_before=old.failing_before,
                skipped=skipped,
                in_doubt=old.in_doubt,
            )
        if failing and self._may_be_a_deploy == old.ts and notice.ts <= fresh_until:
            return replace(new, last_good=old.version, in_doubt=old.version)
        if not is_fresh:  # Its failure only holds a rollback back, so that need not wait to be sure.
            failing = failing or self._conditions(verdict, verdict.seeming)
        is_doubted = not (notice.before and heard) or bool(may_have_failed or owed or inherited)
        if self._undone and self._undone[0] == old.version:  # It must have been well since it came again.
            is_unproven = any(ts < self._back_by for ts in calm_to.values())
            # Pods that have been failing since before the rollback may never have left this version.
            lingering = self._conditions(verdict, (*verdict.failing, *verdict.doubted), verdict.start)
            is_doubted = is_doubted or is_unproven or bool(lingering) or self._back_by <= self._undone[1].time
        if failing:  # That ends the doubt, but does not show that it was well on another condition.
            failing = tuple(dict.fromkeys(failing + may_have_failed))
        # What a rollback undid came after the version that it restored was first deployed.
        return replace(
            new,
            last_good=old.version,
            failing_before=failing,
            skipped=old.skipped if old.last_good is None else (),
            in_doubt=old.version if is_doubted and not failing else None,
        )


def _of_any_version(verdict: Verdict) -> list[VersionFailure]:
    """Returns the failures of series that say nothing of their version, such as those of plain `hosts`."""
    failures = *verdict.failing, *verdict.seeming
    return [failure for failure in failures if failure.version is None and failure.came_by == math.inf]


def enough_for_rollback(share: float, on_version: int, in_all: int) -> int:
    """How many of the instances on a version must fail. One is too few, wherever it would be of them all."""
    return max(share_of(share, on_version) + 1, min(2, share_of(share, in_all) + 1))


def failures(
    proofs: Sequence[Proof], headcounts: Sequence[Headcount], shares: Shares
) -> Iterator[VersionFailure]:
    for condition, share in ((name, one) for name, its in shares.items() for one in its):
        counts = {one.version: one.count for one in headcounts if one.condition == condition}
        its = [proof for proof in proofs if proof.condition == condition]
        on_versions = {version: n + counts.get(None, 0) * bool(version) for version, n in counts.items()}
        for version, on_version in on_versions.items() if its else ():
            fired = sorted(proof.fired_ts for proof in its if proof.version in (version, None))
            if (came_by := latest_coming(fired, share, on_version, max(on_versions.values()))) is not None:
                yield VersionFailure(condition, version, came_by, share)


def latest_coming(fired: Sequence[float], share: float, on_version: int, in_all: int) -> float | None:
    """How late a version may have come, for enough of the failing pods to have been on it.

    `fired` has, in order, when each began to fire. A pod that began before the version came ran an older one,
    and does not count at all. None if they are too few in any case.
    """
    for older in reversed(range(len(fired))):
        if len(fired) - older >= enough_for_rollback(share, on_version - older, in_all):
            return fired[older]
    return None


def has_proofs(notices: Sequence[DeployNotice]) -> bool:
    """Whether some verdict found a series unwell."""
    for one in notices:  # noqa: SIM110 A generator takes twice as long.
        if one.before and (one.before.proofs or one.before.unwell):
            return True
    return False


def without_proofs(notices: Sequence[DeployNotice]) -> tuple[DeployNotice, ...]:
    """For the arbiter, which needs only what they prove. A wide service has thousands."""
    if not has_proofs(notices):
        return tuple(notices)
    return tuple(
        replace(one, before=replace(one.before, proofs=(), unwell=()))
        if one.before and (one.before.proofs or one.before.unwell)
        else one
        for one in notices
    )


def version_at(notices: Sequence[DeployNotice], ts: float) -> str:
    earlier = (notice.version for notice in reversed(without_echoes(notices)) if notice.ts <= ts)
    return next(earlier, notices[0].version)


def without_echoes(notices: Sequence[DeployNotice]) -> Sequence[DeployNotice]:
    """An inventory that lags may show a rollback, and then the redeploy, after the redeploy's notice. Those
    two changes say nothing of what ran at their dates."""
    if len(notices) < 4:
        return notices
    kept: list[DeployNotice] = []
    for notice in notices:
        kept.append(notice)
        if len(kept) > 3 and kept[-2].sent_ts is None and kept[-2].version != notice.version:
            first, again, restored, _ = kept[-4:]
            is_redeploy = first.version == again.version == notice.version and again.sent_ts is not None
            if is_redeploy and restored.ts <= again.last_ts + LATE_S:
                del kept[-2 : None if notice.sent_ts is None else -1]
    return kept


def is_mere_repeat(notices: Sequence[DeployNotice]) -> bool:
    """Whether the newest only names the version before it again, and nothing is amiss with its rollout."""
    return (
        len(notices) > 1
        and notices[-1].version == notices[-2].version
        and notices[-1].unready_since == notices[-1].cut_short_since == math.inf
    )


def changes(notices: Sequence[DeployNotice]) -> list[DeployNotice]:
    """Those that name another version than the one before."""
    return [new for old, new in pairwise(notices) if new.version != old.version]


def resets(notices: Sequence[DeployNotice]) -> list[tuple[float, int]]:
    """The `ts` and position of each deploy that has a date."""
    return [(notice.ts, notice.position) for notice in changes(notices) if notice.sent_ts is not None]


def positions_after_reset(notices: Sequence[DeployNotice]) -> dict[tuple[float, int], range]:
    """For each of `resets`: the positions at which it was known to be a deploy, and no later one was."""
    moments = resets(notices)
    known_by = dict(zip(places := [one.position for one in notices], accumulate(places, max), strict=True))
    found, next_known = {}, 2**62
    for moment in reversed(moments):
        found[moment], next_known = range(known_by[moment[1]], next_known), min(next_known, moment[1])
    return found


def bounded(version: str) -> str:
    """A text that is too long to copy gets a short stand-in, which no rollback can go to."""
    if len(version) <= VERSION_CHARACTERS_MAX:
        return version
    return f"{_TOO_LONG}{version[:40]} {hashlib.sha256(version.encode()).hexdigest()[:16]}"
