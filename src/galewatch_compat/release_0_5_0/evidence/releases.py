"""A service's deploy notices in order of `ts`, and what they say that it runs and can go back to.

The fold knows nothing of rollbacks. So it keeps further notices of the current version, which change nothing
by themselves: after a rollback, one of them is the same version being deployed again.
"""

import hashlib
import math
from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

NOTICES_MAX = 16
FURTHER_NOTICES_MAX = 4
"""Of a version that was current already, so that a sender which repeats itself pushes out no real deploy."""
VERSION_CHARACTERS_MAX = 1024
_TOO_LONG = "(too long) "


class Proof(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """That a condition was firing on one of a service's series when a deploy came."""

    condition: str
    series: int
    positions: tuple[int, int]
    """The first and last of the run that fired it."""
    dated: float
    """When the newest whole run began."""


class Notice(msgspec.Struct, frozen=True, array_like=True, gc=False):
    version: str
    ts: float
    """No later than the log time at which it came."""
    position: int
    sent_ts: float | None = None
    """None for a version that only the inventory has named: a deploy of long ago, whatever its place."""
    failing: tuple[str, ...] = ()
    """The conditions that were firing on enough of the service's series just before it."""
    proofs: tuple[Proof, ...] = ()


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
    """The versions that ran since the last good one, and were seen failing or were rolled back."""


def current_release(notices: Sequence[Notice], rollbacks: Sequence[Rollback], within_s: float) -> Release:
    """`within_s` is how long after its own deploy a version's failure is held against it."""
    release = Release(notices[0].version, position=notices[0].position)
    versions = {notice.position: notice.version for notice in notices}
    events: list[Notice | Rollback] = [*notices[1:], *rollbacks]
    for event in sorted(events, key=lambda one: one.ts if isinstance(one, Notice) else one.time):
        if isinstance(event, Rollback):
            # If another version was deployed while the rollback was under way, that one is what runs.
            if versions.get(event.position, release.version) == release.version:
                release = Release(
                    event.to, position=release.position, skipped=(*release.skipped, release.version)
                )
            elif versions[event.position] == release.last_good:  # It was bad enough to be rolled back.
                last_good = None if event.to == release.version else event.to
                skipped = *release.skipped, release.last_good
                release = replace(release, last_good=last_good, failing_before=(), skipped=skipped)
        elif event.version != release.version:
            release = _replaced(release, event, within_s)
    # A source of the inventory that knows no version gives an empty one.
    if not release.last_good or release.last_good.startswith(_TOO_LONG):
        return replace(release, last_good=None)
    return release


def _replaced(old: Release, notice: Notice, within_s: float) -> Release:
    ts = -math.inf if notice.sent_ts is None else notice.ts
    new, skipped = Release(notice.version, ts, notice.position), (*old.skipped, old.version)
    if notice.version == old.last_good:  # A person's rollback.
        return replace(new, skipped=skipped)
    if old.last_good is not None and notice.failing and notice.ts - old.ts <= within_s:
        return replace(new, last_good=old.last_good, failing_before=old.failing_before, skipped=skipped)
    # What a rollback undid came after the version that it restored was first deployed.
    undone = old.skipped if old.last_good is None else ()
    return replace(new, last_good=old.version, failing_before=notice.failing, skipped=undone)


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
            del kept[beside]  # The inventory named the version first, and this notice dates it.
            break
    further = [at for at in range(1, len(kept)) if kept[at].version == kept[at - 1].version]
    if len(further) > FURTHER_NOTICES_MAX:
        del kept[further[0]]
    return tuple(kept[-NOTICES_MAX:])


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
