"""A bad deploy that leads to no action pages a person once, and says why.

A deploy is *bad* once most of its instances have fired or been unready for a minute, or they keep leaving
with bad samples, or its rollout has passed its progress deadline. If only a doubt about the service's history
withholds its rollback, it pages in the time in which that rollback was due. If that doubt ends in another
reason not to roll back, the page gives way to one for that reason.

    no row ──bad, and nothing is being done──▶ paging ──no longer bad──▶ over ──the next deploy──▶ no row
       └─────bad, and it has had an action or another page────────────────┘
"""

import math

import msgspec

from galewatch.evidence.deploys.judging.look_back import look_back_s
from galewatch.evidence.deploys.releases import UNKNOWN, History, Release
from galewatch.evidence.premises import window
from galewatch.gate.decider.cases import Blocked, Case, Dismissed, Open
from galewatch.gate.decider.context import Component, Context
from galewatch.gate.decider.excuses import Excuses
from galewatch.gate.decider.rules import Rules
from galewatch.gate.state.page_keys import PageKey
from galewatch.gate.state.pages import PageRequest
from galewatch.gate.timers import NEVER
from galewatch.policy.world import Need

FAILING_S = 60.0
WITHHELD_S = 13.0
"""A slot whose replicas do not agree pages after the same time."""
CANNOT_TELL = PageKey("deploy", detail="cannot tell")
TOO_FEW = PageKey("deploy", detail="too few")
"""`_why_not` also gives this when nothing stands in a rollback's way."""


class BadDeploy(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    position: int
    page_key: PageKey | None = None
    """None once its page is over."""
    summary: str = ""

    def requests(self, need: Need) -> list[PageRequest]:
        key, details = self.page_key, {"target": need.target}
        return [PageRequest(key, self.summary, details, is_urgent=True)] if key else []


class Unremedied(Component):
    def __init__(self, context: Context, rules: Rules, excuses: Excuses, rows: dict[Need, BadDeploy]) -> None:
        super().__init__(context)
        self._rules, self._excuses, self._rows = rules, excuses, rows

    def has_row(self, need: Need) -> bool:
        return need in self._rows

    def review(self, need: Need, case: Case, is_paged: bool) -> tuple[list[PageRequest], float]:
        """Returns what a person should hear, and when to look again. `is_paged` is for some other cause."""
        status, time, row = case.status, self._clock.time, self._rows.get(need)
        since = min(status.failing_since, status.ailing_since)
        soonest = since + (WITHHELD_S if status.symptoms else FAILING_S)
        if not (row or status.is_stalled or is_paged or time >= soonest):
            return [], soonest
        action = self._actions.get(need.kind)
        if not (action and action.reverts_deploy_within_s and self._summary.knows(need)):
            self._rows.pop(need, None)
            return [], NEVER
        key, within_s = self._summary.key_of(need), action.reverts_deploy_within_s
        standing = self._targets.standing_for(need)
        release = self._plans.release(need, status.notices, standing.rollbacks, standing.unheeded)
        if release.noticed > release.ts:  # That is no date to act on, but enough for a page.
            release = msgspec.structs.replace(release, ts=release.noticed)
        if row and row.position == release.position:
            if (
                row.page_key
                and (status.is_stalled or since < NEVER)
                and release.version == status.notices[-1].version
            ):
                if row.page_key == CANNOT_TELL and status.symptoms:  # The doubt may since have been settled.
                    retold = self._row(need, case, release, window(release, standing.excuse, within_s)[1])
                    self._rows[need] = row = row if retold.page_key == TOO_FEW else retold
                return row.requests(need), NEVER
            if row.page_key:
                self._rows[need] = BadDeploy(row.position)
            return [], NEVER
        self._rows.pop(need, None)
        past = self._targets[key].past
        if standing.unfinished == need.kind:  # It may yet be cancelled.
            return [], NEVER
        if is_paged or any(taken.kind == need.kind and taken.committed.time >= release.ts for taken in past):
            self._rows[need] = BadDeploy(release.position)
            return [], NEVER
        counts_from, expires = window(release, standing.excuse, within_s)
        # After a rollback of the deploy before, this one's errors need a whole run of their own.
        rested_at = standing.finished.get(need.kind, -math.inf) + FAILING_S if since < NEVER else -math.inf
        if time < (bad_at := max(_bad_at(case, release, counts_from, expires), rested_at)):
            return [], bad_at
        if isinstance(case.state, Open | Blocked):
            return [], NEVER  # A slot ends within seconds, and a block has its own page.
        objection = self._rules.objection(need, by_person=False)
        is_held = objection is not None and not objection.page_key  # By a person, who then knows.
        if is_held or (not status.is_stalled and self._excuses.may_be_covered(need)):
            return [], time + FAILING_S
        self._rows[need] = row = self._row(need, case, release, expires)
        return row.requests(need), NEVER

    def _row(self, need: Need, case: Case, release: Release, expires: float) -> BadDeploy:
        cause, reason = self._why_not(need, case, release, expires)
        what = "has passed its progress deadline" if case.status.is_stalled else "is failing"
        summary = f"The deploy of {release.version} to {need.target} {what}, and is not rolled back: {reason}"
        return BadDeploy(release.position, PageKey("deploy", detail=cause), summary)

    def _why_not(self, need: Need, case: Case, release: Release, expires: float) -> tuple[str, str]:
        """The cause, by which pages are grouped, and its words."""
        action, status = self._actions[need.kind], case.status
        no_better = (
            look_alike.because
            for look_alike in action.unless
            if look_alike.failing_before_deploy in release.failing_before
        )
        if status.failing_since == NEVER and status.down_since < NEVER:
            return "not ready", "too many of its instances answer no scrape, and so show no errors"
        if status.failing_since == NEVER and status.notices[-1].unready_since < NEVER:
            return "not ready", "most of its instances are no longer ready, and they show no errors"
        if status.failing_since == NEVER and status.notices[-1].cut_short_since < NEVER:
            return "cut short", "its instances keep failing, and are replaced before enough fire at once"
        if release.is_unnamed:
            return "cannot tell", f"its notice {_flaw_of_last_hole(status.notices)}"
        if release.noticed > -math.inf:
            return (
                "cannot tell",
                "since its notice the inventory has shown another version, and then it again",
            )
        if status.may_be_old:
            return "cannot tell", "the hosts that came with it show no errors, and the others may not run it"
        if release.in_doubt == UNKNOWN:
            return "cannot tell", f"an earlier deploy's notice {_flaw_of_last_hole(status.notices)}"
        if release.in_doubt:
            return "cannot tell", _doubt_of(release.in_doubt, status.notices, self._clock.time)
        if release.last_good is None:
            return "no good version", "there is no earlier good version to go back to"
        if because := status.look_alike or next(no_better, None):
            return "look-alike", because
        if isinstance(case.state, Dismissed):
            return "dismissed", "the replicas do not blame it"
        if status.unproven_since < NEVER:
            return "cut short", "most of its instances fired, and left or fell silent before any recovery"
        if status.failing_since == NEVER:
            return "no errors", "too few of its instances show errors"
        if status.symptoms and status.symptoms.dated < status.notices[-1].counts_from_for(action):
            return (
                "too soon",
                "a recording rule may still be averaging the errors of the pods that it replaced",
            )
        looks_back = any(look_back_s(self._summary.policy, premise.condition) for premise in action.when)
        if status.symptoms and looks_back and status.symptoms.dated < release.ts:
            return "too soon", "its signal's range may still hold the errors of the version before it"
        if status.symptoms and status.symptoms.came_by < release.ts:
            return "too soon", "its errors began before it did"
        if self._clock.time > expires:
            return "too old", "the time for a rollback has passed"
        return "too few", "too few instances have failed on it to tell"


def _bad_at(case: Case, release: Release, counts_from: float, expires: float) -> float:
    """Errors that begin long after a deploy are not the deploy's."""
    if release.version != case.status.notices[-1].version or counts_from == NEVER:  # Rolled back, or excused.
        return NEVER
    if case.status.is_stalled:
        return -math.inf
    if case.status.symptoms and release.ts < counts_from > case.status.symptoms.dated:
        return NEVER  # It has had no whole run since its excuse ended.
    since = max(min(case.status.failing_since, case.status.ailing_since), counts_from)
    is_withheld = case.status.symptoms and (release.in_doubt or release.is_unnamed)
    return since + (WITHHELD_S if is_withheld else FAILING_S) if since <= expires else NEVER


def _flaw_of_last_hole(notices: History) -> str:
    """Says what was wrong with the notice, and which input would mend that."""
    hole = next((notice for notice in reversed(notices) if notice.is_unnamed), None)
    if hole and hole.short_name:
        return (
            f"named only {hole.short_name}, before this service was listed, so it may be another's. If it"
            " is this one's, send it again with the same time, and with the service's namespace"
        )
    if hole and hole.is_undated:
        return "had no time, so it may be late or a copy. Give each deploy's log record a `timeUnixNano`"
    return "named no version, or was lost. Send it again with the same time, and with its version"


def _doubt_of(version: str, notices: History, time: float) -> str:
    """Says why an earlier version is unknown, and which input would settle that."""
    verdicts = (notice.before for notice in notices if notice.before and notice.before.version == version)
    if any(verdict.settles_at > time for verdict in verdicts):
        return (
            f"samples that would show whether {version} was good are awaited for up to two minutes. To spare"
            " that wait, remove instances from the inventory as they stop, or send their stale markers"
        )
    return (
        f"the samples do not show whether {version} was good to go back to. That takes a healthy sample,"
        " or a whole run of bad ones, from most of its instances"
    )
