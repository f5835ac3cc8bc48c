"""Every check that the checker makes, under the promise that it belongs to."""

import enum
from collections import Counter
from collections.abc import Callable
from typing import NamedTuple

from galewatch_lab.check.verdict import Promise, Violation

EXAMPLES_PER_CHECK = 10


class Check(enum.Enum):
    BATCH_KEPT = "P1", "An acknowledged batch is in the log, unchanged, where its answer said"
    ONE_POSITION = "P1", "Every acknowledgement of a batch names the same positions, and they are its alone"
    PRODUCER_ORDER = "P1", "A producer's batches are stored in the order of their numbers"
    NOTHING_EXTRA = "P1", "Every stored event belongs to a whole batch that was sent, stored once"
    ROUTED = "P1", "An event is stored for each further signal whose `metric` and `where` it matches"
    CHANGE_KEPT = "P1", "An acknowledged change of the inventory takes effect once, where its answer said"
    ORDER_KEPT = "P1", "An acknowledged order, policy or inventory is in the log, after all seen before it"

    ONE_PER_SLOT = "P2", "No two decisions share a slot or an action id"
    COMPATIBLE = "P2", "A committed action breaks none of the policy's rules"
    LOOK_ALIKE = "P2", "The agent never acts on a look-alike that the policy declares"
    OTHER_CAUSE = "P2", "The agent lifts no drain or throttle while another cause for it stands"
    IN_TURN = "P2", "No step is skipped, repeated or taken after a halt, and no kind while it settles"
    OLDEST_FIRST = "P2", "Of a target's needs for one kind, the longest firing is met first"
    OUTCOME = "P2", "Each action of the agent's that ran gets the outcome that the evidence gives"
    SCRIPTED = "P2", "The agent takes no action against the fleet's own script"
    OPERATOR_KEY = "P2", "An operator's key gets one decision, and it is about what was asked"
    RUNS_ONCE = "P2", "An action has its effect at most once"
    ATTEMPTS = "P2", "No attempt is sent twice, and another follows only a void one"
    ONLY_DECIDED = "P2", "The target is asked only for what a committed decision says"
    FENCE_RISES = (
        "P2",
        "The fence rises from each action on a target to the next, and an action keeps its own",
    )
    APART_AT_TARGET = "P2", "Conflicting actions stay apart by the target's own clock"
    STATE_IS_TRUE = "P2", "An action's state agrees with what the target did"
    OWN_SITE = "P2", "An action goes to its own site's actuator, and no fault is put down to another site"
    CLAIMED_FIRST = "P2", "The target is called only after that attempt's claim is in the log"
    HELD = "P2", "Under a stop or a hold nothing commits, and nothing unclaimed is ever sent"
    IN_SCOPE = "P2", "A scoped order is obeyed exactly if its scope allows it at the order's own position"
    MEMBERS = "P2", "An incident's hosts are the failing hosts of its rack"
    LATE_ORDER = "P2", "An order that its sender had given up on lifts no later stop, hold or mode"
    APPROVED = "P2", "An action that needs approval is sent only if it got it in time, and never if cancelled"
    SHADOW = "P2", "An action ends as shadow exactly if its kind is in that mode, and is then never sent"

    FRESH = "P3", "A decision's prefix is at most 500 entries or 2 s behind it"
    ADMISSIBLE_AT_PREFIX = "P3", "An agent's action is admissible at its prefix"
    ADMISSIBLE = "P3", "An action is admissible at its own position"
    ADMISSIBLE_AT_CLAIM = "P3", "An agent's action is sent only if its symptom still holds at the claim"
    SUPPORTED = "P3", "An agent's action is backed by the newest logged votes of replicas on two machines"
    MAJORITY = "P3", "Its backers are a majority of those heard, and four fifths after a dismissal"
    VOTES_CURRENT = "P3", "Each backer's call began within the episode, and at most 60 s before the commit"
    CAUSE_SUPPORTED = (
        "P3",
        "A deploy is put down to a cause only by a majority of logged votes, which name it",
    )
    LOG_TIME = "P3", "Log time is within 0.5 s of the clients' clock"

    LOG_DENSE = "P4", "Positions are dense from 1, and log time never falls"
    SAME_LOG = "P4", "Every read of the log shows the same entries"
    SAME_DECISIONS = "P4", "Every read of a decision shows the same decision"
    DECISION_ORDER = "P4", "Decisions are numbered densely, in log order, at their entry's time"
    READS_CURRENT = "P4", "A read shows all that any client had seen before it began"
    CONTROLS_CURRENT = "P4", "A read of the stop switch, holds and modes shows every acknowledged order"
    WRITES_IN_ORDER = "P4", "A write lands after all that any client had seen before it began"
    ENDED_STAYS = "P4", "An action that has ended never changes state, nor does its outcome"
    GATES_AGREE = "P4", "Machines report the same gate hash at the same index"

    SLOT_CLOSES = "P5", "With a majority connected, a slot closes within 15 s"
    NEED_DECIDED = "P5", "With a majority connected, a required action gets a decision within 15 s"
    NEED_MET = "P5", "It commits within 15 s too, unless the log shows the reasoner's own error or latency"
    ONLY_LOOK_ALIKES = "P5", "A need is set aside under `unless` only if that clause applies"
    WRITES_RESUME = "P5", "With a majority connected, acknowledgements never stop for 15 s"
    ACTION_ENDS = "P5", "With a majority connected, an action does not stay pending or claimed"
    MINORITY_REFUSES = "P5", "A machine without a quorum answers 503, and is not ready, within 3 s"
    FAILS_WITH_503 = "P5", "A good request that cannot be served gets 503, and no other error"
    ESCALATION_PAGES = "P5", "An escalation pages a person"
    MISS_PAGES = "P5", "A required action that the reasoner has held back for 60 s pages a person"
    LIMIT_PAGES = "P5", "An action that a rate limit or a paging budget blocks pages a person"
    BLOCKED_PAGES = "P5", "A needed action that a rule has blocked for 60 s pages a person"
    WAIT_PAGES = "P5", "A need that has waited for its site for `pages_after_s` pages a person"
    ROLLBACK_PAGES = "P5", "A rollback whose errors are still there after 60 s pages a person"
    NO_BETTER_PAGES = "P5", "A ladder that halts or ends with its symptom still there pages a person"
    LABEL_PAGES = "P5", "A firing series that lacks a parameter's label pages a person"
    BEHIND_PAGES = "P5", "A fault that its sender's backlog has held back for a minute pages a person"
    CLUSTER_PAGES = "P5", "A host that two clusters report on pages a person"
    DEPLOY_PAGES = "P5", "A deploy that has failed for 60 s and leads to no action pages a person"
    OUTAGE_PAGES = "P5", "A cause that no action fits pages a person"
    RETURN_PAGES = "P5", "The return of a subject that left with an action in force pages a person"
    APPROVAL_PAGES = "P5", "An action that waits for approval pages a person"
    OUTCOME_PAGES = "P5", "An action that failed, or whose outcome is unknown, pages a person"
    QUIET_SHADOW = "P5", "A kind that has only ever been in shadow pages nobody"

    RETURNS_CURRENT = "P6", "A machine that is hurt or just back gives no stale answer"
    READY_IS_CAUGHT_UP = "P6", "A machine that says it is ready holds all it held before its fault"
    REJOINS = "P6", "A machine that is whole again becomes ready by itself"

    def __init__(self, promise: Promise, statement: str) -> None:
        self.promise = promise
        self.statement = statement


class OwedPage(NamedTuple):
    check: Check
    since: float
    about: list[set[str]]
    """Its key must have all the words of one of these."""


class Findings:
    """Counts the cases that each check judged, and keeps evidence of the first few that failed."""

    def __init__(self) -> None:
        self.judged: Counter[str] = Counter()
        self.broken: Counter[str] = Counter()
        self.violations: list[Violation] = []

    def expect(self, check: Check, holds: bool, evidence: Callable[[], str]) -> bool:
        """`evidence` is called at once or never, so it may close over a loop's variables."""
        self.judged[check.name] += 1
        if not holds:
            self.broken[check.name] += 1
            if self.broken[check.name] <= EXAMPLES_PER_CHECK:
                self.violations.append(Violation(check.promise, check.name, evidence()))
        return holds

    def add(self, other: "Findings") -> None:
        self.judged += other.judged
        self.broken += other.broken
        for violation in other.violations:
            if sum(each.check == violation.check for each in self.violations) < EXAMPLES_PER_CHECK:
                self.violations.append(violation)
