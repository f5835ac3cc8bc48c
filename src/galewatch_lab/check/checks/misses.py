"""P5: a required action commits within 15 s, unless the log shows that the reasoner stood in its way."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator
from typing import Literal, NamedTuple

from galewatch_lab.check.api import Proposal, Report, machine_of
from galewatch_lab.check.checks.live import DECIDE_S
from galewatch_lab.check.checks.paged import PAGE_S
from galewatch_lab.check.checks.votes import CALL_AGE_S_MAX
from galewatch_lab.check.promises import Check, Findings, OwedPage
from galewatch_lab.check.reading.history import History
from galewatch_lab.check.reading.log import LOG_TIME_ERROR_S, Log
from galewatch_lab.check.reading.outages import Outages
from galewatch_lab.check.replay.needs import BLOCKED_PAGES_AFTER_S
from galewatch_lab.check.verdict import Need

CALL_S_MAX = 8.0
"""The 15 s are promised of a reasoner that answers within this long."""
COUNTS_WITHIN_S = 3.0
AYES_THAT_CARRY, NOES_THAT_DISMISS, AYES_THAT_OVERTURN = 3, 4, 4


class _Answer(NamedTuple):
    position: int
    report: Report
    proposal: Proposal


class Answers:
    """The replicas' logged votes on each need."""

    def __init__(self, log: Log, history: History) -> None:
        self._log = log
        self._closed: dict[tuple[str | None, str | None], list[int]] = defaultdict(list)
        """Where each need's slot closed with no action."""
        for decision in history.decisions:
            if decision.outcome == "no_action":
                self._closed[decision.kind, decision.about].append(decision.position)
        self._on: dict[tuple[str, str], list[_Answer]] = defaultdict(list)
        self._reports: dict[tuple[str, str], list[tuple[int, int]]] = defaultdict(list)
        """By session, the position and the prefix of each."""
        for position, report in log.reports:
            if isinstance(report, Report):
                self._reports[report.worker, report.session].append((position, report.prefix))
                for proposal in report.proposals:
                    self._on[proposal.need].append(_Answer(position, report, proposal))

    def excuse(self, need: Need, deadline: float) -> Literal["error", "latency"] | None:
        if need.declined or self._was_dismissed(need, deadline):
            return "error"
        time_at, since = self._log.time_at, self._log.time_at(need.position) - CALL_AGE_S_MAX
        begun = [
            each
            for each in self._on[need.kind, need.target]
            if since < time_at(each.proposal.reasoned_at) < deadline
        ]
        timely = [each for each in begun if time_at(each.position) <= deadline]
        if self._carried(need, timely, deadline - COUNTS_WITHIN_S):
            return None
        if any(self._is_wrong(need, each) for each in timely):
            return "error"
        awaited = (each for each in begun if each.position > need.position)
        return "latency" if any(self._ran_s(each) > CALL_S_MAX for each in awaited) else None

    def _was_dismissed(self, need: Need, deadline: float) -> bool:
        """By a decision that the votes bear out, or while it was blocked, which no decision shows."""
        closed = (at for at in self._closed[need.kind, need.target] if at >= need.position)
        noes = [each.position for each in self._on[need.kind, need.target] if not each.proposal.act]
        may_stand = need.cause != "event" and not self._was_overturned(need, noes, deadline)
        while_blocked = [at for at in noes if at < need.position and may_stand]
        timely = [at for at in closed if self._log.time_at(at) <= deadline]
        return any(self._is_voted_down(need, at + 1) for at in while_blocked + timely)

    def _was_overturned(self, need: Need, noes: list[int], deadline: float) -> bool:
        """Whether all replicas had come round before the action was right, and none went back in time."""
        last = self._last_answers(need, need.position)
        has_gone_back = any(at >= need.position and self._log.time_at(at) <= deadline for at in noes)
        return len(last) >= AYES_THAT_OVERTURN and all(last) and not has_gone_back

    def was_dismissed_beforehand(self, need: Need) -> bool:
        """Whether a decision that the votes bear out closed its episode before the action was right."""
        closed = (at for at in self._closed[need.kind, need.target] if need.onset <= at < need.position)
        return any(self._is_voted_down(need, at + 1) for at in closed)

    def _is_voted_down(self, need: Need, before: int) -> bool:
        last = self._last_answers(need, before)
        noes = last.count(False)
        return noes >= NOES_THAT_DISMISS and 2 * noes > len(last)

    def _last_answers(self, need: Need, before: int) -> list[bool]:
        """Returns each replica's last answer about this item in the episode."""
        policy = self._log.edits.policy_at(need.position)
        remedies = {policy.remedy(need.kind, params) for params in need.params}
        last = {
            (machine_of(each.report.worker), bool(each.proposal.second)): each.proposal.act
            for each in self._on[need.kind, need.target]
            if need.onset <= each.proposal.reasoned_at and each.position < before
            if policy.remedy(need.kind, each.proposal.params) in remedies
        }
        return list(last.values())

    def _is_wrong(self, need: Need, answer: _Answer) -> bool:
        """A no, or a yes to other parameters. One from before the episode may be about the deploy before."""
        kind, said = self._log.edits.policy_at(need.position).actions[need.kind], answer.proposal
        is_other = not any(kind.is_alike(right, said.params) for right in need.params)
        return not said.act or (is_other and said.reasoned_at >= need.onset)

    def _carried(self, need: Need, answers: list[_Answer], by: float) -> bool:
        """Whether replicas that were alive had by then outvoted every no that was to come."""
        at = self._log.first_at(by)
        against = {
            (each.report.worker, each.proposal.second) for each in answers if self._is_wrong(need, each)
        }
        backers = {
            machine_of(each.report.worker)
            for each in answers
            if need.position <= each.proposal.reasoned_at < each.position < at
            and (each.report.worker, each.proposal.second) not in against
            and self._reports[each.report.worker, each.report.session][-1][1] >= at
        }
        return len(backers) >= AYES_THAT_CARRY and len(backers) > len(against)

    def _ran_s(self, answer: _Answer) -> float:
        """For how long its worker went on reporting without it. A worker that is starved does not."""
        reports = self._reports[answer.report.worker, answer.report.session]
        first = bisect_right(reports, answer.proposal.reasoned_at, key=lambda report: report[1])
        last = bisect_left(reports, answer.position, key=lambda report: report[0]) - 1
        if first >= last:
            return 0.0
        return self._log.time_at(reports[last][1]) - self._log.time_at(reports[first][0])


def check_misses(
    log: Log, history: History, needs: list[Need], answers: Answers, outages: Outages, findings: Findings
) -> None:
    """Notes on each need why the reasoner is to blame, if it is."""
    first_act = {action.target: decision.position for decision, action in reversed(history.acts.values())}
    for need in needs:
        start = log.time_at(need.position)
        # A hold-down counts only time known to have passed, so an outage may have made it begin again.
        is_held = need.disturbed and first_act.get(need.target, log.head) < need.position
        held_s = log.edits.policy_at(need.position).hold_down_s * is_held
        deadline = outages.deadline(start, held_s + DECIDE_S) + LOG_TIME_ERROR_S
        ended = need.ended if need.decision is None else history.decision[need.decision].time
        is_due = ended > deadline
        if need.required and deadline < outages.log_time_right_until and (is_due or need.decision):
            need.excuse = answers.excuse(need, deadline) if is_due else None
            findings.expect(
                Check.NEED_MET,
                not is_due or need.excuse is not None,
                lambda: (
                    f"{need.kind} of {need.target} was right from position {need.position}, at {start}, and "
                    f"{'taken only after' if need.decision else 'not taken in'} {ended - start:.1f} s"
                ),
            )


def pages_for_misses(log: Log, needs: list[Need]) -> Iterator[OwedPage]:
    """What the reasoner holds back for a minute is for a person. A rollback has a page of its own."""
    for need in needs:
        if not need.excuse:
            continue
        due = log.time_at(need.position) + BLOCKED_PAGES_AFTER_S
        is_rollback = log.edits.policy_at(need.position).actions[need.kind].reverts_deploy_within_s
        is_shadow = any(
            c.mode(need.kind) == "shadow" for c in log.orders.during(need.position, log.first_at(due))
        )
        if need.ended - due >= PAGE_S and not is_shadow and not is_rollback:
            yield OwedPage(Check.MISS_PAGES, due, [{word, need.kind} for word in ("escalated", "dismissed")])
