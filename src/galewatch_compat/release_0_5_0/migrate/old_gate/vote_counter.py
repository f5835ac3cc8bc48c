"""Which of a case's ballots may be counted now, and whether more are needed."""

from typing import NamedTuple

from galewatch_compat.release_0_5_0.cluster.config import ZONES
from galewatch_compat.release_0_5_0.gate.clock import Clock
from galewatch_compat.release_0_5_0.gate.decisions import Voter
from galewatch_compat.release_0_5_0.gate.roster import Roster
from galewatch_compat.release_0_5_0.migrate.old_gate.actions import Actions
from galewatch_compat.release_0_5_0.migrate.old_gate.observations import Observations
from galewatch_compat.release_0_5_0.migrate.old_gate.premises import Grounds, last_change
from galewatch_compat.release_0_5_0.migrate.old_gate.records import Proposal
from galewatch_compat.release_0_5_0.migrate.old_gate.support import Ballot, Case, Mood, Tally, still_dismissed
from galewatch_compat.release_0_5_0.policy.schema import Params

PREFIX_PREFERRED_S = 0.2
PREFIX_PATIENCE_S = 0.25
"""Votes that have not been confirmed by then may be a dead machine's, so the other replicas are called on."""


class _Voice(NamedTuple):
    """What a worker's ballots are worth at one position."""

    session: str | None
    """None unless it is voting."""
    prefix: int = 0
    is_fresh: bool = False
    is_recent: bool = False


class VoteCounter:
    def __init__(self, clock: Clock, seen: Observations, actions: Actions, roster: Roster) -> None:
        self._clock, self._seen, self._actions, self._roster = clock, seen, actions, roster
        self._world = seen.world
        self._voices: dict[str, _Voice] = {}

    def begin_count(self) -> None:
        """Call it whenever the clock or the roster has changed."""
        self._voices.clear()

    def _ask_roster(self, name: str) -> _Voice:
        worker, clock, voice = self._roster.workers.get(name), self._clock, _Voice(None)
        if worker and worker.is_voting(clock):
            prefix = worker.prefix
            voice = _Voice(worker.session, prefix, clock.is_fresh(prefix), self.is_recent(prefix))
        return self._voices.setdefault(name, voice)

    def canvass(self, case: Case, ayes: list[Ballot], noes: list[Ballot]) -> bool:
        """Tells the replicas whether more answers are needed. Returns whether only fresh prefixes are."""
        mood: Mood = "waiting"
        enough = again = False
        # One answer alone settles nothing, splits nothing, and is never everyone's.
        if len(ayes) + len(noes) >= 2:
            ballots, open_s = list(case.ballots.values()), case.open_s(self._clock.time)
            enough = Tally.of(True, ayes, ballots).carries_action(open_s) or (
                Tally.of(False, noes, ballots).carries_dismissal() and still_dismissed(ballots)
            )
            if enough:
                mood = "settled" if open_s < PREFIX_PATIENCE_S else "waiting"
            else:
                mood = "split" if ayes and noes else "waiting"
                answered = sum(b.latest is not None and b.latest.round >= case.round for b in ayes + noes)
                # In an open slot, a split sends each replica back to work as soon as it has answered.
                again = answered > 0 and ((mood == "split" and bool(case.slot)) or self._all(case, answered))
        case.mood, case.round = mood, case.round + again
        return enough

    def sides(self, case: Case, params: Params | None) -> tuple[list[Ballot], list[Ballot]]:
        """The standing ballots for and against. Parameters are compared once they are known."""
        ayes: list[Ballot] = []
        noes: list[Ballot] = []
        brief = self._world.brief(case.need)
        if brief is None:
            return ayes, noes
        dossier = self._actions.dossiers.get(brief.key)
        settled_at, voices = dossier.settled_at if dossier else 0, self._voices
        for ballot in case.ballots.values():
            latest = ballot.latest
            # Reasoning from before the target's last outcome does not count.
            if not latest or latest.reasoned_at < settled_at:
                continue
            if ballot.session != (voices.get(ballot.worker) or self._ask_roster(ballot.worker)).session:
                continue
            if latest.act and (params is None or latest.params == params or self._is_close(latest, params)):
                ayes.append(ballot)
            elif not latest.act and latest.round >= case.review_round:
                noes.append(ballot)
        return ayes, noes

    def is_recent(self, prefix: int) -> bool:
        return self._clock.age_s(prefix) <= PREFIX_PREFERRED_S

    def current(self, ballots: list[Ballot], found: Grounds, open_s: float) -> list[Ballot]:
        """Of one side, those whose prefix is fresh and includes the last change to all that they rely on."""
        # An open slot makes every worker report at once, so at first only a recent prefix is taken.
        choosy = open_s < PREFIX_PATIENCE_S
        current, watches, changed_at = [], None, 0
        for ballot in ballots if len(ballots) >= 2 else ():
            assert ballot.latest
            if ballot.latest.watches != watches:
                watches = ballot.latest.watches
                changed_at = max(found.since, last_change(ballot.latest.need, watches, self._seen))
            _, prefix, is_fresh, is_recent = self._voices[ballot.worker]
            if prefix >= changed_at and is_fresh and (is_recent or not choosy):
                current.append(ballot)
        return current

    def _is_close(self, proposal: Proposal, params: Params) -> bool:
        return self._world.policy.actions[proposal.need.kind].is_alike(params, proposal.params)

    def _all(self, case: Case, answered: int) -> bool:
        group, workers = self._world.owner(case.need), self._roster.workers.values()
        return 2 <= sum(group in w.groups and w.is_voting(self._clock) for w in workers) <= answered

    def voters(self, case: Case, group: str, backers: list[Ballot]) -> tuple[list[Voter], list[Voter]]:
        """As a decision lists them: its supporters, and everyone else who had voted."""
        supporters: list[Voter] = []
        others: list[Voter] = []
        for seat, ballot in sorted(case.ballots.items()):
            if latest := ballot.latest:
                worker = self._roster.in_session(ballot.worker, ballot.session)
                prefix = worker.prefix if worker else latest.reasoned_at
                voter = Voter(
                    f"{ballot.second or group}/r{seat % ZONES + 1}",
                    ballot.position,
                    latest.call,
                    prefix,
                    latest.reasoned_at,
                    latest.summary,
                )
                (supporters if ballot in backers else others).append(voter)
        return supporters, others
