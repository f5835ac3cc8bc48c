"""Recounts the votes behind each of the agent's actions, from the reports in the log.

A group has one replica in each zone. Where a zone has several workers, groups move between them, and that
ends their sessions with no entry in the log. A report from a session that has ended is not heard. Nor is
what a worker says for a group that it has lost, though a worker that is behind says that in its new session.
"""

from collections import Counter, defaultdict
from collections.abc import Callable
from typing import NamedTuple

from galewatch_lab.check.api import Decision, Enlist, Join, Proposal, Report, machine_of
from galewatch_lab.check.checks.fresh import LAG_S_MAX
from galewatch_lab.check.promises import Check, Findings
from galewatch_lab.check.reading.history import History
from galewatch_lab.check.reading.log import ROUNDING_S, Log
from galewatch_lab.check.replay.needs import Episode

MACHINES_MIN = 2
GROUP = 5
CALL_AGE_S_MAX = 60.0
ANSWER_S = 8.0
"""If most zones would overturn a dismissal, the others count as alive only for so long with no answer."""


class _Vote(NamedTuple):
    worker: str
    position: int
    proposal: Proposal
    surely_stands: bool
    """If not, its session may have ended before it, or another worker may have answered for its replica."""


class _Ballots:
    """Each replica's newest answer on each need."""

    def __init__(self, notes: list[tuple[int, Enlist | Join | Report]]) -> None:
        self._last_report: dict[str, tuple[int, Report]] = {}
        self._sessions: dict[str, str] = {}
        self._joined_at: dict[str, int] = {}
        self._votes: dict[tuple[str, str], dict[tuple[str, bool], _Vote]] = defaultdict(dict)
        self.doubted: set[tuple[str, str]] = set()
        """The needs that have had a no which named no cause. Only such a need can have been dismissed."""
        self._enlisted: dict[str, int] = {}
        self._zones = {each.name: each.zone for _, n in notes if isinstance(n, Enlist) for each in n.machines}
        self._crews: dict[str, int] = {}
        self._last_session = {note.worker: note.session for _, note in notes if isinstance(note, Join)}
        self._sizes = Counter(map(self.zone_of, self._zones.keys() | self._last_session.keys()))
        """How many workers each zone ever has."""
        self._read_to: dict[tuple[str, str], int] = defaultdict(int)
        """How far each worker read the log in each session. Had the session ended by then, it would know."""
        for _, note in notes:
            if isinstance(note, Report):
                session = note.worker, note.session
                self._read_to[session] = max(self._read_to[session], note.prefix)

    def zone_of(self, worker: str) -> int | str:
        return self._zones.get(machine := machine_of(worker), machine)

    def seats(self, votes: list[_Vote]) -> int:
        """Counts the seats that the votes fill. A zone has two: the owning group's, and a second group's."""
        return len({(self.zone_of(vote.worker), bool(vote.proposal.second)) for vote in votes})

    def _crew(self, machine: str) -> list[str]:
        return [machine, *(f"{machine}#{number}" for number in range(1, self._crews.get(machine, 1)))]

    def _resize(self, machine: str, size: int, position: int) -> None:
        """The sessions of the workers that go end, and their votes with them."""
        for worker in self._crew(machine)[size:]:
            self._sessions.pop(worker, None)
            self._joined_at[worker] = position
        self._crews[machine] = size

    def _surely_heard(self, position: int, report: Report) -> bool:
        return (
            self._sizes[self.zone_of(report.worker)] <= 1
            or self._last_session[report.worker] == report.session
            or position <= self._read_to[report.worker, report.session]
        )

    def read(self, position: int, note: Enlist | Join | Report) -> None:
        if isinstance(note, Enlist):
            staying = {name: zone for name, zone in self._enlisted.items() if name not in note.without}
            self._enlisted = staying | {machine.name: machine.zone for machine in note.machines}
            for name in note.without:
                self._resize(name, 0, position)
        elif isinstance(note, Join):
            machine, is_resent = machine_of(note.worker), note.session == self._sessions.get(note.worker)
            if note.worker in self._crew(machine) and not is_resent:
                self._sessions[note.worker], self._joined_at[note.worker] = note.session, position
                if note.worker == machine and note.crew:
                    self._resize(machine, note.crew, position)
        elif note.session == self._sessions.get(note.worker):
            _, last = self._last_report.get(note.worker, (0, None))
            if not (last and last.session == note.session and note.seq <= last.seq):
                self._hear(position, note)

    def _hear(self, position: int, report: Report) -> None:
        self._last_report[report.worker] = position, report
        surely, zone = self._surely_heard(position, report), self.zone_of(report.worker)
        for answer in (*report.withdrawals, *report.proposals):
            votes, second = self._votes[answer.need], bool(answer.second)
            for worker in [voter for voter, seat in votes if self.zone_of(voter) == zone and seat == second]:
                earlier = votes.pop((worker, second))
                if worker != report.worker and not (surely and self._may_succeed(report.worker, earlier)):
                    votes[worker, second] = earlier._replace(surely_stands=False)
            if isinstance(answer, Proposal):
                votes[report.worker, second] = _Vote(report.worker, position, answer, surely)
                if not (answer.act or answer.cause):
                    self.doubted.add(answer.need)

    def _may_succeed(self, worker: str, earlier: _Vote) -> bool:
        """Whether the group can have moved to this worker since that vote. A move ends both sessions."""
        joined_at, voters = self._joined_at[worker], self._sessions.get(earlier.worker, "")
        return max(earlier.position, self._read_to[earlier.worker, voters]) < joined_at

    def on(self, kind: str, target: str) -> list[_Vote]:
        return [
            vote
            for vote in self._votes[kind, target].values()
            if vote.position > self._joined_at[vote.worker]
        ]

    def zones_alive(self, is_fresh: Callable[[Report], bool]) -> set[int | str]:
        """Those whose workers all report, so that every group has a replica alive there."""
        alive = {
            worker
            for worker, (position, report) in self._last_report.items()
            if is_fresh(report) and self._surely_heard(position, report)
        }
        workers = {worker for machine in self._enlisted for worker in self._crew(machine)} or alive
        return set(map(self.zone_of, workers)) - set(map(self.zone_of, workers - alive))


def check_votes(log: Log, history: History, episodes: dict[int, Episode], findings: Findings) -> None:
    ballots, read = _Ballots(log.reports), 0
    for decision in history.decisions:
        while read < len(log.reports) and log.reports[read][0] <= decision.position:
            ballots.read(*log.reports[read])
            read += 1
        if decision.rule == "cause":
            votes = ballots.on(decision.kind or "", decision.about or "")
            _check_cause(decision, episodes.get(decision.number), votes, ballots, findings)
        elif (action := decision.action) and (episode := episodes.get(decision.number)):
            votes = ballots.on(action.kind, action.target)
            backers = _check_backers(decision, votes, ballots, findings)
            _check_calls(log, decision, episode, backers, findings)
            _check_majority(log, decision, episode, backers, votes, ballots, findings)


def _check_cause(
    decision: Decision, episode: Episode | None, votes: list[_Vote], ballots: _Ballots, findings: Findings
) -> None:
    """A second group weighs no causes, so its yes speaks against one only in the review of a dismissal."""
    noes = [vote for vote in votes if not vote.proposal.act]
    named = [vote for vote in noes if vote.proposal.cause]
    newest = max((vote.proposal.reasoned_at for vote in noes), default=0)
    ayes = [
        vote
        for vote in votes
        if vote.proposal.act and vote.surely_stands and vote.proposal.reasoned_at >= newest
        if not vote.proposal.second or (episode and episode.dismissed)
    ]
    findings.expect(
        Check.CAUSE_SUPPORTED,
        len({machine_of(vote.worker) for vote in named}) >= MACHINES_MIN
        and ballots.seats(named) >= MACHINES_MIN
        and any(vote.proposal.cause == decision.cause for vote in noes if decision.cause)
        and ballots.seats(noes) > len(ayes),
        lambda: f"{decision.label} blames {decision.cause}, and the votes that stood are {votes}",
    )


def _check_backers(
    decision: Decision, votes: list[_Vote], ballots: _Ballots, findings: Findings
) -> list[_Vote]:
    calls = {(voter.position, voter.call) for voter in decision.supporters}
    backers = [vote for vote in votes if vote.proposal.act and (vote.position, vote.proposal.call) in calls]
    findings.expect(
        Check.SUPPORTED,
        len(backers) == len(decision.supporters) == len({voter.replica for voter in decision.supporters})
        and len(backers) == ballots.seats(backers)
        and len({machine_of(vote.worker) for vote in backers}) >= MACHINES_MIN,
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
        and vote.surely_stands
        and vote.proposal.reasoned_at >= episode.settled
        and decision.time - log.time_at(vote.proposal.reasoned_at) < CALL_AGE_S_MAX
    ]
    carried = len(backers) > len(against)
    if any(vote.proposal.cause and vote.proposal.need not in ballots.doubted for vote in against):
        carried &= not any(vote.proposal.second for vote in backers)
    if episode.dismissed:
        groups = {bool(vote.proposal.second) for vote in backers + against} | {False}
        alive = ballots.zones_alive(lambda report: decision.time - log.time_at(report.prefix) <= LAG_S_MAX)
        backing = {ballots.zone_of(vote.worker) for vote in backers}
        newest = max((vote.proposal.reasoned_at for vote in backers), default=decision.position)
        has_waited = decision.time - log.time_at(newest) >= ANSWER_S - ROUNDING_S
        silent = set() if has_waited and 2 * len(backing) > GROUP else alive - backing
        carried &= 5 * len(backers) >= 4 * GROUP * len(groups) or not (against or silent)
    findings.expect(
        Check.MAJORITY,
        carried,
        lambda: (
            f"{decision.label} has {len(backers)} votes for and {len(against)} against"
            + ", after a dismissal" * episode.dismissed
        ),
    )
