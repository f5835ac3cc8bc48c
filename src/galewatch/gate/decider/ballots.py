"""Support: which of a need's votes count at this position, and whether they carry its action."""

from collections.abc import Sequence
from operator import attrgetter

from galewatch.gate.decider.cases import Case
from galewatch.gate.decider.context import Component
from galewatch.gate.decider.grounds import Grounds
from galewatch.gate.decisions import Voter
from galewatch.gate.support import ReplicaVote
from galewatch.gate.timers import NEVER

PREFIX_PREFERRED_S = 0.2
PREFIX_PATIENCE_S = 0.25
"""An open slot makes every worker report at once, so for this long only a recent prefix is taken."""

_REPLICA = attrgetter("replica")


class Ballots(Component):
    def enough_ayes(self, case: Case, grounds: Grounds) -> list[ReplicaVote]:
        """Returns the votes for this very action if they carry it, however old their workers' prefixes are.

        A vote counts only if its replica knew of the target's last action, and of this deploy.
        """
        if (tally := case.status.tally) is None:
            return []
        action, planned = self._actions[grounds.need.kind], grounds.plan
        began = grounds.symptoms.began if planned.item else 0
        least = max(grounds.settled_at, planned.deploy, planned.votes_from, began)
        ayes = [
            vote
            for vote in tally.ayes
            if vote.after == grounds.settled_at
            and vote.reasoned_at >= least
            and (vote.params == planned.params or action.is_alike(planned.params, vote.params))
        ]
        return ayes if tally.carries(ayes) else []

    def backers(self, ayes: list[ReplicaVote], case: Case, grounds: Grounds) -> list[ReplicaVote]:
        """Returns those of `enough_ayes` that are current, if they still carry the action."""
        if not (ayes and (tally := case.status.tally)):
            return []
        open_s = self._clock.time - slot.opened if (slot := case.slot) else 0.0
        current = self.current(ayes, case, grounds, open_s)
        return current if len(current) == len(ayes) or tally.carries(current) else []

    def current(
        self, votes: Sequence[ReplicaVote], case: Case, grounds: Grounds, open_s: float = NEVER
    ) -> list[ReplicaVote]:
        """Returns the votes whose worker's prefix is fresh, and includes the last change to the grounds."""
        clock, changed_at, current = self._clock, grounds.changed_at(case.status), []
        for vote in votes:
            worker = self._memory.roster.in_session(vote.worker, vote.session)
            prefix = worker.prefix if worker else -1
            if (
                prefix >= changed_at
                and prefix >= vote.reasoned_at
                and (clock.is_fresh(prefix) if open_s >= PREFIX_PATIENCE_S else self._is_recent(prefix))
            ):
                current.append(vote)
        return current

    def prefixes_lacking(
        self, votes: Sequence[ReplicaVote], case: Case, grounds: Grounds, opened: float
    ) -> dict[str, int]:
        """Returns the workers whose reports may make these votes carry, and the least prefix that would do.

        A current vote gains nothing by a report, and one late zone would make the others' reports wake each
        slot in every round. But a young slot takes any report, since time alone makes its votes current.
        """
        is_young = self._clock.time - opened < PREFIX_PATIENCE_S
        current = () if is_young else self.current(votes, case, grounds)
        lacking = (vote.worker for vote in votes if vote not in current)
        return dict.fromkeys(lacking, grounds.changed_at(case.status))

    def confirm(self, worker: str, prefix: int) -> None:
        """Wakes the cases for which this report may have made a vote current.

        It wakes no others, or a gate that has fallen behind would spend ever more time on stale votes.
        """
        if self._clock.is_fresh(prefix) and (awaiting := self._cases.awaiting(worker, prefix)):
            is_recent, opened_by = self._is_recent(prefix), self._clock.time - PREFIX_PATIENCE_S
            for need in awaiting:
                if is_recent or ((slot := self._cases[need].slot) and slot.opened <= opened_by):
                    self._cases.due.add(need)

    def _is_recent(self, prefix: int) -> bool:
        """A recent prefix is also fresh."""
        return self._clock.age_s(prefix) <= PREFIX_PREFERRED_S

    def voters(self, votes: Sequence[ReplicaVote]) -> list[Voter]:
        """Returns the votes as a decision shows them."""
        voters = []
        for vote in sorted(votes, key=_REPLICA):
            worker = self._memory.roster.in_session(vote.worker, vote.session)
            prefix = worker.prefix if worker else vote.reasoned_at
            voters.append(
                Voter(
                    vote.replica, vote.position, vote.call, prefix, vote.reasoned_at, vote.summary, vote.cause
                )
            )
        return voters
