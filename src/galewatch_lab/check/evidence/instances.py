"""Every instance that a service has had, and what that says of its versions.

Answers are sets of booleans. A set holds both where the rules can be read either way.
"""

import math
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from galewatch_lab.check.api import Service
from galewatch_lab.check.evidence.series import SeriesHistory
from galewatch_lab.check.evidence.stretch import LOG_END
from galewatch_lab.check.fleet import InstanceName, instances_of

UNREADY_S = 30.0
EITHER = frozenset({False, True})
Answers = frozenset[bool]


def answers(surely: bool, maybe: bool) -> Answers:
    return frozenset({surely, surely or maybe})


class Moment(NamedTuple):
    """What has the same date counts in log order."""

    date: float
    position: int


LONG_AGO, NEVER = Moment(-math.inf, 0), Moment(math.inf, LOG_END)


@dataclass(eq=False)
class Member:
    """An instance, for as long as it is listed with one version."""

    name: InstanceName
    version: str | None
    joined: Moment = LONG_AGO
    left: Moment = NEVER
    was_ever_ready: bool = False
    listed_at: int = 0
    """The position at which its name joined the inventory. It may have had another version then."""
    histories: dict[str, SeriesHistory] = field(default_factory=dict)
    """By signal, once it has left."""

    @property
    def is_named(self) -> bool:
        return self.name.id is not None


class _Census(NamedTuple):
    since: Moment
    total: int
    ready: Counter[str | None]
    """By listed version. So is the next."""
    unready: Counter[str | None]


class Roster:
    """Of one service."""

    def __init__(self, service: Service, since: Moment = LONG_AGO) -> None:
        self.since = since
        self.ever: list[Member] = []
        self.present: dict[InstanceName, Member] = {}
        self._censuses: list[_Census] = []
        self.follow(service, since)

    def follow(self, service: Service, now: Moment) -> tuple[list[Member], list[Member]]:
        """Returns those that left and those that joined. One whose version changed is among both."""
        before, listed = self.present, instances_of(service)
        self.present = {
            name: old
            if (old := before.get(name)) and old.version == each.version
            else Member(name, each.version, now)
            for name, each in listed.items()
        }
        left = [member for name, member in before.items() if self.present.get(name) is not member]
        joined = [member for name, member in self.present.items() if before.get(name) is not member]
        for member in left:
            member.left = now
        for member in joined:
            member.listed_at = before[member.name].listed_at if member.name in before else now.position
        self.ever += joined
        for name, each in listed.items():
            self.present[name].was_ever_ready |= each.ready
        ready = Counter(each.version for each in listed.values() if each.ready)
        self._censuses.append(
            _Census(now, len(listed), ready, Counter(each.version for each in listed.values()) - ready)
        )
        return left, joined

    def at(self, moment: Moment) -> list[Member]:
        """Just before it."""
        return [member for member in self.ever if member.joined < moment <= member.left]

    def changes(self, first: Moment, last: Moment) -> list[Moment]:
        moments = {moment for member in self.ever for moment in (member.joined, member.left)}
        return sorted(moment for moment in moments if first <= moment < last)

    def was_ready_on(self, version: str, deployed: Moment, replaced: Moment) -> Answers:
        """Whether its rollout ever had more than half of the instances ready on it.

        It is left open if that was only under another deploy of the same version, or only after the next one.
        So is a deploy from before the service was listed.
        """
        during = [*self._during(deployed, replaced)] or self._censuses[:1]
        surely = any(2 * (each.ready[version] + each.ready[None]) > each.total for each in during)
        maybe = deployed <= self._censuses[0].since or any(
            2 * each.ready[version] > each.total for each in self._censuses
        )
        return answers(surely, maybe)

    def was_mostly_unready(self, version: str, replaced: Moment) -> bool:
        """Whether most of its instances were, throughout the `UNREADY_S` before it was replaced."""
        return all(
            each.unready[version] + each.unready[None] > each.ready[version] + each.ready[None]
            for each in [*self._during(Moment(replaced.date - UNREADY_S, 0), replaced)] or self._censuses[:1]
        )

    def _during(self, first: Moment, last: Moment) -> Iterator[_Census]:
        ends = [*(census.since for census in self._censuses[1:]), NEVER]
        for census, end in zip(self._censuses, ends, strict=True):
            if census.since < last and first < end:
                yield census
