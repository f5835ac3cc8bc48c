"""One service's versions in the order of their dates: what runs now, and what a rollback would restore."""

import math
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Collection
from typing import Literal, NamedTuple

INVENTORY_LAG_S_MAX = 900.0


class Release(NamedTuple):
    date: float
    position: int
    version: str
    by: Literal["notice", "inventory", "rollback"]
    """A rollback's date is its end. A deploy that is dated between the undone one and that supersedes it."""


class Running(NamedTuple):
    version: str
    deployed: float = -math.inf
    """The date of the deploy that a rollback would undo. Without one, it is long ago.

    A rollout's progress moves it on.
    """
    last_good: str | None = None
    replaced_last_good: Release | None = None
    may_be_unknown: bool = False
    """The samples may not tell whether that version was good, or one that is passed over was not."""


class Versions:
    def __init__(self, version: str) -> None:
        self._releases = [Release(-math.inf, 0, version, "inventory")]
        self._noticed: set[tuple[float, str]] = set()
        self._further: list[Release] = []
        """Notices of the version that already ran. A late notice of another can yet make one a deploy."""
        self._undone: set[Release] = set()
        """Those whose rollback went through, though a deploy superseded it. None is a good version."""
        self._progress: list[Release] = []
        """Each report of a rollout's latest progress."""
        self._shown = self._releases[0]
        """The release that the inventory has caught up with."""
        self.ever_shown = {version}
        self._holes: dict[float, Release] = {}
        """Notices that name no version, by their `ts`. One with a version and that `ts` fills the hole."""
        self._undated: list[Release] = []
        """The holes of notices that came with no time. Nothing fills those, or shows them to be empty."""

    @property
    def latest(self) -> Release:
        return self._releases[-1]

    @property
    def newest(self) -> Release:
        """The latest release, or a later hole, or a notice that has put the same version back since that."""
        return max([self.latest, *self._all_holes, *filter(self.ends_a_hole, self._further)])

    @property
    def _all_holes(self) -> list[Release]:
        return [*self._holes.values(), *self._undated]

    def note_undated(self, hole: Release) -> None:
        self._undated.append(hole)

    def is_impassable(self, hole: Release) -> bool:
        """Whether it is an undated notice's, and the next notice does not name the version from before it."""
        return hole in self._undated and self.end_of(hole) not in self._further

    def ends_a_hole(self, release: Release) -> bool:
        return any(self.end_of(hole) == release for hole in self._all_holes)

    def note_hole(self, hole: Release, sent_ts: float) -> bool:
        """An unknown version ran from its date. Returns whether that is news."""
        if sent_ts in self._holes or any(ts == sent_ts for ts, _ in self._noticed):
            return False
        self._holes[sent_ts] = hole
        return True

    def holes_after(self, release: Release) -> list[Release]:
        return [hole for hole in self._all_holes if hole > release]

    def end_of(self, hole: Release) -> Release | None:
        """The next word of what runs, even if it names the version from before the hole."""
        return min((each for each in (*self._releases, *self._further) if each > hole), default=None)

    def may_be_named(self, hole: Release) -> bool:
        """Whether the inventory may have told its version, or a notice may have put the last one back."""
        return any(each > hole for each in self._further) or any(
            each.by == "inventory" and abs(each.date - hole.date) <= INVENTORY_LAG_S_MAX
            for each in self._releases
        )

    def at(self, date: float) -> str:
        return self._releases[
            max(0, bisect_right(self._releases, date, key=lambda each: each.date) - 1)
        ].version

    def before(self, release: Release) -> Release:
        return self._releases[bisect_left(self._releases, release) - 1]

    def origin(self, release: Release) -> Release:
        """The release that brought its version. An inventory may name again one that a rollback restored."""
        at = bisect_left(self._releases, release)
        while at and self._releases[at - 1].version == release.version:
            at -= 1
        return self._releases[at]

    def last_of(self, version: str, until: float) -> Release | None:
        its = (each for each in self._releases if each.version == version and each.date < until)
        return max(its, default=None)

    def has_run_another(self, version: str, since: int) -> bool:
        """Whether a version other than this one was learnt of after that position."""
        return any(each.position > since and each.version != version for each in self._releases)

    def has_run_before(self, release: Release) -> bool:
        return any(each.version == release.version and each < release for each in self._releases)

    def progress(self, version: str, date: float, position: int) -> None:
        self._progress.append(Release(date, position, version, "inventory"))

    def window_start(self, release: Release, until: float = math.inf) -> float:
        """Where the time to roll it back runs from, by what was known before that position."""
        reports = (
            each for each in self._progress if each.version == release.version and each.position < until
        )
        return max([release.date, *(each.date for each in reports)])

    def notice(self, release: Release, sent_ts: float) -> tuple[bool, Release | None]:
        """Returns whether it tells anything new and, if that is only a known deploy's date, its old one."""
        if (sent_ts, release.version) in self._noticed:
            return False, None
        self._noticed.add((sent_ts, release.version))
        self._holes.pop(sent_ts, None)
        at = bisect_left(self._releases, release)
        during = at < len(self._releases) and self._releases[at].by == "rollback"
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
            self._explain_lag(release)
            until = self._releases[at + 1 : at + 2] or [Release(math.inf, 0, "", "notice")]
            if again := [each for each in self._further if release < each < until[0]]:
                self._releases.insert(at + 1, min(again))
                self._further.remove(min(again))
            return True, None
        known, self._releases[at] = self._releases[at], release
        if known.by == "inventory" or known == self._shown:
            self._shown = max(release, self._shown) if known != self._shown else release
        return True, known

    def _explain_lag(self, notice: Release) -> None:
        """A late notice can show that the inventory's next version only caught up with it."""
        named = next((each for each in self._releases if each.by == "inventory" and each > notice), None)
        if (
            named is not None
            and named.version == notice.version
            and named.date - notice.date <= INVENTORY_LAG_S_MAX
            and self._shown < notice
        ):
            self._releases.remove(named)
            self._shown = notice

    def echoes_rollback(self, release: Release) -> bool:
        """Whether this notice follows a rollback, and names the version that it restored or the one it left.

        Only one who knows of the rollback can tell which of the two is a deploy, so either may reset.
        """
        at = self._releases.index(release)
        before = self._releases[max(0, at - 2) : at]
        return before[-1].by == "rollback" and release.version in {each.version for each in before}

    def show(self, release: Release) -> None:
        """A version that a new inventory gives. That is no deploy if it only catches up with a notice."""
        self.ever_shown.add(release.version)
        ahead = (each for each in self._releases if each.by == "notice" and self._shown < each < release)
        for each in ahead:
            is_recent = release.date - each.date <= INVENTORY_LAG_S_MAX or each == self.latest
            if each.version == release.version and is_recent:
                # It keeps its order, so whatever else it has named since that notice came before.
                for other in [one for one in self._releases if one.by == "inventory" and one > each]:
                    self._releases.remove(other)
                    self.add(other._replace(date=math.nextafter(each.date, -math.inf)))
                self._shown = each
                return
        self.add(release)

    def add(self, release: Release) -> None:
        """A rollback, or a deploy that only the inventory tells of."""
        at = bisect_left(self._releases, release)
        if self._releases[at - 1].version != release.version:
            self._releases.insert(at, release)

    def supersede(self, version: str, committed: int) -> None:
        """A rollback of this version, committed at that position, has ended after another deploy."""
        undone = [each for each in self._releases if each.version == version and each.position < committed]
        self._undone.update(undone[-1:])

    def running(
        self,
        within_s: float,
        failing_at: Callable[[Release], Collection[bool]],
        has_served: Callable[[Release, Release], Collection[bool]],
        may_be_unknown: Callable[[Release, Release], bool],
    ) -> set[Running]:
        """More than one if it is in doubt whether a version was failing when it was replaced, or served."""
        start = self._last_restored()
        possible = {Running(self._releases[start].version)}
        for at, release in enumerate(self._releases[start + 1 :], start + 1):
            old, origin = self._releases[at - 1], self.origin(self._releases[at - 1])
            if release.version == old.version:
                continue
            served = {True} if "rollback" in (old.by, origin.by) else has_served(origin, release)
            # If the version before was rolled back, this deploy's `to` is what that restored.
            unfit = {True} if old in self._undone else {not each for each in served}
            until = min((each.position for each in self._releases[at + 1 :]), default=math.inf)
            deployed = self.window_start(release, until) if release.by == "notice" else -math.inf
            is_open = may_be_unknown(origin, release)
            possible = {
                now._replace(may_be_unknown=now.may_be_unknown or is_open)
                for before in possible
                for failing in (
                    failing_at(release) if release.date - before.deployed <= within_s else {False}
                )
                for is_unfit in unfit
                for now in _after(before, release, deployed, passed_over=failing or is_unfit)
            }
        return possible

    def _last_restored(self) -> int:
        """Returns the place of the last rollback that changed the version, or 0. Nothing before counts."""
        releases = self._releases
        rollbacks = (at for at in range(len(releases) - 1, 0, -1) if releases[at].by == "rollback")
        return next((at for at in rollbacks if releases[at].version != releases[at - 1].version), 0)


def _after(before: Running, release: Release, deployed: float, passed_over: bool) -> list[Running]:
    last_good, replaced = (
        (before.last_good, before.replaced_last_good) if passed_over else (before.version, release)
    )
    if release.version == before.last_good:
        # A person's rollback. Whether the version that they left is then the last good one is left open.
        return [Running(release.version), Running(release.version, -math.inf, last_good, replaced)]
    return [Running(release.version, deployed, last_good, replaced, passed_over and before.may_be_unknown)]
