"""What a follower of Prometheus notes about the targets for its successor. No IO.

The targets themselves would take megabytes. This is enough to tell that a list is partial, and which labels
that could change.
"""

from collections.abc import Iterable
from typing import NamedTuple

SUBJECTS_MAX = 4
"""A label that is disputed for more subjects is taken to be so for all of their sort."""
NAMES_MAX = 500
"""With more disputed labels, every label is taken to be so."""
_ALL = "*"


class Handover(NamedTuple):
    job_sizes: dict[str, int]
    """How many targets each job has, with those that are absent."""
    disputes: dict[str, list[str]]
    """By sort and label, as in `host role`: the subjects whose targets differ on it, or have it in part."""

    def is_disputed(self, sort: str, subject: str, name: str) -> bool:
        subjects = self.disputes.get(f"{sort} {name}", ())
        return _ALL in self.disputes or _ALL in subjects or subject in subjects

    def with_disputes(self, more: Iterable[tuple[str, str, str]]) -> "Handover":
        """Each of `more` is a sort, a subject and a label's name."""
        found = {label: set(subjects) for label, subjects in self.disputes.items()}
        for sort, subject, name in more:
            found.setdefault(f"{sort} {name}", set()).add(subject)
        if len(found) > NAMES_MAX:
            found = {_ALL: set()}
        disputes = {
            label: sorted(its) if len(its) <= SUBJECTS_MAX else [_ALL] for label, its in found.items()
        }
        return Handover(self.job_sizes, disputes)
