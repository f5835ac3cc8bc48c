"""Which targets a list of Prometheus's lacks, and what its subjects keep meanwhile. No IO.

A subject's labels, rack, version and so on are worked out from all its targets, so any of them may change
because a target is late. `Witnesses` works each out, and lets it change only for another reason than that.

A follower remembers the targets that it has seen. Its successor is told only what `handover.py` holds. That
matters, since a Prometheus that is slow to restart also makes another machine take over.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from functools import partial
from typing import NamedTuple, TypeVar

from galewatch.discovery.handover import Handover
from galewatch.discovery.source import UNLISTED_S, Subject, agreed_labels, standing_label
from galewatch.discovery.targets import Target

Value = TypeVar("Value")
Read = Callable[[list[Target]], Value | None]
"""What some targets say of their subject. None if they do not say."""
Key = tuple[str | None, ...]
DYING_S = 30.0
"""A dead host's target may look up for this much longer than its scrape interval: a timeout, and a poll."""


class Sighting(NamedTuple):
    """A target, as a list gave it."""

    key: Key
    target: Target
    subjects: tuple[Subject, ...]
    instance: str | None
    came_at: float
    """When it was new. Minus infinity if it may have been there before this follower began."""
    lacking_since: float = math.inf
    served_at: float = -math.inf
    """When it was last listed as up, before this list."""
    edits: Mapping[tuple[str, str | None], float] = {}
    """When it lately ceased to give a label a value. None stands for having no such label."""

    def following(self, earlier: "Sighting", listed_at: float, now: float) -> "Sighting":
        """With the past of `earlier`, which is the same target as of the list at `listed_at`."""
        old, new, edits = earlier.target.labels, self.target.labels, earlier.edits
        if old != new:
            edits = {edit: at for edit, at in edits.items() if now - at < UNLISTED_S} | {
                (name, old.get(name)): now for name, _ in old.items() ^ new.items()
            }
        served_at = min(listed_at, earlier.lacking_since) if earlier.target.serves else earlier.served_at
        return self._replace(came_at=earlier.came_at, served_at=served_at, edits=edits)


class Absences:
    """What one follower knows of the targets, from list to list."""

    def __init__(self, inherited: Handover | None = None) -> None:
        """`inherited` is from the follower before, if it left notes."""
        self.inherited = inherited or Handover({}, {})
        self.job_sizes: dict[str, int] = {}
        """How many targets each job has, with those that are absent."""
        self.short_jobs: dict[str, int] = dict(self.inherited.job_sizes)
        """Those of which the follower before knew targets that this one has yet to see, with their sizes."""
        self.is_uninformed = inherited is None
        """It has only just begun, and was not told what to expect."""
        self.now = 0.0
        self.before: dict[Key, Sighting] = {}
        """The targets that were listed or absent at the list before."""
        self._began_at = math.inf
        self._known: dict[Key, Sighting] = {}
        self._of = defaultdict[Subject, list[Sighting]](list)
        self.first_seen = defaultdict[Subject, list[Target]](list)
        """Until it knows all targets: those that were there before it began, as it first saw them."""

    def take(self, listed: list[Sighting], called: Callable[[Subject], Subject], now: float) -> None:
        """Begins a new list. `called` gives the present name of a subject."""
        self.before, self._known, self._of = self._known, {}, defaultdict(list)
        listed_at, self.now, self._began_at = self.now, now, min(now, self._began_at)
        knew_all = self.before and not self.short_jobs
        for one in listed:
            if earlier := self.before.get(one.key):
                self._file(one.following(earlier, listed_at, now))
                continue
            self._file(one._replace(came_at=now) if knew_all else one)
            for subject in one.subjects if one.came_at < now else ():
                self.first_seen[subject].append(one.target)
        for key in self.before.keys() - self._known.keys():
            one = self.before[key]
            if now - (since := min(now, one.lacking_since)) < UNLISTED_S:
                self._file(one._replace(subjects=tuple(map(called, one.subjects)), lacking_since=since))
        if now - self._began_at >= UNLISTED_S:
            self.short_jobs, self.is_uninformed = {}, False
        sizes = Counter(one.target.job for one in self._known.values())
        self.short_jobs = {job: size for job, size in self.short_jobs.items() if sizes[job] < size}
        self.job_sizes = dict(sorted({**sizes, **self.short_jobs}.items()))
        if not (self.short_jobs or self.is_uninformed):
            self.first_seen.clear()

    def _file(self, one: Sighting) -> None:
        self._known[one.key] = one
        for subject in one.subjects:
            self._of[subject].append(one)

    def forget_replaced(self, service: str, instances: Container[str]) -> None:
        """`instances` are those that the service now has, with those that are kept for it."""
        for one in self.of(("service", service)).replaced(instances):
            del self._known[one.key]
            self.job_sizes[one.target.job] -= 1
            if one.target.job in self.short_jobs:
                self.short_jobs[one.target.job] -= 1

    def handover(self) -> Handover:
        unsettled = self.inherited.disputes if self.short_jobs else {}
        return Handover(self.job_sizes, unsettled).with_disputes(self._disputes())

    def _disputes(self) -> Iterator[tuple[str, str, str]]:
        for subject, (one, *others) in self._of.items():
            labels = one.target.labels.items()
            for name in {name for other in others for name, _ in labels ^ other.target.labels.items()}:
                yield *subject, name

    def of(self, subject: Subject, logged_as: str | None = None) -> "Witnesses":
        """`logged_as` is its id in the inventory, if the list may give it another."""
        return Witnesses(self, (subject[0], logged_as or subject[1]), self._of.get(subject, []), self._known)


class Witnesses:
    """One subject's targets."""

    def __init__(
        self, absences: Absences, subject: Subject, its: list[Sighting], may_return: Container[Key]
    ) -> None:
        self._absences, self._subject = absences, subject
        self._listed = [one for one in its if one.lacking_since == math.inf]
        self._unlisted = [one for one in its if one.lacking_since < math.inf]
        self._absent = [one for one in self._unlisted if one.key in may_return]
        self.targets = [one.target for one in self._listed]
        self._first_seen = absences.first_seen.get(subject, [])

    def replaced(self, instances: Container[str]) -> Iterator[Sighting]:
        """A service's absent targets that will not return.

        Their job lists their instance at another address, or it has left by Kubernetes's word or for a newer.
        """
        newest = max(self.arrivals(), default=-math.inf)
        listed = {(one.target.job, one.instance): one.came_at for one in self._listed}
        for one in self._absent:
            is_sure = one.target.discovered_labels.pod_ready
            if one.instance and one.instance not in instances:
                successor_at = newest
            elif (one.target.job, one.instance) in listed:
                successor_at = listed[one.target.job, one.instance]
            else:
                continue
            if is_sure or one.came_at < successor_at:
                yield one

    def arrivals(self) -> list[float]:
        """When each of the targets came that are listed, and have come lately."""
        return [one.came_at for one in self._listed if self._absences.now - one.came_at < UNLISTED_S]

    def may_be_disputed(self, names: Iterable[str]) -> bool:
        """Whether a target that only an earlier follower saw may differ from the others on such a label."""
        is_disputed = partial(self._absences.inherited.is_disputed, *self._subject)
        return not self._first_seen or any(map(is_disputed, names))

    def have_outlived_absent(self) -> bool:
        """Whether a listed target was up for as long as the absent ones, whose health then tells nothing."""
        served_at = max(one.served_at for one in self._listed if not one.target.is_probe)
        return all(
            one.lacking_since - one.target.interval_s - DYING_S <= served_at
            for one in self._absent
            if one.target.serves is not False and not one.target.is_probe
        )

    def settle(self, read: Read[Value], was: Value, may_lack_unseen: bool = True) -> Value | None:
        """What `read` makes of the targets, unless the difference from `was` may be due to absent ones.

        Without `may_lack_unseen`, only targets that this follower has seen count as absent.
        """
        if (listed := read(self.targets)) == was:
            return was

        def is_news_to(earlier: list[Target]) -> bool:
            return listed is not None and all(read([one]) != listed for one in earlier)

        if may_lack_unseen and self._may_lack_unseen(read, was, listed) and not is_news_to(self._first_seen):
            return was
        if read(self._with_absent(self.targets)) != was:
            return listed
        if listed is None:
            return None if read(self._as_before()) == was else was
        is_news = is_news_to(self._with_absent(self._as_before())) or self._is_edited_to(listed, read)
        return listed if is_news or self._are_succeeded() else was

    def labels(self, was: Mapping[str, str] | None) -> dict[str, str]:
        """`was` is None for a subject that is new."""
        agreed = agreed_labels(one.labels for one in self.targets)
        if was is None or agreed == was:
            return agreed
        values = {name: self._label(name, was.get(name)) for name, _ in agreed.items() ^ was.items()}
        return agreed_labels([{name: its for name, its in (agreed | values).items() if its is not None}])

    def _label(self, name: str, was: str | None) -> str | None:
        """An absence can make a label come or go. It cannot make a target give it another value."""
        read = partial(_standing, name, was)
        listed = read(self.targets)
        if was is not None and self._was_taken_off(name):
            return None
        if was is not None and any(name in one.labels for one in self.targets):
            return listed
        if listed is not None and self._was_put_on(name, listed):
            return listed
        if self._may_lack_unseen(read, was, listed) and (listed is None or self.may_be_disputed([name])):
            return was
        return was if read(self._with_absent(self.targets)) == was else listed

    def _was_put_on(self, name: str, value: str) -> bool:
        """Whether it is an edit that has made the listed targets agree.

        An absent target would have had that edit too, unless it has a value that they have not lately had.
        """
        now = self._absences.now
        dropped = {edit for one in self._listed for edit, at in one.edits.items() if now - at < UNLISTED_S}
        others = {one.target.labels.get(name, value) for one in self._absent} - {value}
        if any((name, other) not in dropped for other in others):
            return False
        return self._is_edited_to(value, partial(_standing, name, None)) or self._came_with_successor(name)

    def _came_with_successor(self, name: str) -> bool:
        """Whether a target without the label just gave way to a newer of its job, as edited pods do."""
        newest = {one.target.job: one.came_at for one in sorted(self._listed, key=lambda one: one.came_at)}
        return any(
            one.came_at < (came_at := newest.get(one.target.job, -math.inf))
            and max(came_at, one.lacking_since) == self._absences.now < came_at + UNLISTED_S
            for one in self._unlisted
            if name not in one.target.labels
        )

    def _is_edited_to(self, value: Value, read: Read[Value]) -> bool:
        """Whether a target has just changed to `value`, and no listed one is left that says otherwise."""
        before = self._absences.before
        speakers = [one for one in self._listed if read([one.target]) is not None]
        return all(read([one.target]) == value for one in speakers) and any(
            read([before.get(one.key, one).target]) != value for one in speakers
        )

    def _was_taken_off(self, name: str) -> bool:
        """Whether a target that had the label is now listed without it."""
        before, bearers = (
            self._absences.before,
            {one.key for one in self._listed if name in one.target.labels},
        )
        return any(
            one.key not in bearers and name in before.get(one.key, one).target.labels for one in self._listed
        )

    def _may_lack_unseen(self, read: Read[Value], was: Value | None, listed: Value | None) -> bool:
        """Whether `was` may have come from a target that only an earlier follower saw.

        A follower that was told nothing may be the first of this source. It doubts only losses.
        """
        if not (self._absences.short_jobs or (listed is None and self._absences.is_uninformed)):
            return False
        # Only a service has all its targets replaced at once.
        return read(self._first_seen) != was or not (self._first_seen or self._subject[0] == "service")

    def _with_absent(self, targets: list[Target]) -> list[Target]:
        return [*targets, *(one.target for one in self._absent)]

    def _as_before(self) -> list[Target]:
        """The listed targets that are not new, as they were last seen, if they were."""
        before, now = self._absences.before, self._absences.now
        return [before.get(one.key, one).target for one in self._listed if one.came_at < now]

    def _are_succeeded(self) -> bool:
        """Whether a service's absent targets have as many successors, as after a deploy."""
        newest = max(one.came_at for one in self._absent)
        return self._subject[0] == "service" and sum(at > newest for at in self.arrivals()) >= len(
            self._absent
        )


def _standing(name: str, was: str | None, targets: list[Target]) -> str | None:
    return standing_label({one.labels.get(name) for one in targets}, was)
