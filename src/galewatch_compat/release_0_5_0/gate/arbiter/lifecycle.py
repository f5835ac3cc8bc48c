"""Every action from its commit to its end.

    pending ──claim──▶ claimed ──▶ done | failed
       │  ◀──void, unsent──┘ └───▶ unknown ──late result, or an operator──▶ done | failed
       └──▶ cancelled

Invariants:
- An attempt has one claimant and one actuator. Another attempt follows only that actuator's `void`, and never
  once it has said that it started.
- A budget is taken at the commit. It comes back at once only if the action is known not to have run.
"""

from typing import Literal

from msgspec.structs import replace

from galewatch_compat.release_0_5_0.evidence.premises import AGENT, Plan
from galewatch_compat.release_0_5_0.evidence.releases import Rollback, current_release
from galewatch_compat.release_0_5_0.gate.actions import Act, State
from galewatch_compat.release_0_5_0.gate.arbiter.cases import Cases
from galewatch_compat.release_0_5_0.gate.arbiter.rules import Rules
from galewatch_compat.release_0_5_0.gate.arbiter.sequence import DecisionSequence
from galewatch_compat.release_0_5_0.gate.arbiter.targets import Force, Past, Targets
from galewatch_compat.release_0_5_0.gate.arbiter.vetoes import Vetoes
from galewatch_compat.release_0_5_0.gate.decisions import Ordered
from galewatch_compat.release_0_5_0.gate.memory import Memory
from galewatch_compat.release_0_5_0.gate.pages import Cause, Pages
from galewatch_compat.release_0_5_0.gate.records import Claim, Learnt, Result
from galewatch_compat.release_0_5_0.gate.timers import NEVER
from galewatch_compat.release_0_5_0.policy.schema import COUNT_MAX
from galewatch_compat.release_0_5_0.policy.world import Need, World

UNCLAIMED_PAGE_S = 60.0
NOTE_CHARACTERS_MAX = 1000
ROLLBACKS_KEPT = 8
OVERDUE = "it has passed its deadline"

Effect = Literal["none", "some", "all"]
"""How much of an action that has ended took effect."""


class Lifecycle:
    def __init__(
        self,
        world: World,
        memory: Memory,
        targets: Targets,
        cases: Cases,
        rules: Rules,
        vetoes: Vetoes,
        sequence: DecisionSequence,
        pages: Pages,
    ) -> None:
        self._world, self._memory, self._clock, self._controls = world, memory, memory.clock, memory.controls
        self._targets, self._cases, self._rules, self._vetoes = targets, cases, rules, vetoes
        self._sequence, self._pages = sequence, pages

    def commit(self, need: Need, planned: Plan, by: str) -> Ordered:
        """Starts the action of the decision that is about to be put out."""
        clock, is_shadow = self._clock, self._rules.is_shadow(need)
        declared = self._world.policy.actions[need.kind]
        act = Act(
            id=self._sequence.next_action_id(self._memory.cluster),
            number=self._sequence.next_number,
            kind=need.kind,
            of=declared.target,
            target=need.target,
            params=planned.params,
            by=by,
            fence=self._sequence.next_fence(),
            position=clock.position,
            reverts=planned.deploy if declared.reverts_deploy_within_s else None,
            known_bad=planned.known_bad,
            waiting_since=clock.time,
        )
        state = self._targets[act.key]
        if state.unfinished:
            raise AssertionError(f"{act.id} would start while {state.unfinished.id} is unfinished")
        past = [*state.past, Past(act.kind, act.params, is_shadow, clock.now)]
        if len(alike := [one for one in past if one.kind == act.kind]) > COUNT_MAX:
            past.remove(alike[0])  # No rule counts further.
        self._targets.put(act.key, replace(state, past=tuple(past)))
        if is_shadow:
            self.end(act, "shadow", "all")
        else:
            self._targets.put_act(self._with_approval(act))
        return Ordered(act.id, act.kind, act.target, act.params)

    def end(self, act: Act, ending: State, effect: Effect, note: str = "") -> None:
        clock, state, is_shadow = self._clock, self._targets[act.key], ending == "shadow"
        *past, own = state.past
        effect = "none" if state.has_left else effect
        if ending != "cancelled" and not state.has_left:
            past.append(replace(own, finished=clock.now))
        in_force, rollbacks = dict(state.in_force), state.rollbacks
        declared = self._world.policy.actions.get(act.kind)
        if declared and declared.undoes:
            if (
                effect == "all"
                and (undone := in_force.pop(declared.undoes, None))
                and is_shadow > undone.shadow
            ):
                in_force[declared.undoes] = replace(undone, undo_pretended=True)
        elif effect != "none" and not (is_shadow and act.kind in in_force and not in_force[act.kind].shadow):
            in_force[act.kind] = Force(act.by, act.id, clock.time, is_shadow, half_done=effect == "some")
        if act.reverts is not None and effect == "all":
            rollback = (
                Rollback(act.reverts, clock.time, str(act.params["to"])),
                act.kind if is_shadow else None,
            )
            rollbacks = (*rollbacks, rollback)[-ROLLBACKS_KEPT:]
        ended = replace(state, unfinished=None, past=tuple(past), in_force=in_force, rollbacks=rollbacks)
        self._targets.put(act.key, replace(ended, settled_at=clock.position, has_left=False))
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

    # Whatever may have changed while it was unfinished

    def review(self, act: Act) -> tuple[list[Cause], float]:
        """Cancels or aborts it if need be. Returns what a person should hear, and when to look again."""
        time, timeout_s = self._clock.time, self._timeout_s(act)
        if act.state == "pending":
            if reason := self._why_not(act):
                self.end(act, "cancelled", "none", reason)
            elif act.approve_by is not None and time > act.approve_by:
                self.decline(act, AGENT, "nobody approved it in time")
            elif act.approve_by is None and time >= act.waiting_since + max(timeout_s, 2 * UNCLAIMED_PAGE_S):
                self.end(act, "cancelled", "none", "no executor could start it in time")
            elif (changed := self._with_approval(act)) != act:
                self._targets.put_act(changed)
        elif not act.abort and (reason := self._why_abort(act)):
            self._targets.put_act(replace(act, abort=reason))
        left = self._targets.live.get(act.id)
        return self._outlook(left) if left else ([], NEVER)

    def _outlook(self, act: Act) -> tuple[list[Cause], float]:
        time, what, details = self._clock.time, f"{act.kind} of {act.target}", {"action": act.id}
        deadline = act.waiting_since + self._timeout_s(act)
        if act.state == "unknown":
            summary = f"Find out whether {what} ran, and resolve it" + _quoted(act.note)
            return [Cause(f"unknown {act.id}", summary, details)], NEVER
        if act.approve_by is not None:
            return [Cause(f"approve {act.id}", f"Approve {what}", details)], act.approve_by
        if act.state == "claimed":
            if time < deadline:
                return [], deadline
            return [Cause(f"overdue {act.id}", f"{what} has not ended" + _quoted(act.note), details)], NEVER
        if time < act.waiting_since + UNCLAIMED_PAGE_S:
            return [], act.waiting_since + UNCLAIMED_PAGE_S
        cause = Cause("unstarted", f"No executor has been able to start {what}" + _quoted(act.note), details)
        return [cause], max(deadline, act.waiting_since + 2 * UNCLAIMED_PAGE_S)

    def _timeout_s(self, act: Act) -> float:
        declared = self._world.policy.actions.get(act.kind)
        return declared.timeout_s if declared else 0

    def _with_approval(self, act: Act) -> Act:
        """A pending action follows its kind's present mode."""
        if self._controls.mode(act.kind) != "approve" or act.by != AGENT or act.approved:
            return (
                act
                if act.approve_by is None
                else replace(act, approve_by=None, waiting_since=self._clock.time)
            )
        if act.approve_by is None:
            return replace(act, approve_by=self._clock.time + self._controls.modes[act.kind].expires_s)
        return act

    def _why_not(self, act: Act) -> str | None:
        """Why a pending action must not run."""
        if reason := act.abort or self._objection(act):
            return reason
        level, within_s = (
            self._cases[act.need].level,
            self._world.policy.actions[act.kind].reverts_deploy_within_s,
        )
        if self._controls.mode(act.kind) == "shadow":
            return f"{act.kind} is now in shadow mode"
        if (act.reverts is None) != (within_s is None):
            return "the policy now declares it otherwise"
        if within_s and level.notices:
            rollbacks = self._targets.standing(act.key).rollbacks
            release = current_release(level.notices, rollbacks, within_s)
            if release.position != act.reverts:
                return "another deploy came"
            if act.by == AGENT and release.last_good != act.params["to"]:
                return "a late notice has changed the last good version"
        if act.by == AGENT:
            return "its premises no longer hold" if level.symptoms is None else level.look_alike
        return None

    def _why_abort(self, act: Act) -> str | None:
        """A rollback or a reboot is meant to end its symptom. Only a kind with an undo stops for that."""
        if reason := self._objection(act):
            return reason
        if self._clock.time >= act.waiting_since + self._timeout_s(act):
            return OVERDUE
        if act.by == AGENT and act.kind in self._world.undos:
            level = self._cases[act.need].level
            return "its symptom has gone" if level.has_gone else level.look_alike
        return None

    def _objection(self, act: Act) -> str | None:
        if self._targets[act.key].has_left or not self._world.knows(act.need):
            return "its target has left the inventory"
        block = self._rules.objection(act.need, by_person=act.by != AGENT)
        return block.reason if block else None

    def decline(self, act: Act, by: str, note: str) -> None:
        """A person does not want it. If it may be running, it is aborted."""
        self._vetoes.cast(act.need, by, note, act.reverts)
        if act.state == "pending":
            self.end(act, "cancelled", "none", note)
        elif not act.abort:
            self._targets.put_act(replace(act, abort=note))

    def doubt(self, act: Act, reason: str) -> None:
        """Its claim may be among entries that were lost, so it is only settled, and never sent again."""
        actuator = act.actuator or self._controls.setting("actuator") or ""
        state: State = "claimed" if act.state == "pending" else act.state
        doubted = replace(act, state=state, actuator=actuator, settling=True, abort=reason, approve_by=None)
        self._targets.put_act(replace(doubted, claimant=None, never_ran=None))

    # Executors

    def claim(self, act: Act, claim: Claim) -> None:
        if (act.attempt, act.releases) != (claim.attempt, claim.releases):
            return
        if claim.to_settle:
            if act.state == "claimed":
                self._targets.put_act(replace(act, settling=True))
        elif (
            act.state == "pending"
            and act.approve_by is None
            and claim.actuator == self._controls.setting("actuator")
        ):
            # The last check before the target is called. Other targets may have changed since the commit.
            reason = self._why_not(act)
            if not reason and (block := self._rules.on_others(act.need, is_shadow=False)):
                reason = block.reason
            if reason:
                self.end(act, "cancelled", "none", reason)
            else:
                is_first = act.attempt == 1 and not act.releases
                since = self._clock.time if is_first else act.waiting_since
                claimed = replace(act, state="claimed", claimant=claim.incarnation, actuator=claim.actuator)
                self._targets.put_act(replace(claimed, waiting_since=since))

    def result(self, act: Act, result: Result) -> None:
        if act.attempt != result.attempt or act.state == "pending":
            return
        is_about_its_claim = result.outcome == "unsent" or (result.outcome == "unknown" and not act.settling)
        if is_about_its_claim and result.incarnation != act.claimant:
            return  # That claim has since been given back.
        self._learn(replace(act, note=result.note[:NOTE_CHARACTERS_MAX] or act.note), result.outcome)

    def _learn(self, act: Act, outcome: Learnt) -> None:
        # While another executor may be having the attempt voided, what that one learns decides.
        is_certain = not act.settling or act.state == "unknown"
        match outcome:
            case "done":
                self.end(act, "done", "all")
            case "failed":
                self._fail(act, "some", act.note)
            case "overruled":
                self._vetoes.cast(act.need, AGENT, "someone else changed the target", act.reverts)
                self._fail(act, "none", act.note or "someone else changed the target")
            case "started":
                self._targets.put_act(replace(act, started=True))
            case "void" | "refused" | "unsent" if act.started:
                self._targets.put_act(
                    replace(act, state="unknown", note="the target started it, and now denies that")
                )
            case "void":
                self._reopen(replace(act, attempt=act.attempt + 1))
            case "unsent" if is_certain:
                self._reopen(replace(act, releases=act.releases + 1))
            case "refused" if is_certain:
                self._fail(act, "none", act.note or "the target refused it")
            case "refused" | "unsent":
                self._targets.put_act(replace(act, never_ran=outcome))
            case "unknown" if act.never_ran:
                self._learn(replace(act, state="unknown"), act.never_ran)
            case "unknown":
                self._targets.put_act(replace(act, state="unknown"))
            case _:
                self._targets.put_act(act)

    def _reopen(self, act: Act) -> None:
        pending = replace(act, state="pending", claimant=None, actuator="", settling=False, never_ran=None)
        if reason := self._why_not(pending):
            self.end(pending, "cancelled", "none", reason)
        else:
            self._targets.put_act(self._with_approval(pending))

    def _fail(self, act: Act, effect: Effect, note: str) -> None:
        note = f"aborted, because {act.abort}. {note}".strip() if act.abort and effect == "some" else note
        self.end(act, "failed", effect, note)
        summary = f"{act.kind} of {act.target} failed" + _quoted(note)
        self._pages.notify(Cause(f"failed {act.kind} {act.target}", summary, {"action": act.id}))


def _quoted(note: str) -> str:
    return f": {note}" if note else ""
