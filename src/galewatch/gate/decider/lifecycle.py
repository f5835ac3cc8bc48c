"""Every action from its commit to its end.

    pending ──claim──▶ claimed ──▶ done | failed
       │  ◀──void, unsent──┘ └───▶ unknown ──late result, or an operator──▶ done | failed
       └──▶ cancelled

Invariants:
- An attempt has one claimant and one actuator. Another attempt follows only that actuator's `void`, and never
  once it has said that it started.
- A budget is taken at the commit. It comes back at once only if the action is known not to have run.
- An action that was unfinished when a generation began is known not to have run only once every attempt that
  it could have had is void.
"""

from typing import Literal

from msgspec.structs import replace

from galewatch.actuators.base import BLOCKED
from galewatch.actuators.credentials import address_of, place_of
from galewatch.evidence.deploys.releases import Rollback
from galewatch.evidence.premises import AGENT, Plan
from galewatch.gate.decider.cases import Cases
from galewatch.gate.decider.effects import switched, undone_by
from galewatch.gate.decider.fences import Fences
from galewatch.gate.decider.memory import DeciderMemory
from galewatch.gate.decider.page_requests import NoticeRequests, PageRequests
from galewatch.gate.decider.plans import Plans
from galewatch.gate.decider.rules import Rules
from galewatch.gate.decider.targets import (
    REFUSED,
    ActiveEffect,
    OutcomeCheck,
    PastAction,
    Targets,
    Undone,
    step_after,
)
from galewatch.gate.decider.vetoes import Vetoes
from galewatch.gate.decisions import Ordered
from galewatch.gate.exchange import Block
from galewatch.gate.records import Claim, Learnt, Result, Reverted
from galewatch.gate.rulebook.inventory_summary import InventorySummary
from galewatch.gate.state.actions import ATTEMPTS_MAX, ActionRecord, State
from galewatch.gate.state.controls import UNAPPROVED
from galewatch.gate.state.page_keys import PageKey
from galewatch.gate.state.pages import PageRequest
from galewatch.gate.state.sequence import DecisionSequence
from galewatch.gate.timers import NEVER
from galewatch.policy.items import (
    Item,
)
from galewatch.policy.schema import COUNT_MAX
from galewatch.policy.source_labels import CLUSTER
from galewatch.policy.world import Need

UNCLAIMED_PAGE_S = 60.0
BLOCKED_PAGE_S = 60.0
NOTE_CHARACTERS_MAX = 1000
_UNSTARTED = PageKey("unstarted")
OVERDUE = "it has passed its deadline"
SYMPTOM_GONE = "its symptom has gone"

Effect = Literal["none", "some", "all"]
"""How much of an action that has ended took effect."""


class Lifecycle:
    def __init__(
        self,
        inventory_summary: InventorySummary,
        memory: DeciderMemory,
        targets: Targets,
        cases: Cases,
        plans: Plans,
        rules: Rules,
        vetoes: Vetoes,
        sequence: DecisionSequence,
        pages: PageRequests,
        notices: NoticeRequests,
        fences: Fences,
    ) -> None:
        self._summary, self._memory, self._clock, self._controls = (
            inventory_summary,
            memory,
            memory.clock,
            memory.controls,
        )
        self._notices = notices
        self._targets, self._cases, self._rules, self._vetoes = targets, cases, rules, vetoes
        self._plans, self._sequence, self._pages, self._fences = plans, sequence, pages, fences

    def commit(self, need: Need, planned: Plan, by: str, number: int) -> Ordered:
        """Starts an action that the commons has granted, under the number of its decision."""
        clock, is_shadow = self._clock, self._targets.is_shadow(need, planned.item)
        declared = self._summary.policy.actions[need.kind]
        undone = undone_by(
            self._summary,
            self._targets[self._summary.key_of(need)],
            need.kind,
            planned.item,
        )
        act = ActionRecord(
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
            reverts=planned.deploy if declared.reverts_deploy_within_s else None,
            known_bad=planned.known_bad,
            verb=declared.verb or "",
            undoes=declared.undoes or "",
            undone=undone.action if undone else "",
            undone_params=undone.params if undone else {},
            ailed_ts=self._ailed_ts(need, planned.item) if planned.item and by == AGENT else 0.0,
            decided_at=clock.time,
            templates=self._templates(need) if declared.reverts_deploy_within_s else {},
            cluster=self._summary.fleet.details(declared.target, need.target).labels.get(CLUSTER, ""),
            waiting_since=clock.time,
        )
        state = self._targets[key := act.key]
        if state.unfinished:
            raise AssertionError(f"{act.id} would start while {state.unfinished.id} is unfinished")
        is_step = by == AGENT and act.kind in self._summary.steps
        step = step_after(declared.after, act.kind, act.item, state.outcome_checks) if is_step else None
        own = PastAction(
            act.kind, act.params, is_shadow, clock.now, item=act.item, step=step, by_person=by != AGENT
        )
        past = [*state.past, own]
        if len(past) > COUNT_MAX and len(alike := [one for one in past if one.kind == act.kind]) > COUNT_MAX:
            past.remove(alike[0])  # No rule counts further.
        if is_shadow:
            self._targets.put(key, replace(state, past=tuple(past)))
            self.end(act, "shadow", "all")
        else:
            self._targets.begin(key, self._with_approval(act), tuple(past))
        return Ordered(act.id, act.kind, act.target, act.params)

    def _ailed_ts(self, need: Need, item: Item) -> float:
        status = self._cases.status(*need).of(item)
        return max(status.ailed_ts, 0.0)

    def _templates(self, need: Need) -> dict[str, str]:
        return dict(self._summary.fleet.details("service", need.target).templates)

    def end(
        self,
        act: ActionRecord,
        ending: State,
        effect: Effect,
        note: str = "",
        *,
        refused: bool = False,
        overruled: bool = False,
    ) -> None:
        clock, state, is_shadow = self._clock, self._targets[key := act.key], ending == "shadow"
        *past, own = state.past
        if act.releases and (act.abort or self._controls.stop):
            self._fences.keep(act)  # An abort that no entry tells of may have left it at the target.
        if own.step and (refused or overruled):
            own = replace(own, step=own.step._replace(halt=REFUSED if refused else "was overruled"))
        if effect == "none":
            kept = (one for one in state.departures if not (one.is_tentative and one.action == act.id))
            state = replace(state, departures=tuple(kept))
        if (rollback := self._rollback_of(act)) and effect == "all":
            state = state.rolled_back(rollback, act.kind if is_shadow else None)
        effect = "none" if state.has_left else effect
        if ending != "cancelled" and not state.has_left:
            failure = act.id if ending == "failed" else ""
            past.append(replace(own, finished=clock.now, refused=refused, step=None, failure=failure))
        in_force = dict(state.in_force)
        declared = self._summary.policy.actions.get(act.kind)
        name = (declared.undoes or act.kind if declared else act.kind) + act.item
        if declared and declared.undoes:
            if effect == "all" and (undone := in_force.pop(name, None)) and is_shadow > undone.shadow:
                in_force[name] = replace(undone, undo_pretended=True)
            elif effect == "some" and (undone := in_force.get(name)):
                in_force[name] = replace(undone, half_undone=act.id)
        elif effect != "none" and not (is_shadow and name in in_force and not in_force[name].shadow):
            began = act.by, act.id, clock.time, is_shadow, effect == "some"
            actuator = address_of(act.actuator)
            active_effect = ActiveEffect(
                *began, params=act.params, actuator=actuator, item=act.item, cluster=act.cluster
            )
            if act.reverts is None and (last := in_force.get(name)):
                active_effect = replace(active_effect, first_finished=last.first_finished or last.finished)
                if act.by == AGENT and act.kind in self._summary.waiting_undos and not last.shadow:
                    active_effect = replace(
                        active_effect, by=last.by
                    )  # A person's stays theirs, so no undo lifts it.
                if active_effect.half_done and not last.shadow and act.kind in self._summary.undos:
                    active_effect = replace(active_effect, over=last.over or last)
            in_force[name] = (
                replace(active_effect, rollback=rollback) if active_effect.half_done else active_effect
            )
        if declared and not is_shadow and (effect == "all" or (effect == "some" and declared.undoes)):
            in_force = switched(self._summary, in_force, act.kind, act.item)
        if spent := state.spent:
            spent = tuple(
                replace(one, dated=clock.now, is_unfinished=False) if one.is_unfinished else one
                for one in spent
                if not (one.is_unfinished and ending == "cancelled")
            )
        ended = replace(
            state,
            unfinished=None,
            past=tuple(past),
            in_force=in_force,
            spent=spent,
            has_left=False,
            outcome_checks=state.outcome_checks
            + self._outcome_check_of(act, own, ending, effect, overruled or state.has_left),
        )
        self._targets.put(key, ended.settled(clock.position, is_shadow))
        self._targets.live.pop(act.id, None)
        self._targets.acts.append(
            replace(
                act,
                state=ending,
                note=note,
                approve_by=None,
                finished=clock.time,
                finished_position=clock.position,
            )
        )
        self._notices.tell_of(self._targets.acts[-1])

    def _outcome_check_of(
        self, act: ActionRecord, own: PastAction, ending: State, effect: Effect, is_moot: bool
    ) -> tuple[OutcomeCheck, ...]:
        """One or none. An action that was stopped for no fault of its own shows nothing about the remedy."""
        declared, is_shadow, by_person = (
            self._summary.policy.actions.get(act.kind),
            ending == "shadow",
            act.by != AGENT,
        )
        if ending == "cancelled" or declared is None or declared.undoes:
            return ()
        if (is_shadow or by_person) and not (own.step or act.kind in self._summary.patient):
            return ()
        if act.abort not in ("", OVERDUE, SYMPTOM_GONE):
            is_moot |= not (ending == "done" and own.step and not own.step.halt and self._was_only_held(act))
        is_cut_short = is_moot or ending == "failed"
        outcome_check = OutcomeCheck(
            act.kind, act.number, self._clock.now, None, is_cut_short, is_shadow, by_person
        )
        outcome_check = replace(
            outcome_check, item=act.item, began=own.committed.time if act.item else 0.0, step=own.step
        )
        if is_cut_short:
            outcome_check = self._targets.judge(
                outcome_check, "unknown" if is_moot or act.abort == SYMPTOM_GONE else "did_not_help"
            )
        is_void = self._targets[act.key].has_left or (outcome_check.was_interrupted and effect == "none")
        return () if is_void else (outcome_check,)

    def _was_only_held(self, act: ActionRecord) -> bool:
        """Whether it was aborted by something like a stop, which says nothing against the remedy itself."""
        if any(act.abort == one.because for one in self._summary.policy.actions[act.kind].unless):
            return False
        return not self._rules.is_held_back(act.need, act.item)

    def _rollback_of(self, act: ActionRecord) -> Rollback | None:
        """As of now. If its claimant's own result did not come, it may have ended at any time since."""
        if act.reverts is None:
            return None
        earliest = act.waiting_since if act.settling or act.state == "unknown" else NEVER
        clock, to, has_left = self._clock, str(act.params["to"]), self._targets[act.key].has_left
        return Rollback(act.reverts, clock.time, to, clock.position, earliest, _reverted(act), has_left)

    # Whatever may have changed while it was unfinished

    def review(self, act: ActionRecord) -> tuple[list[PageRequest], float]:
        """Cancels or aborts it if need be. Returns what a person should hear, and when to look again."""
        if act.state == "pending":
            time, timeout_s = self._clock.time, self._timeout_s(act)
            # The agent commits last in a step, so what it has just checked still holds.
            is_checked = act.by == AGENT and act.position == self._clock.position
            if not is_checked and (reason := self._why_not(act)):
                self.end(act, "cancelled", "none", reason)
            elif act.by == AGENT and (block := self._rules.closed_window(act.need)):
                self.end(act, "cancelled", "none", block.reason)
            elif act.approve_by is not None and time > act.approve_by:
                self.decline(act, AGENT, UNAPPROVED)
            elif act.approve_by is None and time >= act.waiting_since + max(timeout_s, 2 * UNCLAIMED_PAGE_S):
                self.end(act, "cancelled", "none", "no executor could start it in time")
            elif (changed := self._with_approval(act)) is not act:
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
            summary = f"Find out whether {what} ran, and resolve it" + _quoted(act.note)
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
                    PageKey("overdue", detail=act.id), f"{what} has not ended" + _quoted(act.note), details
                )
            ], NEVER
        if time < unclaimed_at:
            return [], unclaimed_at
        cause = PageRequest(
            _UNSTARTED, f"No executor has been able to start {what}" + _quoted(act.note), details
        )
        is_pending = act.state == "pending"
        return [cause], max(deadline, act.waiting_since + 2 * UNCLAIMED_PAGE_S) if is_pending else deadline

    def _deadline(self, act: ActionRecord) -> float:
        """An attempt that runs has all its time, however long the target was down before."""
        since = act.waiting_since if act.state == "pending" else max(act.waiting_since, act.claimed_at)
        return since + self._timeout_s(act)

    def _timeout_s(self, act: ActionRecord) -> float:
        declared = self._summary.policy.actions.get(act.kind)
        return declared.timeout_s if declared else 0

    def _with_approval(self, act: ActionRecord) -> ActionRecord:
        """A pending action follows its kind's present mode."""
        if self._controls.mode(*act.need) != "approve" or act.by != AGENT or act.approved:
            return (
                act
                if act.approve_by is None
                else replace(act, approve_by=None, waiting_since=self._clock.time)
            )
        if act.approve_by is None:
            return replace(act, approve_by=self._clock.time + self._controls.modes[act.kind].expires_s)
        return act

    def _why_not(self, act: ActionRecord) -> str | None:
        """Why a pending action must not run."""
        if reason := act.abort or self._objection(act) or self._controls.why_unserved(*act.need):
            return reason
        if act.attempt > ATTEMPTS_MAX:
            return f"none of its {ATTEMPTS_MAX} attempts ran"
        status, declared = (
            self._cases.status(act.kind, act.target),
            self._summary.policy.actions[act.kind],
        )
        within_s = declared.reverts_deploy_within_s
        if self._controls.mode(*act.need) == "shadow":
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
        """What the agent would do now, had it not committed this action."""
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
        """A person does not want it. If it may be running, it is aborted."""
        self._vetoes.cast(act.need, by, note, act.reverts, act.item, _reverted(act))
        if act.state == "pending":
            self.end(act, "cancelled", "none", note)
            return
        self._targets.halt_after(act.need, act.item, f"was cancelled by {by}")
        if act.abort in ("", SYMPTOM_GONE):
            self._targets.put_act(replace(act, abort=note))

    def doubt(self, act: ActionRecord, reason: str) -> None:
        """Its claim may be among entries that were lost, so it is only settled, and never sent again."""
        actuator = act.actuator or self._controls.actuator_for(*act.need) or ""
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
        if place_of(act.actuator) == place_of(setting := self._controls.actuator_for(*act.need) or ""):
            if self._controls.mode(*act.need) == "shadow":
                note = "it is from before the restore, and its kind is now in shadow mode"
                return replace(act, state="unknown", note=note)
            # The former credentials may be lost or revoked, and their query may name the original's fleet.
            return replace(act, state="claimed", off_limits=False, actuator=setting)
        return replace(
            act, state="unknown", note="it is from before the restore, and went to another actuator"
        )

    # Executors

    def claim(self, act: ActionRecord, claim: Claim) -> bool:
        """Judges a claim as far as the rules that span targets. Returns whether the commons must rule."""
        if (act.attempt, act.releases) != (claim.attempt, claim.releases):
            return False
        if claim.to_settle:
            if act.state == "claimed":
                self._targets.put_act(replace(act, settling=True))
            return False
        is_ready = act.state == "pending" and act.approve_by is None
        if not (is_ready and claim.actuator == self._controls.actuator_for(*act.need)):
            return False
        # This is the last check before the target is called.
        reason = self._why_not(act)
        if not reason and (block := self._rules.at_claim(act)):
            reason = block.reason
        if reason:
            self.end(act, "cancelled", "none", reason)
        return not reason

    def finish_claim(self, act: ActionRecord, claim: Claim, block: Block | None) -> None:
        """Obeys the commons' ruling on a claim. Other targets may have changed since the commit."""
        if block:
            self.end(act, "cancelled", "none", block.reason)
        elif not self._fences.awaits_namesake(act, self._targets):  # Otherwise the claim is sent again.
            is_first = act.attempt == 1 and not act.releases
            claimed = replace(
                act,
                state="claimed",
                claimant=claim.incarnation,
                actuator=claim.actuator,
                fence=self._fences.take(act),
                waiting_since=self._clock.time if is_first else act.waiting_since,
                claimed_at=self._clock.time,
                claimed_position=self._clock.position,
            )
            self._targets.put_act(claimed)

    def is_prompt_claim(self, before: ActionRecord, now: ActionRecord) -> bool:
        """Whether a review would change nothing. The claim has just passed every check, nobody has been paged
        for the wait, and the target's timer comes before the new deadline."""
        time = self._clock.time
        return (
            (before.state, now.state) == ("pending", "claimed")
            and time < before.waiting_since + UNCLAIMED_PAGE_S
            and self._targets[now.key].wake_at <= time + self._timeout_s(now)
        )

    def result(self, act: ActionRecord, result: Result) -> None:
        if act.ends_generation is not None or act.may_run_despite(result.outcome, result.attempt):
            return
        if act.may_hide_attempts and result.attempt >= act.attempt:
            if result.outcome in ("started", "done", "failed", "overruled"):
                act = replace(act, attempt=result.attempt)
        elif act.attempt != result.attempt or act.state == "pending":
            return
        is_about_its_claim = result.outcome == "unsent" or (result.outcome == "unknown" and not act.settling)
        if is_about_its_claim and result.incarnation != act.claimant:
            return  # That claim has since been given back.
        if (note := result.note[:NOTE_CHARACTERS_MAX]) and note != act.note:
            # What follows a semicolon is detail, which may change while the action gets no further.
            is_as_before = note.partition(";")[0] == act.note.partition(";")[0]
            since = act.blocked_since if is_as_before and act.blocked_since else self._clock.time
            act = replace(act, note=note, blocked_since=since if note.startswith(BLOCKED) else None)
        if result.outcome == "started" and not note and (act.state == "unknown" or not act.started):
            act = replace(act, note="", blocked_since=None)  # It said why the target could not be reached.
        if result.outcome == "done":
            act = replace(act, note=note)  # An earlier note told of its progress, and is no longer true.
        if result.outcome == "started" and act.state == "unknown":
            act = replace(act, state="claimed", never_ran=None)  # The target answers after all.
        act = replace(act, reported_position=self._clock.position)
        if self._fences.shows_loss(act, result):
            self._targets.put_act(replace(act, state="unknown", ends_generation=self._controls.generation))
        elif result.is_fenced and act.state == "claimed" and not (act.settling or act.started):
            # The 409 says only that this call did not run. A proxy may have sent it twice, and an abort may
            # have voided the attempt, since it does not wait for a claim to settle.
            self._learn(replace(act, settling=True, is_turned_away=not act.abort), "refused")
        else:
            self._learn(act, result.outcome)

    def reverted(self, news: Reverted) -> None:
        """As if it had been overruled while it ran: its budget is free, and the agent does not try again."""
        need = Need(news.kind, news.target)
        if not self._summary.knows(need):
            return
        key = self._summary.key_of(need)
        state = self._targets[key]
        if state.unfinished and state.unfinished.state != "pending":
            return  # What was seen may be that action's work.
        for kind, active_effect in state.active_effects():
            if (kind, active_effect.action) == (news.kind, news.action) and not active_effect.is_bypassed:
                self._end_force(key, kind, active_effect.item, note := news.note[:NOTE_CHARACTERS_MAX])
                self._vetoes.cast(need, AGENT, note, item=active_effect.item)

    def _end_force(self, key: str, kind: str, item: Item, note: str) -> None:
        """Someone else has undone what was in force."""
        state = self._targets[key].halted(kind, item, "was undone by someone else")
        in_force = dict(state.in_force)
        undone = tuple(one for one in state.undone if (one.kind, one.item) != (kind, item))
        if in_force.pop(kind + item).by == AGENT:
            undone += (Undone(kind, self._clock.time, note, item),)
        outcome_checks = tuple(
            self._targets.judge(replace(one, is_cut_short=True), "unknown")
            if (one.kind, one.item) == (kind, item) and not one.outcome
            else one
            for one in state.outcome_checks
        )
        self._targets.put(
            key,
            replace(
                state,
                in_force=in_force,
                undone=undone,
                outcome_checks=outcome_checks,
                settled_at=self._clock.position,
            ),
        )

    def _learn(self, act: ActionRecord, outcome: Learnt) -> None:
        # While another executor may be having the attempt voided, what that one learns decides.
        is_certain = not act.settling or act.state == "unknown"
        match outcome:
            case "done":
                self._warn_if_undone_elsewhere(act)
                self.end(act, "done", "all", act.note)
            case "failed":
                self._fail(act, "some", act.note)
            case "overruled":
                self._vetoes.cast(
                    act.need, AGENT, "someone else changed the target", act.reverts, act.item, _reverted(act)
                )
                self._fail(act, "none", note := act.note or "someone else changed the target", overruled=True)
                earlier = self._targets[act.key].in_force.get(act.kind + act.item)
                if earlier and not earlier.shadow and act.kind in self._summary.undos:
                    self._end_force(act.key, act.kind, act.item, note)
            case "started":
                self._targets.put_act(replace(act, started=True))
            case "void" | "refused" | "unsent" if act.started:
                self._targets.put_act(
                    replace(act, state="unknown", note="the target started it, and now denies that")
                )
            case "void" if act.is_turned_away and not act.may_hide_attempts:
                self._fail(act, "none", act.note or "the target refused it", refused=True)
            case "void":
                self._reopen(replace(act, attempt=act.attempt + 1))
            case "unsent" if is_certain:
                if act.attempt == 1 and not act.settling:
                    self._fences.give_back(act)
                self._reopen(replace(act, releases=act.releases + 1))
            case "refused" if is_certain:
                self._fail(act, "none", act.note or "the target refused it", refused=True)
            case "refused" | "unsent":
                self._targets.put_act(replace(act, never_ran=outcome))
            case "unknown" if act.never_ran:
                self._learn(replace(act, state="unknown"), act.never_ran)
            case "unknown":
                self._targets.put_act(replace(act, state="unknown"))
            case _:
                self._targets.put_act(act)

    def _warn_if_undone_elsewhere(self, undo: ActionRecord) -> None:
        """Pages if the actuator or the cluster has changed. Only a person knows if that was just a move."""
        active_effect = undone_by(self._summary, self._targets[undo.key], undo.kind, undo.item)
        if active_effect is None:
            return
        is_other_cluster = active_effect.cluster and undo.cluster and active_effect.cluster != undo.cluster
        if is_other_cluster or (
            active_effect.actuator and place_of(active_effect.actuator) != place_of(undo.actuator)
        ):
            where = "in another Kubernetes cluster" if is_other_cluster else "at another address"
            summary = (
                f"{undo.kind} of {undo.target} is done, but {where} than {active_effect.action} went to."
                " Check that it has taken effect"
            )
            self._pages.notify(
                PageRequest(PageKey("moved", undo.kind, undo.target), summary, {"action": undo.id})
            )

    def _reopen(self, act: ActionRecord) -> None:
        pending = replace(act, state="pending", claimant=None, actuator="", settling=False, never_ran=None)
        if reason := self._why_not(pending):
            self.end(pending, "cancelled", "none", reason)
        else:
            self._targets.put_act(self._with_approval(pending))

    def _fail(
        self, act: ActionRecord, effect: Effect, note: str, *, refused: bool = False, overruled: bool = False
    ) -> None:
        note = f"aborted, because {act.abort}. {note}".strip() if act.abort and effect == "some" else note
        self.end(act, "failed", effect, note, refused=refused, overruled=overruled)
        summary = f"{act.kind} of {act.target} failed" + _quoted(note)
        self._pages.notify(PageRequest(PageKey("failed", act.kind, act.target), summary, {"action": act.id}))


def _reverted(act: ActionRecord) -> str:
    """The version, if it is a rollback."""
    return "" if act.reverts is None else str(act.params.get("from", ""))


def _quoted(note: str) -> str:
    return f": {note}" if note else ""
