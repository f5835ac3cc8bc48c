"""Recounts the votes behind each of the agent's actions, from the reports in the log."""

from collections import defaultdict
from typing import NamedTuple

from galewatch.lab.check.api import Decision, Join, Proposal, Report
from galewatch.lab.check.fresh import LAG_S_MAX
from galewatch.lab.check.history import History
from galewatch.lab.check.log import Log
from galewatch.lab.check.needs import Episode
from galewatch.lab.check.promises import Check, Findings

MACHINES_MIN = 2
GROUP = 5
CALL_AGE_S_MAX = 60.0


class _Vote(NamedTuple):
    worker: str
    position: int
    proposal: Proposal


class _Ballots:
    """Each replica's newest answer on each need. A replica is known by its worker and its group."""

    def __init__(self) -> None:
        self.last_report: dict[str, Report] = {}
        self._sessions: dict[str, str] = {}
        self._joined_at: dict[str, int] = {}
        self._votes: dict[tuple[str, str], dict[tuple[str, str], _Vote]] = defaultdict(dict)

    def read(self, position: int, note: Join | Report) -> None:
        last = self.last_report.get(note.worker)
        if isinstance(note, Join):
            if note.session != self._sessions.get(note.worker):  # One that was resent begins nothing.
                self._sessions[note.worker], self._joined_at[note.worker] = note.session, position
        elif note.session == self._sessions.get(note.worker) and not (
            last and last.session == note.session and note.seq <= last.seq
        ):
            self.last_report[note.worker] = note
            for withdrawal in note.withdrawals:
                self._votes[withdrawal.need].pop((note.worker, withdrawal.second), None)
            for proposal in note.proposals:
                vote = _Vote(note.worker, position, proposal)
                self._votes[proposal.need][note.worker, proposal.second] = vote

    def on(self, kind: str, target: str) -> list[_Vote]:
        return [
            vote
            for vote in self._votes[kind, target].values()
            if vote.position > self._joined_at[vote.worker]
        ]


def check_votes(log: Log, history: History, episodes: dict[int, Episode], findings: Findings) -> None:
    ballots, read = _Ballots(), 0
    for decision, action in history.acts.values():
        while read < len(log.reports) and log.reports[read][0] <= decision.position:
            ballots.read(*log.reports[read])
            read += 1
        if episode := episodes.get(decision.number):
            votes = ballots.on(action.kind, action.target)
            backers = _check_backers(decision, votes, findings)
            _check_calls(log, decision, episode, backers, findings)
            _check_majority(log, decision, episode, backers, votes, ballots, findings)


def _check_backers(decision: Decision, votes: list[_Vote], findings: Findings) -> list[_Vote]:
    calls = {(voter.position, voter.call) for voter in decision.supporters}
    backers = [vote for vote in votes if vote.proposal.act and (vote.position, vote.proposal.call) in calls]
    findings.expect(
        Check.SUPPORTED,
        len(backers) == len(decision.supporters) == len({voter.replica for voter in decision.supporters})
        and len({vote.worker for vote in backers}) >= MACHINES_MIN,
        lambda: f"{decision.label} names {decision.supporters}, and the votes that stood are {votes}",
    )
    return backers


def _age_s(log: Log, decision: Decision, vote: _Vote) -> float:
    """From the first entry that the call did not read. It began before its replica absorbed that."""
    return decision.time - log.time_at(vote.proposal.reasoned_at + 1)


def _check_calls(
    log: Log, decision: Decision, episode: Episode, backers: list[_Vote], findings: Findings
) -> None:
    for vote in backers:
        findings.expect(
            Check.VOTES_CURRENT,
            vote.proposal.reasoned_at >= episode.onset
            and _age_s(log, decision, vote) <= CALL_AGE_S_MAX + LAG_S_MAX,
            lambda: (
                f"{decision.label} is about the run from {episode.onset}, "
                f"and counts {vote}, which is {_age_s(log, decision, vote):.1f} s old"
            ),
        )


def _check_majority(
    log: Log,
    decision: Decision,
    episode: Episode,
    backers: list[_Vote],
    votes: list[_Vote],
    ballots: _Ballots,
    findings: Findings,
) -> None:
    against = [
        vote
        for vote in votes
        if not vote.proposal.act
        and vote.proposal.reasoned_at >= episode.settled
        and decision.time - log.time_at(vote.proposal.reasoned_at) < CALL_AGE_S_MAX
    ]
    if len(ballots.last_report) > GROUP:
        # Groups then move between workers, and the log does not say when. Only the decision can.
        against = [
            vote for vote in against if any(other.position == vote.position for other in decision.others)
        ]
    carried = len(backers) > len(against)
    if episode.dismissed:
        groups = {vote.proposal.second for vote in backers + against} | {""}
        alive = {
            worker
            for worker, report in ballots.last_report.items()
            if decision.time - log.time_at(report.prefix) <= LAG_S_MAX
        }
        # With more workers than a group has replicas, the log does not say which of them hold this group's.
        silent = alive - {vote.worker for vote in backers} if len(ballots.last_report) <= GROUP else set()
        carried &= 5 * len(backers) >= 4 * GROUP * len(groups) or not (against or silent)
    findings.expect(
        Check.MAJORITY,
        carried,
        lambda: (
            f"{decision.label} has {len(backers)} votes for and {len(against)} against"
            + ", after a dismissal" * episode.dismissed
        ),
    )
