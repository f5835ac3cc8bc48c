"""Each incident's members, as clients read them. The replay checks those against the evidence."""

from collections.abc import Callable
from typing import NamedTuple

from galewatch.errors import InvalidInput
from galewatch_lab.check.api import Incident
from galewatch_lab.check.fleet import Subject
from galewatch_lab.check.reading.edits import Edits
from galewatch_lab.check.record import IncidentRead, Record


class Joining(NamedTuple):
    position: int
    """The first prefix at which these members were seen."""
    incident: int
    members: list[Subject]
    is_exact: bool
    """Whether the round before was read too, so that they joined at this very position."""


class Incidents:
    def __init__(self, record: Record, edits: Edits, round_end: Callable[[int], int]) -> None:
        views = (read.view for read in record.all(IncidentRead) if read.view)
        self.views = sorted(views, key=lambda view: view.prefix)
        self.joinings: list[Joining] = []
        self.first_seen: dict[int, int] = {}
        self.closed_by: dict[int, int] = {}
        earlier: dict[int, Incident] = {}
        for view in self.views:
            before, earlier[view.id] = earlier.get(view.id), view
            self.first_seen.setdefault(view.id, view.prefix)
            if view.state == "closed":
                self.closed_by.setdefault(view.id, view.prefix)
            if new := sorted(set(view.members).difference(before.members if before else ())):
                is_exact = before is not None and round_end(before.prefix + 1) >= view.prefix
                members = [_subject_named(id_, edits, view.prefix) for id_ in new]
                self.joinings.append(Joining(view.prefix, view.id, members, is_exact))

    def can_be_named(self, incident: int, position: int) -> bool:
        """Says whether an order there finds the incident. It raises if the order's reach cannot be told."""
        if incident not in self.first_seen or self.first_seen[incident] >= position:
            return False
        own = [joining for joining in self.joinings if joining.incident == incident]
        if not all(joining.is_exact for joining in own[1:]):
            raise InvalidInput(
                f"the checker cannot judge an order for incident {incident}, "
                "since the record does not show the round in which each of its members joined"
            )
        return True

    def ever_in(self, incident: int, position: int) -> set[Subject]:
        joinings = (each for each in self.joinings if each.incident == incident and each.position <= position)
        return {member for joining in joinings for member in joining.members}

    def still_in(self, incident: int, prefix: int, position: int) -> set[Subject]:
        """Lists those that had joined by the prefix, and have joined no other incident since."""
        last = {
            member: each.incident
            for each in self.joinings
            if each.position <= position
            for member in each.members
        }
        return {member for member in self.ever_in(incident, prefix) if last[member] == incident}


def _subject_named(id_: str, edits: Edits, position: int) -> Subject:
    host, service = Subject("host", id_), Subject("service", id_)
    if not edits.knows(service, position):
        return host
    if edits.knows(host, position):
        raise InvalidInput(
            f"the checker cannot tell whether an incident's member {id_} is a host or a service"
        )
    return service
