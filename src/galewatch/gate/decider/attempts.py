"""Follows executors' claims and results, which move an action through its attempts.

Invariants:
- An attempt has one claimant and one actuator. Another attempt follows only that actuator's `void`, and never
  once it has said that it started.
- An action that was unfinished when a generation began is known not to have run only once every attempt that
  it could have had is void.
"""

from msgspec.structs import replace

from galewatch.actuators.base import BLOCKED
from galewatch.actuators.credentials import place_of
from galewatch.evidence.premises import AGENT
from galewatch.gate.decider.context import Component, Context
from galewatch.gate.decider.effects import undone_by
from galewatch.gate.decider.endings import Effect, Endings, reverted_version
from galewatch.gate.decider.fences import Fences
from galewatch.gate.decider.lifecycle import UNCLAIMED_PAGE_S, Lifecycle, quoted
from galewatch.gate.decider.page_requests import PageRequests
from galewatch.gate.decider.rules import Rules
from galewatch.gate.decider.vetoes import Vetoes
from galewatch.gate.exchange import Block
from galewatch.gate.records import Claim, Learnt, Result, Reverted
from galewatch.gate.state.actions import ActionRecord
from galewatch.gate.state.page_keys import PageKey
from galewatch.gate.state.pages import PageRequest
from galewatch.policy.world import Need

NOTE_CHARACTERS_MAX = 1000


class Attempts(Component):
    def __init__(
        self,
        context: Context,
        rules: Rules,
        lifecycle: Lifecycle,
        endings: Endings,
        fences: Fences,
        pages: PageRequests,
    ) -> None:
        super().__init__(context)
        self._rules, self._lifecycle, self._endings = rules, lifecycle, endings
        self._fences, self._pages, self._vetoes = fences, pages, Vetoes(context)

    def claim(self, act: ActionRecord, claim: Claim) -> bool:
        """Judges a claim as far as the rules that span targets. Returns whether the commons must rule."""
        if (act.attempt, act.releases) != (claim.attempt, claim.releases):
            return False
        if claim.to_settle:
            if act.state == "claimed":
                self._targets.put_act(replace(act, settling=True))
            return False
        is_ready = act.state == "pending" and act.approve_by is None
        if not (is_ready and claim.actuator == self._controls.actuator_for(act.kind, act.target)):
            return False
        # This is the last check before the target is called.
        reason = self._lifecycle.why_not(act)
        if not reason and (block := self._rules.at_claim(act)):
            reason = block.reason
        if reason:
            self._endings.end(act, "cancelled", "none", reason)
        return not reason

    def finish_claim(self, act: ActionRecord, claim: Claim, block: Block | None) -> None:
        """Obeys the commons' ruling on a claim. Other targets may have changed since the commit."""
        if block:
            self._endings.end(act, "cancelled", "none", block.reason)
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
        """Tells whether a review would change nothing. The claim has just passed every check, nobody has
        been paged for the wait, and the target's timer comes before the new deadline."""
        time = self._clock.time
        return (
            (before.state, now.state) == ("pending", "claimed")
            and time < before.waiting_since + UNCLAIMED_PAGE_S
            and self._targets[now.key].wake_at <= time + self._lifecycle.timeout_s(now)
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
        """Ends an effect that was undone by hand. Its budget is free, and the agent does not try again."""
        need = Need(news.kind, news.target)
        if not self._summary.knows(need):
            return
        key = self._summary.key_of(need)
        state = self._targets[key]
        if state.unfinished and state.unfinished.state != "pending":
            return  # What was seen may be that action's work.
        for kind, effect in state.active_effects():
            if (kind, effect.action) == (news.kind, news.action) and not effect.is_bypassed:
                self._endings.undone_by_another(
                    key, kind, effect.item, note := news.note[:NOTE_CHARACTERS_MAX]
                )
                self._vetoes.cast(need, AGENT, note, item=effect.item)

    def _learn(self, act: ActionRecord, outcome: Learnt) -> None:
        # While another executor may be having the attempt voided, what that one learns decides.
        is_certain = not act.settling or act.state == "unknown"
        match outcome:
            case "done":
                self._warn_if_undone_elsewhere(act)
                self._endings.end(act, "done", "all", act.note)
            case "failed":
                self._fail(act, "some", act.note)
            case "overruled":
                self._vetoes.cast(
                    act.need,
                    AGENT,
                    "someone else changed the target",
                    act.reverts,
                    act.item,
                    reverted_version(act),
                )
                self._fail(act, "none", note := act.note or "someone else changed the target", overruled=True)
                earlier = self._targets[act.key].in_force.get(act.kind + act.item)
                if earlier and not earlier.shadow and act.kind in self._summary.undos:
                    self._endings.undone_by_another(act.key, act.kind, act.item, note)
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
        effect = undone_by(self._summary, self._targets[undo.key], undo.kind, undo.item)
        if effect is None:
            return
        is_other_cluster = effect.cluster and undo.cluster and effect.cluster != undo.cluster
        if is_other_cluster or (effect.actuator and place_of(effect.actuator) != place_of(undo.actuator)):
            where = "in another Kubernetes cluster" if is_other_cluster else "at another address"
            summary = (
                f"{undo.kind} of {undo.target} is done, but {where} than {effect.action} went to."
                " Check that it has taken effect"
            )
            self._pages.notify(
                PageRequest(PageKey("moved", undo.kind, undo.target), summary, {"action": undo.id})
            )

    def _reopen(self, act: ActionRecord) -> None:
        pending = replace(act, state="pending", claimant=None, actuator="", settling=False, never_ran=None)
        if reason := self._lifecycle.why_not(pending):
            self._endings.end(pending, "cancelled", "none", reason)
        else:
            self._targets.put_act(self._lifecycle.with_approval(pending))

    def _fail(
        self, act: ActionRecord, effect: Effect, note: str, *, refused: bool = False, overruled: bool = False
    ) -> None:
        note = f"aborted, because {act.abort}. {note}".strip() if act.abort and effect == "some" else note
        self._endings.end(act, "failed", effect, note, refused=refused, overruled=overruled)
        summary = f"{act.kind} of {act.target} failed" + quoted(note)
        key = PageKey("failed", act.kind, act.target)
        self._pages.notify(PageRequest(key, summary, {"action": act.id}, goes_alone=effect != "none"))
