"""A service's deploy notices in order of `ts`, and what they say that it runs and can go back to.

The fold knows nothing of rollbacks. So it keeps further notices of the current version, which change nothing
by themselves: after a rollback, one of them is the same version being deployed again.
"""

import hashlib
import math
from collections.abc import Iterator, Mapping, Sequence
from itertools import pairwise
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from galewatch.policy.schema import share_of

NOTICES_MAX = 16
FURTHER_NOTICES_MAX = 4
"""Of a version that was current already, so that a sender which repeats itself pushes out no real deploy."""
VERSION_CHARACTERS_MAX = 1024
UNREADY_S = 30.0
"""A version whose instances have been unready for this long has crashed, and is not merely being replaced."""
_TOO_LONG = "(too long) "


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


class Failure(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """That a condition was firing on enough instances to call for a rollback."""

    condition: str
    version: str | None = None
    """None for whichever the service was on. Only the arbiter knows if a rollback had changed that."""
    came_by: float = math.inf
    """It holds only if the version had come by this `ts`. Otherwise too many of the pods ran an older one."""


class Headcount(msgspec.Struct, frozen=True, gc=False):
    """How many instances with one listed version, or with none, a condition was about."""

    condition: str
    version: str | None
    count: int


class Notice(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    version: str
    ts: float
    """No later than the log time at which it came."""
    position: int
    sent_ts: float | None = None
    """None for a version that only the inventory has named: a deploy of long ago, whatever its place."""

    # The service just before it
    failing: tuple[Failure, ...] = ()
    proofs: tuple[Proof, ...] = ()
    headcounts: tuple[Headcount, ...] = ()
    """With `proofs`, what `failing` is worked out from again after a late sample or a retraction."""

    # Its own rollout
    progress: float = -math.inf
    """The time of its latest progress before it first completed, if the inventory's source tells."""
    never_ready: bool = False
    """More than half of the listed instances have never been ready on it."""
    never_heard: bool = False
    """The service had reported before it, and no sample is known to speak of it."""
    left_failing: tuple[Failure, ...] = ()
    """Of the versions whose last instances left while this was the newest notice."""
    unready_since: float = math.inf
    """It had served, and then most of its instances ceased to be ready."""
    cut_short: int = 0
    """How many of its instances in a row have left with bad samples that were too few to fire."""
    cut_short_since: float = math.inf
    """When those became too many for chance."""
    had_reported: bool = False
    """The last instances that had sent samples left while this was the newest notice."""
    counts_from: float = -math.inf
    """Earlier samples may still be made of the last version's errors, and do not call for a rollback."""
    lingering: tuple[tuple[str, str, float], ...] = ()
    """The last few instances that left while a recording rule showed them failing: each one's name and
    version, and until when the rule may go on averaging its errors."""

    @property
    def has_served(self) -> bool:
        return not (self.never_ready or self.never_heard)

    def failing_on(self, version: str, came: float) -> tuple[str, ...]:
        """The conditions that fired just before it, if the service had been on `version` since `came`."""
        listed = {one.condition for one in self.headcounts if one.version == version}
        return tuple(
            dict.fromkeys(
                one.condition
                for one in self.failing
                if came <= one.came_by
                and (one.version == version or (one.version is None and one.condition not in listed))
            )
        )


History = tuple[Notice, ...]
"""A service's notices in order of `ts`. The first has the version that it joined with, or the oldest kept."""


class Rollback(NamedTuple):
    position: int
    """Of the deploy that was rolled back."""
    time: float
    to: str


class Release(msgspec.Struct, frozen=True, gc=False):
    version: str
    ts: float = -math.inf
    """Minus infinity for a deploy of long ago, which no rollback reaches."""
    position: int = 0
    last_good: str | None = None
    """None if the release must never be rolled back."""
    failing_before: tuple[str, ...] = ()
    """The conditions that already fired when the last good version was replaced."""
    skipped: tuple[str, ...] = ()
    """The versions since the last good one. Each was seen failing, never served or was rolled back."""
    progress: float = -math.inf

    @property
    def fresh_from(self) -> float:
        """When the time began in which it may be rolled back, and its failure is held against it."""
        return max(self.ts, self.progress) if self.ts > -math.inf else self.ts


def current_release(notices: Sequence[Notice], rollbacks: Sequence[Rollback], within_s: float) -> Release:
    """`within_s` is how long after its own deploy a version's failure is held against it."""
    release, came = Release(notices[0].version, position=notices[0].position), notices[0].ts
    versions = {notice.position: notice.version for notice in notices}
    served = {notice.version for notice in notices[:1] if notice.has_served}
    previous = notices[0]
    events: list[Notice | Rollback] = [*notices[1:], *rollbacks]
    for event in sorted(events, key=_when) if rollbacks else events:
        was = release.version
        if isinstance(event, Rollback):
            release = _rolled_back(release, event, versions.get(event.position, was))
            served = (served - {versions.get(event.position, was)}) | {event.to}
        elif event.version != was:
            has_crashed = previous.version == was and previous.unready_since + UNREADY_S <= event.ts
            can_serve = was in served and not (
                has_crashed and previous.unready_since <= release.fresh_from + within_s
            )
            release = _replaced(release, event, event.failing_on(was, came), can_serve, within_s)
        elif event.progress > release.progress:
            release = replace(release, progress=event.progress)
        came = came if release.version == was else _when(event)
        if isinstance(event, Notice):
            previous = event
            if event.has_served:
                served.add(event.version)
    # A source of the inventory that knows no version gives an empty one.
    if release.last_good == "" or (release.last_good or "").startswith(_TOO_LONG):
        return replace(release, last_good=None)
    return release


def _when(event: Notice | Rollback) -> float:
    return event.ts if isinstance(event, Notice) else event.time


def _rolled_back(release: Release, rollback: Rollback, undone: str) -> Release:
    if undone == release.version:
        return Release(rollback.to, position=release.position, skipped=(*release.skipped, undone))
    # Another version came while the rollback was under way, and that one is what runs.
    if release.version == rollback.to and release.skipped[-1:] == (undone,):  # It was the rollback's doing.
        return Release(rollback.to, position=rollback.position, skipped=release.skipped)
    if undone == release.last_good:  # It was bad enough to be rolled back.
        last_good = None if rollback.to == release.version else rollback.to
        return replace(release, last_good=last_good, failing_before=(), skipped=(*release.skipped, undone))
    return release


def _replaced(
    old: Release, notice: Notice, failing: tuple[str, ...], can_serve: bool, within_s: float
) -> Release:
    """`failing` and `can_serve` are about the old version."""
    ts, skipped = -math.inf if notice.sent_ts is None else notice.ts, (*old.skipped, old.version)
    new = Release(notice.version, ts, notice.position, progress=notice.progress)
    if notice.version == old.last_good:  # A person's rollback.
        return replace(new, skipped=skipped)
    if not can_serve or (old.last_good is not None and failing and notice.ts - old.fresh_from <= within_s):
        return replace(new, last_good=old.last_good, failing_before=old.failing_before, skipped=skipped)
    # What a rollback undid came after the version that it restored was first deployed.
    undone = old.skipped if old.last_good is None else ()
    return replace(new, last_good=old.version, failing_before=failing, skipped=undone)


def enough_for_rollback(share: float, on_version: int, in_all: int) -> int:
    """How many of the instances on a version must fail. One is too few, wherever it would be of them all."""
    return max(share_of(share, on_version) + 1, min(2, share_of(share, in_all) + 1))


def failures(
    proofs: Sequence[Proof], headcounts: Sequence[Headcount], shares: Mapping[str, float], in_all: int = 0
) -> Iterator[Failure]:
    """`shares` has each condition's, from its rollback's premise. Give `in_all` if the headcounts are of
    only some of the service's instances."""
    for condition, share in shares.items():
        counts = {one.version: one.count for one in headcounts if one.condition == condition}
        its = [proof for proof in proofs if proof.condition == condition]
        for version in counts if its else ():
            fired = sorted(proof.fired_ts for proof in its if proof.version in (version, None))
            on_version = counts[version] + (counts.get(None, 0) if version is not None else 0)
            if (
                came_by := latest_coming(fired, share, on_version, in_all or sum(counts.values()))
            ) is not None:
                yield Failure(condition, version, came_by)


def latest_coming(fired: Sequence[float], share: float, on_version: int, in_all: int) -> float | None:
    """How late a version may have come, for enough of the failing pods to have been on it.

    `fired` has, in order, when each began to fire. A pod that began before the version came ran an older one,
    and does not count at all. None if they are too few in any case.
    """
    for older in reversed(range(len(fired))):
        if len(fired) - older >= enough_for_rollback(share, on_version - older, in_all):
            return fired[older]
    return None


def without_proofs(notices: Sequence[Notice]) -> tuple[Notice, ...]:
    """For the arbiter, which needs only what they prove. A wide service has thousands."""
    return tuple(replace(notice, proofs=()) if notice.proofs else notice for notice in notices)


def version_at(notices: Sequence[Notice], ts: float) -> str:
    return next((notice.version for notice in reversed(notices) if notice.ts <= ts), notices[0].version)


def with_notice(notices: tuple[Notice, ...], new: Notice) -> tuple[Notice, ...]:
    """The history with one more, or the same history if the notice repeats one or is older than all."""
    repeat = new.sent_ts is not None and any(
        (n.sent_ts, n.version) == (new.sent_ts, new.version) for n in notices
    )
    place = sum(notice.ts <= new.ts for notice in notices)
    if repeat or not place:
        return notices
    kept = [*notices[:place], new, *notices[place:]]
    for beside in place + 1, place - 1:
        if 0 < beside < len(kept) and (kept[beside].version, kept[beside].sent_ts) == (new.version, None):
            # The inventory named the version first, and this notice dates it.
            kept[place] = _with_rollout_of(kept[beside], new)
            del kept[beside]
            break
    further = [at for at in range(1, len(kept)) if kept[at].version == kept[at - 1].version]
    if len(further) > FURTHER_NOTICES_MAX:
        del kept[further[0]]
    return tuple(kept[-NOTICES_MAX:])


def _with_rollout_of(undated: Notice, new: Notice) -> Notice:
    progress, never_ready = max(undated.progress, new.progress), undated.never_ready and new.never_ready
    return replace(
        new,
        progress=progress,
        never_ready=never_ready,
        left_failing=undated.left_failing,
        counts_from=undated.counts_from,
        lingering=undated.lingering,
    )


def is_mere_repeat(notices: Sequence[Notice]) -> bool:
    """Whether the newest only names the version before it again, and nothing is amiss with its rollout."""
    return (
        len(notices) > 1
        and notices[-1].version == notices[-2].version
        and notices[-1].unready_since == notices[-1].cut_short_since == math.inf
    )


def changes(notices: Sequence[Notice]) -> list[Notice]:
    """Those that name another version than the one before."""
    return [new for old, new in pairwise(notices) if new.version != old.version]


def resets(notices: Sequence[Notice]) -> list[tuple[float, int]]:
    """The `ts` and position of each deploy that has a date."""
    return [(notice.ts, notice.position) for notice in changes(notices) if notice.sent_ts is not None]


def bounded(version: str) -> str:
    """A text that is too long to copy gets a short stand-in, which no rollback can go to."""
    if len(version) <= VERSION_CHARACTERS_MAX:
        return version
    return f"{_TOO_LONG}{version[:40]} {hashlib.sha256(version.encode()).hexdigest()[:16]}"
