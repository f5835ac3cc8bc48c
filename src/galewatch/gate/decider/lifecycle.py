"""Starts an action, and watches over it until it ends. `attempts.py` follows its executors.

    pending ──claim──▶ claimed ──▶ done | failed
       │  ◀──void, unsent──┘ └───▶ unknown ──late result, or an operator──▶ done | failed
       └──▶ cancelled

Invariant: a budget is taken at the commit. It comes back at once only if the action is known not to have run.
"""

from msgspec.structs import replace

from galewatch.actuators.credentials import place_of
from galewatch.evidence.premises import AGENT, Plan
from galewatch.gate.decider.context import Component, Context
from galewatch.gate.decider.effects import undone_by
from galewatch.gate.decider.endings import OVERDUE, SYMPTOM_GONE, Endings, reverted_version
from galewatch.gate.decider.fences import Fences
from galewatch.gate.decider.page_requests import PageRequests
from galewatch.gate.decider.rules import Rules
from galewatch.gate.decider.target_state import PastAction, TargetState, step_after
from galewatch.gate.decider.vetoes import Vetoes
from galewatch.gate.decisions import Ordered
from galewatch.gate.state.actions import ATTEMPTS_MAX, ActionRecord, State
from galewatch.gate.state.controls import UNAPPROVED
from galewatch.gate.state.page_keys import PageKey
from galewatch.gate.state.pages import PageRequest
from galewatch.gate.state.sequence import DecisionSequence
from galewatch.gate.timers import NEVER
from galewatch.policy.schema import COUNT_MAX
from galewatch.policy.source_labels import CLUSTER
from galewatch.policy.world import Need, target_key

UNCLAIMED_PAGE_S = 60.0
BLOCKED_PAGE_S = 60.0
_UNSTARTED = PageKey("unstarted")


class Lifecycle(Component):
    def __init__(
        self,
        context: Context,
        rules: Rules,
        endings: Endings,
        fences: Fences,
        sequence: DecisionSequence,
        pages: PageRequests,
    ) -> None:
        super().__init__(context)
        self._rules, self._endings, self._fences = rules, endings, fences
        self._sequence, self._pages, self._vetoes = sequence, pages, Vetoes(context)

    def commit(self, need: Need, planned: Plan, by: str, number: int, is_shadow: bool) -> Ordered:
        """Starts an action that the commons has granted, under the number of its decision."""
        declared = self._actions[need.kind]
        state = self._targets[key := target_key(declared.target, need.target)]
        act = self._new_action(need, planned, by, number, state)
        if state.unfinished:
            raise AssertionError(f"{act.id} would start while {state.unfinished.id} is unfinished")
        is_step = by == AGENT and act.kind in self._summary.steps
        step = step_after(declared.after, act.kind, act.item, state.outcome_checks) if is_step else None
        now = self._clock.now
        own = PastAction(
            act.kind, act.params, is_shadow, now, item=act.item, step=step, by_person=by != AGENT
        )
        past = [*state.past, own]
        if len(past) > COUNT_MAX and len(alike := [old for old in past if old.kind == act.kind]) > COUNT_MAX:
            past.remove(alike[0])  # No rule counts further.
        if is_shadow:
            self._targets.put(key, replace(state, past=tuple(past)))
            self._endings.end(act, "shadow", "all")
        else:
            self._targets.begin(key, self.with_approval(act), tuple(past))
        return Ordered(act.id, act.kind, act.target, act.params)

    def _new_action(
        self, need: Need, planned: Plan, by: str, number: int, state: TargetState
    ) -> ActionRecord:
        clock, declared = self._clock, self._actions[need.kind]
        undone = declared.undoes and undone_by(self._summary, state, need.kind, planned.item)
        details = self._summary.fleet.details(declared.target, need.target)
        is_rollback, is_for_item = declared.reverts_deploy_within_s, planned.item and by == AGENT
        return ActionRecord(
            id=self._sequence.action_id(self._memory.cluster, number),
            number=number,
            kind=need.kind,
            of=declared.target,
            target=need.target,
            params=planned.params,
            by=by,
            fence=self._fences.next_for(need.target),
            position=clock.position,
            item=planned.item,
            reverts=planned.deploy if is_rollback else None,
            known_bad=planned.known_bad,
            verb=declared.verb or "",
            undoes=declared.undoes or "",
            undone=undone.action if undone else "",
            undone_params=undone.params if undone else {},
            ailed_ts=max(self._cases[need].status.of(planned.item).ailed_ts, 0.0) if is_for_item else 0.0,
            decided_at=clock.time,
            templates=dict(details.templates) if is_rollback else {},
            cluster=details.labels.get(CLUSTER, ""),
            waiting_since=clock.time,
        )

    # Whatever may have changed while it was unfinished

    def review(self, act: ActionRecord) -> tuple[list[PageRequest], float]:
        """Cancels or aborts it if need be. Returns what a person should hear, and when to look again."""
        if act.state == "pending":
            time, timeout_s = self._clock.time, self.timeout_s(act)
            # The agent commits last in a step, so what it has just checked still holds.
            is_checked = act.by == AGENT and act.position == self._clock.position
            if not is_checked and (reason := self.why_not(act)):
                self._endings.end(act, "cancelled", "none", reason)
            elif act.by == AGENT and (block := self._rules.closed_window(act.need)):
                self._endings.end(act, "cancelled", "none", block.reason)
            elif act.approve_by is not None and time > act.approve_by:
                self.decline(act, AGENT, UNAPPROVED)
            elif act.approve_by is None and time >= act.waiting_since + max(timeout_s, 2 * UNCLAIMED_PAGE_S):
                self._endings.end(act, "cancelled", "none", "no executor could start it in time")
            elif (changed := self.with_approval(act)) is not act:
                self._targets.put_act(changed)
        elif act.off_limits:
            if (adopted := self._adopted(act)) != act:
                self._targets.put_act(adopted)
        elif not act.abort and (reason := self._why_abort(act)):
            self._targets.put_act(replace(act, abort=reason))
        elif act.abort == SYMPTOM_GONE and (reason := self._objection(act)):
            self._targets.put_act(replace(act, abort=reason))  # This reason leaves its outcome unknown.
        left = self._targets.live.get(act.id)
        if left is None:
            return [], NEVER
        causes, wake_at = self._outlook(left)
        if left.state == "pending" and left.by == AGENT:
            wake_at = min(wake_at, self._rules.windows_change_at(left.kind))
            if left.reverts is not None and (planned := self._plan(left)):
                wake_at = min(wake_at, planned.expires)
        return causes, wake_at

    def _outlook(self, act: ActionRecord) -> tuple[list[PageRequest], float]:
        time, unclaimed_at = self._clock.time, act.waiting_since + UNCLAIMED_PAGE_S
        if act.state == "pending" and act.approve_by is None and time < unclaimed_at:
            return [], unclaimed_at
        deadline, what, details = self._deadline(act), f"{act.kind} of {act.target}", {"action": act.id}
        if act.state == "unknown":
            summary = f"Find out whether {what} ran, and resolve it" + quoted(act.note)
            # It may be running after all, and must then be aborted at its deadline.
            return [
                PageRequest(PageKey("unknown", detail=act.id), summary, details)
            ], deadline if time < deadline else NEVER
        if act.approve_by is not None:
            return [
                PageRequest(PageKey("approve", detail=act.id), f"Approve {what}", details)
            ], act.approve_by
        # A target that keeps turning it away has it claimed again and again, and that is no start.
        is_retry = (
            not act.started and time < deadline and _UNSTARTED.text in self._pages.of_targets.get(act.key, ())
        )
        if act.state == "claimed" and not is_retry:
            if time < deadline and act.blocked_since is not None:
                if time < act.blocked_since + BLOCKED_PAGE_S:
                    return [], min(deadline, act.blocked_since + BLOCKED_PAGE_S)
                return [
                    PageRequest(PageKey("held up", detail=act.id), f"{what} is {act.note}", details)
                ], deadline
            if time < deadline:
                return [], deadline
            return [
                PageRequest(
                    PageKey("overdue", detail=act.id), f"{what} has not ended" + quoted(act.note), details
                )
            ], NEVER
        if time < unclaimed_at:
            return [], unclaimed_at
        cause = PageRequest(
            _UNSTARTED, f"No executor has been able to start {what}" + quoted(act.note), details
        )
        is_pending = act.state == "pending"
        return [cause], max(deadline, act.waiting_since + 2 * UNCLAIMED_PAGE_S) if is_pending else deadline

    def _deadline(self, act: ActionRecord) -> float:
        """Returns when the action times out. A claim gets the whole timeout, however long it waited."""
        since = act.waiting_since if act.state == "pending" else max(act.waiting_since, act.claimed_at)
        return since + self.timeout_s(act)

    def timeout_s(self, act: ActionRecord) -> float:
        declared = self._actions.get(act.kind)
        return declared.timeout_s if declared else 0

    def with_approval(self, act: ActionRecord) -> ActionRecord:
        """A pending action follows its kind's present mode."""
        if act.by != AGENT or act.approved or not self._controls.needs_approval(act.kind, act.target):
            return (
                act
                if act.approve_by is None
                else replace(act, approve_by=None, waiting_since=self._clock.time)
            )
        if act.approve_by is None:
            approve_by = self._clock.time + self._controls.modes[act.kind].expires_s
            return replace(act, approve_by=approve_by, awaits_from=self._clock.position)
        return act

    def why_not(self, act: ActionRecord) -> str | None:
        """Says why a pending action must not run, if there is a reason."""
        if reason := act.abort or self._objection(act) or self._controls.why_unserved(act.kind, act.target):
            return reason
        if act.attempt > ATTEMPTS_MAX:
            return f"none of its {ATTEMPTS_MAX} attempts ran"
        status, declared = (self._cases.status(act.kind, act.target), self._actions[act.kind])
        within_s = declared.reverts_deploy_within_s
        if self._controls.mode(act.kind, act.target) == "shadow":
            return f"{act.kind} is now in shadow mode"
        if (act.reverts is None) != (within_s is None):
            return "the policy now declares it otherwise"
        planned = self._plan(act) if act.by == AGENT and status.of(act.item).symptoms else None
        is_as_planned = planned and planned.deploy == act.reverts and planned.params == act.params
        if within_s and status.notices and not is_as_planned:
            rollbacks = self._targets.standing(act.key).rollbacks
            release = self._plans.release(
                act.need, status.notices, rollbacks, self._targets.unheeded(act.kind)
            )
            if release.position != act.reverts:
                return "another deploy came"
            if act.by == AGENT and release.last_good != act.params["to"]:
                return "a late notice has changed the last good version"
        if act.by != AGENT:
            return None
        if status.of(act.item).symptoms is None:
            return "its premises no longer hold"
        if planned is None:
            return "the time for a rollback has passed" if within_s else "its premises no longer hold"
        if not declared.is_alike(planned.params, act.params):
            return "the policy now gives it other parameters"
        return status.look_alike or planned.look_alike

    def _plan(self, act: ActionRecord) -> Plan | None:
        """Returns what the agent would do now, had it not committed this action."""
        unheeded = self._targets.unheeded(act.kind)
        standing = replace(self._targets.standing(act.key), unfinished=None, unheeded=unheeded)
        standing = self._targets.with_turn(standing, act.need, act.item) if act.item else standing
        return self._plans.plan(act.need, standing, self._cases.status(act.kind, act.target).notices)

    def _why_abort(self, act: ActionRecord) -> str | None:
        """A rollback or a reboot is meant to end its symptom. Only a kind with an undo stops for that."""
        if reason := self._objection(act):
            return reason
        if self._clock.time >= self._deadline(act):
            return OVERDUE
        if act.by == AGENT and act.kind in self._summary.undos:
            status = self._cases.status(act.kind, act.target)
            return SYMPTOM_GONE if status.of(act.item).has_gone else status.look_alike
        return None

    def _objection(self, act: ActionRecord) -> str | None:
        if self._targets[act.key].has_left or not self._summary.knows(need := act.need):
            return "its target has left the inventory"
        block = self._rules.objection(need, act.by != AGENT, act.item)
        return block.reason if block else None

    def decline(self, act: ActionRecord, by: str, note: str) -> None:
        """Vetoes an action that is not wanted. It is cancelled, or aborted if it may be running."""
        self._vetoes.cast(act.need, by, note, act.reverts, act.item, reverted_version(act))
        if act.state == "pending":
            self._endings.end(act, "cancelled", "none", note)
            return
        self._targets.halt_after(act.need, act.item, f"was cancelled by {by}")
        if act.abort in ("", SYMPTOM_GONE):
            self._targets.put_act(replace(act, abort=note))

    def doubt(self, act: ActionRecord, reason: str) -> None:
        """Has an action only settled, and never sent again, since the log may have lost its claim."""
        actuator = act.actuator or self._controls.actuator_for(act.kind, act.target) or ""
        # Nobody may ask about it yet, so a person should know of one that had gone to its target.
        state: State = "claimed" if act.state == "pending" else "unknown"
        doubted = replace(act, state=state, actuator=actuator, settling=True, abort=reason, approve_by=None)
        self._targets.put_act(
            replace(doubted, claimant=None, never_ran=None, off_limits=True, ends_generation=None)
        )

    def _adopted(self, act: ActionRecord) -> ActionRecord:
        """A doubted action is this cluster's once a person has resumed it with the same actuator.

        Until then, or while its kind is in shadow, this may be a copy whose original is still at work on it.
        """
        if self._controls.stop:
            return act
        setting = self._controls.actuator_for(act.kind, act.target) or ""
        if place_of(act.actuator) == place_of(setting):
            if self._controls.mode(act.kind, act.target) == "shadow":
                note = "it is from before the restore, and its kind is now in shadow mode"
                return replace(act, state="unknown", note=note)
            # The former credentials may be lost or revoked, and their query may name the original's fleet.
            return replace(act, state="claimed", off_limits=False, actuator=setting)
        return replace(
            act, state="unknown", note="it is from before the restore, and went to another actuator"
        )


def quoted(note: str) -> str:
    return f": {note}" if note else ""
