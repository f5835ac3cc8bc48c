"""One service's versions in the order of their dates: what runs now, and what a rollback would restore."""

import math
from bisect import bisect_left
from collections.abc import Callable
from itertools import pairwise
from typing import Literal, NamedTuple


class Release(NamedTuple):
    date: float
    position: int
    version: str
    by: Literal["notice", "inventory", "rollback"]
    began: float = math.inf
    """A rollback's commit. Its date is its end, and a deploy that is dated between the two supersedes it."""


class Running(NamedTuple):
    version: str
    deployed: float = -math.inf
    """The date of the deploy that a rollback would undo. Without one, it is long ago."""
    last_good: str | None = None
    replaced_last_good: Release | None = None


class Versions:
    def __init__(self, version: str) -> None:
        self._releases = [Release(-math.inf, 0, version, "inventory")]
        self._noticed: set[tuple[float, str]] = set()
        self._further: list[Release] = []
        """Notices of the version that already ran. A late notice of another can yet make one a deploy."""
        self._undone: set[Release] = set()
        """Those whose rollback went through, though a deploy superseded it. None is a good version."""

    @property
    def latest(self) -> Release:
        return self._releases[-1]

    def notice(self, release: Release, sent_ts: float) -> tuple[bool, Release | None]:
        """Returns whether it tells anything new and, if that is only a known deploy's date, its old one."""
        if (sent_ts, release.version) in self._noticed:
            return False, None
        self._noticed.add((sent_ts, release.version))
        at = bisect_left(self._releases, release)
        during = at < len(self._releases) and self._releases[at].began <= release.date
        if during and self._releases[at - 1].version != release.version:
            del self._releases[at]
            self._undone.add(self._releases[at - 1])
        if self._releases[at - 1].version == release.version and self._releases[at - 1].by != "rollback":
            at -= 1
            if at == 0 or self._releases[at].by != "inventory":
                self._further.append(release)
                return False, None
        elif at == len(self._releases) or self._releases[at].version != release.version:
            self._releases.insert(at, release)
            until = self._releases[at + 1 : at + 2] or [Release(math.inf, 0, "", "notice")]
            if again := [each for each in self._further if release < each < until[0]]:
                self._releases.insert(at + 1, min(again))
                self._further.remove(min(again))
            return True, None
        known, self._releases[at] = self._releases[at], release
        return True, known

    def echoes_rollback(self, release: Release) -> bool:
        """Whether this notice follows a rollback, and names the version that it restored or the one it left.

        Only one who knows of the rollback can tell which of the two is a deploy, so either may reset.
        """
        at = self._releases.index(release)
        before = self._releases[max(0, at - 2) : at]
        return before[-1].by == "rollback" and release.version in {each.version for each in before}

    def add(self, release: Release) -> None:
        """A rollback, or a version that a new inventory gives."""
        at = bisect_left(self._releases, release)
        if self._releases[at - 1].version != release.version:
            self._releases.insert(at, release)

    def supersede(self, version: str, committed: int) -> None:
        """A rollback of this version, committed at that position, has ended after another deploy."""
        undone = [each for each in self._releases if each.version == version and each.position < committed]
        self._undone.update(undone[-1:])

    def running(self, within_s: float, failing_at: Callable[[Release], set[bool]]) -> set[Running]:
        """More than one if it is in doubt whether a version was failing when it was replaced."""
        possible = {Running(self._releases[0].version)}
        for old, release in pairwise(self._releases):
            possible = {
                now
                for before in possible
                for now in _after(before, release, old in self._undone, within_s, failing_at)
            }
        return possible


def _after(
    before: Running,
    release: Release,
    undone: bool,
    within_s: float,
    failing_at: Callable[[Release], set[bool]],
) -> list[Running]:
    """`undone` says that the version before was rolled back, so this deploy's `to` is what that restored."""
    if release.version == before.version:
        return [before]
    if release.by == "rollback":
        return [Running(release.version)]
    possible, is_young = [], release.date - before.deployed <= within_s
    for is_bad in {True} if undone else failing_at(release) if is_young else {False}:
        last_good, replaced = (
            (before.last_good, before.replaced_last_good) if is_bad else (before.version, release)
        )
        if release.version == before.last_good:
            # A person's rollback. Whether the version that they left is then the last good one is left open.
            possible.append(Running(release.version))
            possible.append(Running(release.version, last_good=last_good, replaced_last_good=replaced))
        else:
            deployed = release.date if release.by == "notice" else -math.inf
            possible.append(Running(release.version, deployed, last_good, replaced))
    return possible
