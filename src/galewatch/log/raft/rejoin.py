"""How a starting member earns its place back, given that its disk may have forgotten what it promised.

Every start begins with an inquiry. Until the reports admit it, the member neither votes nor acknowledges.

- A *proven* disk is whole, matches its witness, and is not behind what any peer has seen from it. It is
  admitted once a majority of peers has reported, or after a short wait if fewer do. For a while it then votes
  only for logs as complete as theirs, in case the whole machine was rolled back, witness and all.
- A disk *in doubt* needs reports from a majority of intact peers, among them the leader of the highest term
  reported (as in Viewstamped Replication's recovery). It votes again once it holds all that the leader held.
- If too few are intact for that, *every* member must report. If no disk holds an entry and no witness
  remembers one, that founds the cluster. Otherwise each votes only for logs as complete as all those
  reported, and as its own witness remembers. One that has lost its witness goes by all the others'.

After `recover`, nothing founds the cluster: its log exists, and may be on its way. An empty one would know
of no stop, and of no revoked token. Nor does anything once a founder is known to have a successor.

In each case the member takes the highest term reported, and counts its vote in that term as spent.
"""

import math
from collections import deque
from collections.abc import Sequence

from galewatch.log.ledger.ledger import Members
from galewatch.log.messages import Forward, Inquiry, InquiryReply, LogEnd
from galewatch.log.raft.state import MemberState

_NOTHING = LogEnd(0, 0)
_NOBODY = ""


class Starts:
    """The incarnations that this member knows to have started. See the last invariant in `election`."""

    def __init__(self, own: int) -> None:
        self._own = own
        self._witnessed: deque[int] = deque(maxlen=16)
        self._known: deque[int] = deque([own], maxlen=512)

    @property
    def witnessed(self) -> list[int]:
        return [self._own, *self._witnessed]

    def witness(self, incarnation: int) -> bool:
        """Returns whether this is the first that we hear from it."""
        if incarnation in self._witnessed:
            return False
        self._witnessed.append(incarnation)
        return True

    def learn(self, incarnations: list[int]) -> bool:
        """Returns whether any of them is news."""
        news = [incarnation for incarnation in incarnations if incarnation not in self._known]
        self._known += news
        return bool(news)


class Rejoin:
    def __init__(self, state: MemberState, may_found: bool, successors: Sequence[str] = ()) -> None:
        self._state = state
        self._may_found, self._successors = may_found, successors
        self.incarnation = state.rng.getrandbits(63)
        self.starts = Starts(self.incarnation)
        self.admitted = False
        self.done = False
        self._reports: dict[str, InquiryReply] = {}
        self._callers: set[str] = set()
        self._seen: dict[str, LogEnd] = {}
        self._goal = _NOTHING
        self._votes_in_doubt = False
        self._unwitnessed = False
        self._asked_at = -math.inf
        self._since = state.now

    @property
    def members(self) -> Members:
        """The membership in the most complete log that we know of. Our own may be empty, or very old."""
        best = max(self._reports.values(), key=lambda report: report.end, default=None)
        return best.members if best and best.end > self._state.store.tail.end else self._state.members

    @property
    def restored(self) -> bool:
        """Whether it takes part although a majority cannot tell how far they had got. See `generation`."""
        return self._votes_in_doubt and self._unwitnessed and not self.done

    def may_vote_for(self, end: LogEnd) -> bool:
        state = self._state
        if self.done or not self.admitted:
            return self.done
        if state.store.promises.doubt is not None:
            return self._votes_in_doubt and end >= self._goal
        return end >= self._goal or state.now - self._since >= state.settings.caution_s

    def waiting_for(self) -> str | None:
        doubt = self._state.store.promises.doubt
        if self.done or (self.admitted and doubt is None):
            return None
        is_new = self._seems_new()
        if is_new and self._awaits_recovered_log():
            return (
                "the recovered log, which no member that has answered holds. Are their volumes mounted? "
                "If it was never copied, put DIR/recovered into each member's data folder, and restart them"
            )
        if self._successors and self._all_seem_empty():
            return (
                f"a member that holds the log, which has passed to {', '.join(self._successors)}. If this "
                "machine was replaced, stop it. If their disks are lost, run `galewatch recover`"
            )
        if not is_new and self._reports and self._all_seem_empty():
            return (
                "a member whose data folder holds the log: those that have answered are empty, but a witness "
                "file remembers more. Are their volumes mounted? If they are lost, run `galewatch recover`"
            )
        if self.admitted:
            return (
                f"a leader to bring it up to entry {self._goal.last_index}, because {doubt}. "
                "If no member has that entry any more, run `galewatch recover`"
            )
        silent = ", ".join(name for name in self._voting_peers() if name not in self._reports)
        if doubt is None:
            return f"a report from {silent}"
        if is_new:
            return f"{silent}: the first start needs every log machine, and {doubt}"
        intact = sum(report.intact for report in self._reports.values())
        return (
            f"reports from {self.members.majority} intact members, one of them the leader, because {doubt} "
            f"({intact} so far{'; no word from ' + silent if silent else ''})"
        )

    def note_caller(self, name: str) -> None:
        """Every member that we knew of may have been replaced, or be down.

        Whoever talks to us knows better.
        """
        self._callers.add(name)

    def note_seen(self, name: str, seen: LogEnd) -> None:
        if seen > self._seen.get(name, _NOTHING):
            self._seen[name] = seen

    def report(self, inquiry: Inquiry) -> InquiryReply:
        state, store = self._state, self._state.store
        intact = store.promises.doubt is None
        return InquiryReply(
            state.name,
            state.term,
            inquiry.incarnation,
            store.tail.end,
            leads=state.leader == state.name,
            intact=intact,
            may_have_held_entries=self._knows_of_entries(),
            remembers=intact or self._remembers(),
            seen=self._seen.get(inquiry.sender, _NOTHING),
            members=state.members,
            starts=self.starts.witnessed,
            witnessed=intact or store.witness_record is not None,
            testified=store.witness_record.end if store.witness_record and not intact else _NOTHING,
        )

    def on_report(self, report: InquiryReply) -> None:
        state, store = self._state, self._state.store
        if report.incarnation != self.incarnation or self.done:
            return
        if store.promises.doubt is None and report.seen > (state.term, store.tail.last.index):
            store.suspect(f"its disk has gone back: {report.sender} has seen more from it")
            self._start_over()
        self._reports[report.sender] = report
        self._consider()

    def tick(self) -> None:
        state, store, settings = self._state, self._state.store, self._state.settings
        if self.done:
            return
        if self.admitted and self._caught_up():
            self.done = True
            if store.promises.doubt is not None:
                store.trust()
            return
        idle_s = state.now - max(self._since, state.leader_heard_at, state.kept_up_at)
        if self.admitted and store.promises.doubt and not state.hears_leader and idle_s >= settings.caution_s:
            self._start_over()  # The leader that it relied on is gone, and others may be in doubt by now.
        self._consider()
        if not self.admitted and state.now - self._asked_at >= settings.resend_s:
            self._asked_at = state.now
            self._inquire()

    def _inquire(self) -> None:
        state, inquiry = self._state, Inquiry(self._state.name, self._state.term, self.incarnation)
        callers, self._callers = self._callers, set()
        for name in sorted(callers.union(self._voting_peers())):
            state.send(name, inquiry)
            # The link to it may be broken, so it is asked through each of the others in turn as well.
            through = sorted(self._reports.keys() - {name})
            if through and state.now - self._since >= state.settings.inquiry_s:
                turn = int(state.now / state.settings.inquiry_s) % len(through)
                state.send(through[turn], Forward(state.name, state.term, name, inquiry))

    def _voting_peers(self) -> list[str]:
        return [voter.name for voter in self.members.voters if voter.name != self._state.name]

    def _remembers(self) -> bool:
        return self._state.store.holds_entries or self._state.store.witness_record is not None

    def _knows_of_entries(self) -> bool:
        return self._state.store.may_have_held_entries or bool(self._successors)

    def _seems_new(self) -> bool:
        peers = (report.may_have_held_entries for report in self._reports.values())
        return not self._knows_of_entries() and not any(peers)

    def _all_seem_empty(self) -> bool:
        return not self._state.store.holds_entries and all(r.end == _NOTHING for r in self._reports.values())

    def _awaits_recovered_log(self) -> bool:
        return not self._may_found and self._all_seem_empty()

    def _start_over(self) -> None:
        self.admitted = self._votes_in_doubt = False
        self._reports.clear()

    def _consider(self) -> None:
        if self.admitted:
            return
        if self._awaits_recovered_log():
            return
        state, store, peers, majority = (
            self._state,
            self._state.store,
            self._voting_peers(),
            self.members.majority,
        )
        reports = [self._reports[name] for name in peers if name in self._reports]
        intact = [report for report in reports if report.intact]
        everyone = len(reports) == len(peers)
        term = max([state.term, *(report.term for report in reports)])
        end = max([store.tail.end, *(report.end for report in reports)])
        if store.promises.doubt is None:
            waited = bool(reports) and state.now - self._since >= state.settings.inquiry_s
            if len(intact) >= majority or everyone or waited:
                self._admit(term, end)
        elif everyone and self._seems_new():
            store.trust()
            self._admit(term, _NOTHING)
        elif len(intact) >= majority:
            highest = max(report.term for report in intact)
            for report in intact:
                if report.leads and report.term == highest:
                    self._admit(term, report.end)
        elif (
            everyone and sum(not report.remembers for report in reports) + (not self._remembers()) < majority
        ):
            self._votes_in_doubt = True
            self._unwitnessed = (
                sum(not r.witnessed for r in reports) + (store.witness_record is None) >= majority
            )
            if store.witness_record is not None:
                term, end = max(term, store.witness_record.term), max(end, store.witness_record.end)
            elif not self._unwitnessed:
                end = max([end, *(report.testified for report in reports)])
            self._admit(term, max(end, LogEnd(0, store.sealed_segments.last_index)))

    def _admit(self, term: int, goal: LogEnd) -> None:
        state, promises = self._state, self._state.store.promises
        state.store.promise(term, promises.vote if term == promises.term and promises.vote else _NOBODY)
        self.admitted, self._goal, self._since = True, goal, state.now

    def _caught_up(self) -> bool:
        state, store = self._state, self._state.store
        index = min(store.commit_index, store.durable_index)
        if index < store.tail.base_index or not state.keeping_up:
            return False
        end = store.tail.end_at(index)
        return end.term == state.term and end >= self._goal
