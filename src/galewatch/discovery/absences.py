"""Which targets a list of Prometheus's lacks, and what its subjects are with and without them. No IO.

A missing target is either late or gone, and the list does not say which. So `SubjectTargets` reads each
subject both ways for ten minutes. The inventory takes the reading in which the targets are late, and carries
the other beside it wherever they differ. The gate then takes no action that either forbids.

A follower remembers the targets that it has seen. Its successor is told only what `handover.py` holds. That
matters, since a Prometheus that is slow to restart also makes another machine take over.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Container, Iterator, Mapping
from functools import partial
from typing import Generic, NamedTuple, TypeVar

from galewatch.discovery.handover import HandoverNotes
from galewatch.discovery.source import UNLISTED_S, Subject, agreed_labels, standing_label
from galewatch.discovery.targets import ScrapeTarget
from galewatch.policy.source_labels import OTHER_VALUE_PREFIX, own_labels

Value = TypeVar("Value")
Read = Callable[[list[ScrapeTarget]], Value | None]
"""Returns what some targets say of their subject, or None if they do not say."""
Key = tuple[str | None, ...]


class Stories(NamedTuple, Generic[Value]):
    """What a subject is if its missing targets are only late, and what it is if they are gone."""

    late: Value
    gone: Value


class TargetSighting(NamedTuple):
    """A target, as a list gave it."""

    key: Key
    target: ScrapeTarget
    subjects: tuple[Subject, ...]
    instance: str | None
    came_at: float
    """When it was new. Minus infinity if it may have been there before this follower began."""
    lacking_since: float = math.inf


class Absences:
    """What one follower knows of the targets, from list to list."""

    def __init__(self, inherited: HandoverNotes | None = None) -> None:
        """`inherited` is from the follower before, if it left notes."""
        self.job_sizes: dict[str, int] = {}
        """How many targets each job has, with those that are missing."""
        self.short_jobs: dict[str, int] = dict(inherited.job_sizes) if inherited else {}
        """Those of which the follower before knew targets that this one has yet to see, with their sizes."""
        self.is_uninformed = inherited is None or inherited.may_lack_any
        """It has only just begun, and was not told all that it should expect."""
        self.server_started_at = math.inf
        """When Prometheus started, on the clock of `now`. One that does not say may have only just begun."""
        self.now = 0.0
        self.before: dict[Key, TargetSighting] = {}
        """The targets that were listed or missing at the list before."""
        self._began_at = math.inf
        self._known: dict[Key, TargetSighting] = {}
        self._of = defaultdict[Subject, list[TargetSighting]](list)

    @property
    def may_lack_any(self) -> bool:
        """Says whether a young Prometheus may have yet to list targets that no follower has ever seen."""
        return self.is_uninformed and self.now - self.server_started_at < UNLISTED_S

    def take(self, listed: list[TargetSighting], called: Callable[[Subject], Subject], now: float) -> None:
        """Begins a new list. `called` gives the present name of a subject."""
        self.before, self._known, self._of = self._known, {}, defaultdict(list)
        self.now, self._began_at = now, min(now, self._began_at)
        knew_all = self.before and not self.short_jobs
        for sighting in listed:
            if earlier := self.before.get(sighting.key):
                self._file(sighting._replace(came_at=earlier.came_at))
            else:
                self._file(sighting._replace(came_at=now) if knew_all else sighting)
        for key in self.before.keys() - self._known.keys():
            missing = self.before[key]
            if now - (since := min(now, missing.lacking_since)) < UNLISTED_S:
                subjects = tuple(map(called, missing.subjects))
                self._file(missing._replace(subjects=subjects, lacking_since=since))
        if now - self._began_at >= UNLISTED_S:
            self.short_jobs, self.is_uninformed = {}, False
        sizes = Counter(sighting.target.job for sighting in self._known.values())
        self.short_jobs = {job: size for job, size in self.short_jobs.items() if sizes[job] < size}
        self.job_sizes = dict(sorted({**sizes, **self.short_jobs}.items()))

    def _file(self, sighting: TargetSighting) -> None:
        self._known[sighting.key] = sighting
        for subject in sighting.subjects:
            self._of[subject].append(sighting)

    def forget_replaced(self, service: str, instances: Container[str]) -> None:
        """`instances` are those that the service now has, with those that are kept for it."""
        for sighting in self.of(("service", service)).replaced(instances):
            del self._known[sighting.key]
            self.job_sizes[job := sighting.target.job] -= 1
            if job in self.short_jobs:
                self.short_jobs[job] -= 1

    def handover(self) -> HandoverNotes:
        return HandoverNotes(self.job_sizes, may_lack_any=self.may_lack_any)

    def of(self, subject: Subject) -> "SubjectTargets":
        return SubjectTargets(self, self._of.get(subject, []), self._known)


class SubjectTargets:
    """One subject's targets."""

    def __init__(
        self, absences: Absences, sightings: list[TargetSighting], may_return: Container[Key]
    ) -> None:
        self._absences = absences
        self._listed = [sighting for sighting in sightings if sighting.lacking_since == math.inf]
        self._missing = [
            sighting
            for sighting in sightings
            if sighting.lacking_since < math.inf and sighting.key in may_return
        ]
        self.targets = [sighting.target for sighting in self._listed]
        self._all_targets = [*self.targets, *(sighting.target for sighting in self._missing)]

    def replaced(self, instances: Container[str]) -> Iterator[TargetSighting]:
        """Yields a service's missing targets that will not return.

        Their job lists their instance at another address, or it has left by Kubernetes's word or for a newer.
        """
        newest = max(self.arrivals(), default=-math.inf)
        listed = {(sighting.target.job, sighting.instance): sighting.came_at for sighting in self._listed}
        for missing in self._missing:
            is_sure = missing.target.discovered_labels.pod_ready
            if missing.instance and missing.instance not in instances:
                successor_at = newest
            elif (missing.target.job, missing.instance) in listed:
                successor_at = listed[missing.target.job, missing.instance]
            else:
                continue
            if is_sure or missing.came_at < successor_at:
                yield missing

    def arrivals(self) -> list[float]:
        """Returns when each listed target came, if it came lately."""
        now = self._absences.now
        return [sighting.came_at for sighting in self._listed if now - sighting.came_at < UNLISTED_S]

    def stories(self, read: Read[Value], was: Value | None) -> Stories[Value | None]:
        """Reads the subject both ways. The logged value `was` may rest on unseen targets.

        A follower that was told nothing may be the first. It doubts only the loss of a value that no
        target of its own last list had.
        """
        absences, seen = self._absences, self.seen_stories(read)
        if absences.short_jobs:
            return Stories(was, seen.gone)
        if absences.is_uninformed and seen.late is None:
            keys = (sighting.key for sighting in (*self._listed, *self._missing))
            if read([absences.before[key].target for key in keys if key in absences.before]) != was:
                return Stories(was, seen.gone)
        return seen

    def seen_stories(self, read: Read[Value]) -> Stories[Value | None]:
        """Reads the subject with and without the missing targets that this follower has seen itself."""
        return Stories(read(self._all_targets), read(self.targets))

    def labels(self, logged: Mapping[str, str] | None, **placing: Stories[str]) -> dict[str, str]:
        """Returns the subject's labels, with the other value of each that is in doubt.

        `logged` is None for a new subject. `placing` has its rack, group or tenant, which selectors read too.
        """
        was = own_labels(logged or {})
        gone = agreed_labels(target.labels for target in self.targets)
        late = gone.copy()
        if self._missing or (logged is not None and gone != was):
            for name in gone.keys() | was.keys():
                late[name], gone[name] = self._label(name, was.get(name), is_new=logged is None)
        if self._absences.may_lack_any:  # A target that has yet to be listed may dispute any label.
            gone |= {name: "" for name in late if late[name] == gone[name]}
        stories = {name: Stories(late[name], gone[name]) for name in late} | placing
        others = {
            OTHER_VALUE_PREFIX + name: both.gone for name, both in stories.items() if both.late != both.gone
        }
        return agreed_labels([{name: value for name, value in late.items() if value} | others])

    def _label(self, name: str, was: str | None, is_new: bool) -> Stories[str]:
        """An empty value stands for no such label, as it does in Prometheus."""
        standing = None if self._was_taken_off(name) else was
        read = partial(_standing, name, standing)
        late, gone = self.seen_stories(read) if is_new else self.stories(read, standing)
        if late and any(target.labels.get(name, late) != late for target in self.targets):
            late = None  # A listed target disputes it, whatever the unseen ones say.
        return Stories(late or "", gone or "")

    def _was_taken_off(self, name: str) -> bool:
        """Says whether a target that had the label is now listed without it."""
        before = self._absences.before
        bearers = {sighting.key for sighting in self._listed if name in sighting.target.labels}
        return any(
            sighting.key not in bearers and name in before.get(sighting.key, sighting).target.labels
            for sighting in self._listed
        )


def _standing(name: str, was: str | None, targets: list[ScrapeTarget]) -> str | None:
    return standing_label({target.labels.get(name) for target in targets}, was)
