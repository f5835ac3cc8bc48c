"""What may have become of each action that ran, and which steps of a ladder that admits.

A record shows an action's outcome, but not when it was judged. So a *trial* knows from when it may have been,
and from when it surely was. A next step is allowed from the first, and required from the second.
"""

import math
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field

from galewatch_lab.check.api import Approve, Outcome
from galewatch_lab.check.evidence.conditions import State, Veil
from galewatch_lab.check.fleet import Subject
from galewatch_lab.check.policy import Kind, Remedy
from galewatch_lab.check.promises import Check, Findings, OwedPage
from galewatch_lab.check.reading.controls import Controls, Retries
from galewatch_lab.check.reading.coverage import Held
from galewatch_lab.check.reading.history import History
from galewatch_lab.check.reading.log import ROUNDING_S, Log
from galewatch_lab.check.reading.outages import Outages
from galewatch_lab.check.replay.rules import Taken
from galewatch_lab.check.replay.world import World

NOTICED_S = 2.0
"""What holds for this long has held at the end of a round."""
POLLED_S, POLLED_IDLY_S = 5.0, 70.0
"""How long a sample that changes no state may go unnoticed: for a patient kind, and for any other."""
RECOVERS_S = 15.0
PAGE_STANDS_S = 15.0
"""A page is demanded only if its cause lasts this long, since it is dropped when that goes."""
_ANY: set[Outcome] = {"helped", "did_not_help", "unknown"}


def noticed_by(log: Log, outages: Outages, start: float, time: float) -> int:
    """The position by which the gate has surely seen a timer run from `start` to `time`.

    Timers count only time that is known to have passed, so a fault may make one begin again.
    """
    end = time + NOTICED_S
    if any(fault.start <= end and start <= fault.end + RECOVERS_S for fault in outages.faults):
        end = outages.deadline(start, end - start + RECOVERS_S)
    return log.round_end(log.first_at(end if end < outages.log_time_right_until else math.inf))


def _is_whole(holder: Taken) -> bool:
    return not (holder.failed or holder.half_undone or holder.bypassed)


@dataclass(eq=False)
class _Trial:
    taken: Taken
    declared: Kind
    kind: Kind
    """As it applies to the action's item."""
    is_done: bool
    is_agents: bool
    """The agent took it, and it really ran. No other gets an outcome, or admits a step."""
    reported: Outcome | None
    settles_at: float
    """Minus infinity if it is judged at once."""
    allowed: set[Outcome] = field(default_factory=set)
    sure: tuple[Outcome | None, int] = None, 0
    """The outcome that now holds beyond doubt, and the position by which the gate must notice that."""
    is_judged: bool = False
    """Beyond doubt."""
    may_be_judged_from: float = math.inf
    judged_by: float = math.inf
    """The positions at which those two were first so."""
    clear_since: float = math.inf
    """For a kind that is no step: the time from which its symptom has surely been clear."""
    may_be_over: bool = False
    """Of its episode."""
    page_from: float = math.inf
    is_step: bool = False
    """The agent began it as a step of a ladder. A person may have asked for it since."""
    is_rejected: bool = False
    """Its target refused it, or a person cancelled, overruled or undid it."""

    @property
    def may_be_judged(self) -> bool:
        return self.is_judged or (self.reported in self.allowed if self.reported else bool(self.allowed))


class Trials:
    def __init__(
        self,
        log: Log,
        history: History,
        outages: Outages,
        world: World,
        findings: Findings,
        look_at: Callable[[int, Subject], None],
    ) -> None:
        """`look_at` has `follow` called for a subject at a later position."""
        self.owed: list[OwedPage] = []
        self.awaiting_samples: dict[Subject, float] = {}
        """The subjects whose samples may settle an outcome, each with the last date that those must pass."""
        self._log, self._history, self._outages, self._world = log, history, outages, world
        self._findings, self._look_at = findings, look_at
        self._of: dict[Subject, list[_Trial]] = defaultdict(list)
        self._may_be_aborted: set[Taken] = set()
        self._latest: dict[Subject, dict[Remedy, _Trial]] = defaultdict(dict)
        """If the log has retries: the agent's last action of each kind. A step's goes with its episode."""
        self._episode_ends: dict[tuple[Subject, Remedy], int] = {}
        """By first step: where it has surely ended, if its symptom stays clear until then."""

    # What happens

    def committed(self, taken: Taken) -> None:
        """A ladder's first step shows that the episode before has ended."""
        policy, name = self._world.policy, taken.action.kind
        if not taken.by_operator and (steps := policy.ladder_of(name))[:1] == [name]:
            for trial in self._steps(taken.subject, steps, taken.remedy):
                if trial.may_be_over and set(taken.remedy.item) <= set(trial.taken.remedy.item):
                    self._drop(trial)

    def ended(self, taken: Taken, ending: str, position: int) -> None:
        """`ending` is as `World.finish` takes it."""
        kind, view = self._world.policy.actions[taken.action.kind], self._history.states.get(taken.action.id)
        reported, decision = view.outcome if view else None, self._history.acts[taken.action.id][0]
        is_agents = not self._history.operator_asked(decision, position) and bool(
            view and view.state != "shadow"
        )
        has_trial = not kind.undoes and ending != "cancelled"
        if reported and not (has_trial and is_agents):
            self._findings.expect(
                Check.OUTCOME, False, lambda: f"{decision.label} has no claim to {reported}"
            )
        if not has_trial or not (is_agents or self._world.policy.is_patient(taken.action.kind)):
            return
        narrowed = self._world.policy.kind_of(taken.remedy, taken.position)
        trial = _Trial(
            taken, kind, narrowed, ending == "done", is_agents, reported, taken.ended + kind.settling_s
        )
        if self._log.orders.retries:
            self._supersede(trial)
        self._of[taken.subject].append(trial)
        claimed = (view and view.claimed_position) or taken.position
        is_cancelled = self._was_cancelled(taken, claimed, position - 1)
        is_stopped = self._was_stopped(taken, claimed, position - 1)
        in_ladder = bool(self._world.policy.ladder_of(taken.action.kind) and view and view.state != "shadow")
        trial.is_step = in_ladder and decision.number not in self._history.requests
        trial.is_rejected = taken.refused or is_cancelled or ending == "overruled"
        if is_stopped and trial.is_step and trial.is_done:  # It outran the abort, and is judged as usual.
            is_stopped = reported == "unknown" and self._may_be_held_back(taken, position)
        if taken.orphaned or ending == "overruled" or is_cancelled or is_stopped:
            trial.allowed, trial.settles_at = {"unknown"}, -math.inf
        elif ending != "done":
            trial.allowed, trial.settles_at = {"did_not_help"}, -math.inf
        if taken in self._may_be_aborted:
            trial.allowed.add("unknown")
        if trial.settles_at == -math.inf:
            self._conclude(trial)
            trial.may_be_judged_from = trial.judged_by = position
            if trial.is_step and not taken.orphaned:
                trial.page_from = taken.ended
                self._look_at(self._log.first_at(taken.ended + PAGE_STANDS_S), taken.subject)
            if ending == "refused":
                self.left_nothing(taken.action.id, taken.subject)
        else:
            self._look_at(self._log.first_at(trial.settles_at - ROUNDING_S), taken.subject)

    def _was_stopped(self, taken: Taken, first: int, last: int) -> bool:
        """Whether a stop or a hold aborted it between these positions."""
        host, controls = self._world.policy.host_of(taken.remedy), self._log.orders.during(first, last)
        return any(each.forbids(taken.action.kind, taken.subject, host) for each in controls)

    def _was_cancelled(self, taken: Taken, first: int, last: int) -> bool:
        return any(
            isinstance(order, Approve) and not order.approved and first <= at <= last
            for at, order in self._log.orders.about.get(taken.action.id, ())
        )

    def _may_be_held_back(self, taken: Taken, position: int) -> bool:
        """By a veto, or by a hold on its very kind."""
        controls = self._log.orders.at(position)
        is_held = Held(taken.action.kind, taken.subject) in controls.holds | controls.covered
        return is_held or taken.remedy in self._world.ledger.of[taken.subject].vetoed

    def requested(self, remedy: Remedy, subject: Subject) -> None:
        """A person has asked for this. If it is an undo, they have gone against that step."""
        undone = remedy.of_kind(self._world.policy.actions[remedy.kind].undoes)
        for trial in self._of.get(subject, ()):
            trial.is_rejected |= trial.taken.remedy == undone

    def left_nothing(self, action: str, subject: Subject) -> None:
        """A step that was only interrupted, and has no effect, is still to be taken."""
        for trial in list(self._of.get(subject, ())):
            is_interrupted = trial.reported == "unknown" and not (trial.is_done or trial.is_rejected)
            if trial.taken.action.id == action and trial.is_step and is_interrupted:
                self._drop(trial)

    def was_finished(self, action: str, subject: Subject) -> None:
        """A person has finished it by hand, so no retry of it may start."""
        unfinished = self._world.ledger.of[subject].unfinished
        for remedy, trial in self._latest.get(subject, {}).items():
            if trial.taken.action.id != action:
                continue
            if again := [taken for taken in unfinished if taken.remedy == remedy]:
                if (subject, remedy) in self._world.retried:
                    self._may_be_aborted.update(again)
                self._doubt_retry(trial)  # It may have started already.
            else:
                self._world.retried.pop((subject, remedy), None)

    def left(self, subject: Subject) -> None:
        for trial in list(self._of.get(subject, ())):
            trial.allowed.add("unknown")
            self._drop(trial)
        for trial in list(self._latest.get(subject, {}).values()):
            self._forget(trial)

    def follow(self, subject: Subject, position: int) -> None:
        """Call it whenever the subject's evidence or actions may have changed."""
        world, time = self._world, self._log.time_at(position)
        for taken in world.ledger.of[subject].unfinished:
            view = self._history.states.get(taken.action.id)
            if view and view.outcome == "unknown" and self._is_needless(taken, view.state == "failed", time):
                self._may_be_aborted.add(taken)
        self.awaiting_samples.pop(subject, None)
        if self._latest:
            self._follow_lapses(subject, time)
        if not (trials := self._of.get(subject)):
            return
        for trial in trials:
            if not trial.is_judged and time >= trial.settles_at - ROUNDING_S:
                self._try(trial, position, time)
                if trial.may_be_judged:
                    trial.may_be_judged_from = min(trial.may_be_judged_from, position)
                trial.judged_by = position if trial.is_judged else math.inf
            if trial.page_from < math.inf:
                self._follow_page(trial, position)
        ladders = {trial: world.policy.ladder_of(trial.taken.action.kind) for trial in trials}
        trials[:] = [one for one in trials if ladders[one] or not one.is_judged or one.page_from < math.inf]
        for first in sorted({one.taken.remedy.of_kind(steps[0]) for one, steps in ladders.items() if steps}):
            self._follow_episode(subject, first, position, time)

    def _is_needless(self, taken: Taken, fails: bool, time: float) -> bool:
        """Whether the gate may be aborting it by itself, in a way that leaves its outcome unknown."""
        world, name = self._world, taken.action.kind
        if not taken.orphaned and world.epoch.fleet.ids[taken.subject.type][taken.subject.id].protected:
            return True
        if taken.remedy in world.ledger.of[taken.subject].vetoed and not taken.by_operator:
            return True  # A retraction has restored its veto.
        if not world.policy.undo_of(name) or taken.orphaned:
            return False
        kind = world.policy.kind_of(taken.remedy)
        is_lacking = fails and world.evidence.lacking(kind, taken.subject, surely=True)
        return bool(is_lacking) or world.look_alike(name, taken.subject, time, surely=False)

    def close(self, time: float) -> None:
        """An action may have been judged after the replay's end, but not after it was last read."""
        for trial in (trial for trials in self._of.values() for trial in trials if not trial.is_judged):
            read = self._history.last_read.get(trial.taken.action.id)
            is_comparable = read and read.returned < self._outages.log_time_right_until
            is_known = read and is_comparable and read.returned + NOTICED_S < max(time, trial.settles_at)
            if trial.reported and (trial.may_be_judged or is_known):
                self._conclude(trial)

    # Outcomes

    def _try(self, trial: _Trial, position: int, time: float) -> None:
        policy, subject, name = self._world.policy, trial.taken.subject, trial.taken.action.kind
        if policy.actions.get(name) != trial.declared:
            trial.allowed |= _ANY
            return
        possible = self._verdicts(trial)
        trial.allowed.update(filter(None, possible))
        sure = possible.pop() if len(possible) == 1 else None
        if sure != trial.sure[0]:
            polled_s = (POLLED_S if policy.is_patient(name) else POLLED_IDLY_S) * (sure == "did_not_help")
            trial.sure = sure, noticed_by(self._log, self._outages, trial.taken.ended, time + polled_s)
            self._look_at(trial.sure[1], subject)
        elif sure and position >= trial.sure[1]:
            self._conclude(trial, time)
            trial.page_from = time if trial.is_agents and trial.is_done else math.inf
            self._look_at(self._log.first_at(time + PAGE_STANDS_S), subject)
            return
        self.awaiting_samples[subject] = max(trial.settles_at, self.awaiting_samples.get(subject, -math.inf))

    def _verdicts(self, trial: _Trial) -> set[Outcome | None]:
        """Those that the evidence may give now. None is to wait."""
        evidence, asked = self._world.evidence, (trial.kind, trial.taken.subject)
        if evidence.has_left(*asked):
            return {"unknown"}
        symptom, found = evidence.symptom(*asked), set[Outcome | None]()
        if symptom & State.CLEAR:
            found.add("helped")
        if symptom & State.UNKNOWN:
            found |= {"unknown", None} if evidence.may_resume(*asked) else {"unknown"}
        for surely in (False, True) if symptom & State.FIRING else ():
            found.add("did_not_help" if evidence.is_bad_after(*asked, trial.settles_at, surely) else None)
        return found

    def _conclude(self, trial: _Trial, time: float | None = None) -> None:
        """It had been judged by that time, or else as it ended."""
        taken, trial.is_judged = trial.taken, True
        read = self._history.last_read.get(taken.action.id)
        is_due = read and read.invoked > (time or taken.ended) + NOTICED_S
        if trial.is_agents and (trial.reported or is_due):
            self._findings.expect(
                Check.OUTCOME,
                trial.reported in trial.allowed,
                lambda: (
                    f"{taken.action}, which ended at {taken.ended}, has the outcome {trial.reported}, "
                    f"and the evidence allows {sorted(trial.allowed)}"
                ),
            )

    def _drop(self, trial: _Trial) -> None:
        if not trial.is_judged:
            self._conclude(trial, math.inf)
        self._of[trial.taken.subject].remove(trial)
        self._forget(trial)

    def _follow_page(self, trial: _Trial, position: int) -> None:
        if not self._wants_page(trial, self._log.orders.at(position)):
            trial.page_from = math.inf
        elif self._log.time_at(position) >= trial.page_from + PAGE_STANDS_S:
            about = [{"better", trial.taken.action.kind}]
            self.owed.append(OwedPage(Check.NO_BETTER_PAGES, trial.page_from, about))
            trial.page_from = math.inf

    def _wants_page(self, trial: _Trial, controls: Controls) -> bool:
        world, subject, name = self._world, trial.taken.subject, trial.taken.action.kind
        policy, is_last = world.policy, world.ledger.of[subject].counted[-1:] == [trial.taken]
        if not is_last or trial.taken.by_operator or policy.actions.get(name) != trial.declared:
            return False
        if world.is_retried(trial.taken.remedy, subject, surely=False):
            return False
        if trial.reported == "helped" or not policy.is_patient(name):
            return False
        if world.evidence.symptom(trial.kind, subject) & State.CLEAR:
            return False
        if trial.is_step and trial.may_be_over:
            return False
        if trial.reported == "unknown" or (trial.is_step and self._is_halted(trial)):
            return trial.is_step
        return (trial.is_step or not policy.undo_of(name)) and not any(
            world.epoch.selects(kind.select, subject)
            and (policy.item_names(step) or not world.evidence.lacking(kind, subject, surely=False))
            for step, kind in policy.actions.items()
            if kind.after == name and controls.mode(step) != "shadow"
        )

    # Retries

    def retry(self, order: Retries, subjects: list[Subject]) -> None:
        """Marks the steps that the order may cover, and those that it surely does. The oldest go first."""
        trials = (trial for subject in subjects for trial in self._latest.get(subject, {}).values())
        of_kind = [trial for trial in trials if trial.taken.action.kind == order.kind]
        may_be_covered, are_covered = set[Subject](), set[Subject]()
        for trial in sorted(of_kind, key=lambda trial: self._history.acts[trial.taken.action.id][0].number):
            subject, veil = trial.taken.subject, self._has_halted(trial, order.prefix)
            may_have_left = subject.type == "service"  # No read of an incident shows that.
            if order.is_for_incident and (may_have_left or not self._is_given_up(trial)):
                veil = min(veil, Veil.POSSIBLE)
            key, limit = (subject, trial.taken.remedy), order.at_most or math.inf
            if not veil or len(are_covered - {subject}) >= limit:
                continue
            if veil is Veil.SURE and key not in self._world.retried:
                are_covered.add(subject)
            may_be_covered.add(subject)
            veil = veil if len(may_be_covered) <= limit else Veil.POSSIBLE
            self._world.retried[key] = max(veil, self._world.retried.get(key, Veil.NONE))

    def _is_given_up(self, trial: _Trial) -> bool:
        """Says whether surely no step follows it."""
        name = trial.taken.action.kind
        return self._world.policy.ladder_of(name)[-1:] in ([], [name]) or self._is_halted(trial)

    def _has_halted(self, trial: _Trial, prefix: int) -> Veil:
        """Says whether it is the last step that was taken, and had failed or not helped by the prefix.

        A kind that is no step of a ladder is retried only while it is half done, in whichever episode.
        """
        world, taken = self._world, trial.taken
        steps = world.policy.ladder_of(taken.action.kind)
        later = [
            each
            for each in self._latest[taken.subject].values()
            if each.taken.action.kind in steps and each.taken.position > taken.position
        ]
        holder = world.ledger.holding[taken.remedy].get(taken.subject.id)
        if (
            not (steps or (holder and holder.failed))
            or any(each.taken.remedy.item == taken.remedy.item for each in later)
            or world.ledger.of[taken.subject].unfinished
            or trial.may_be_judged_from > prefix
            or (trial.is_done and not (steps and trial.reported == "did_not_help"))
        ):
            return Veil.NONE
        is_sure = (
            trial.judged_by <= prefix
            and trial.reported == "did_not_help"
            and not (later or trial.may_be_over or taken.remedy.item or taken.by_operator)
            and world.policy.actions.get(taken.action.kind) == trial.declared
            and world.evidence.symptom(trial.kind, taken.subject) == State.FIRING
            and world.ledger.of[taken.subject].counted[-1] is taken
        )
        return Veil.SURE if is_sure else Veil.POSSIBLE

    def _supersede(self, new: _Trial) -> None:
        """The outcome of an action that was retried takes the place of the one before."""
        subject, remedy = new.taken.subject, new.taken.remedy
        old = self._latest[subject].get(remedy)
        if not new.is_agents and new.taken.is_requested:
            self._doubt_retry(old)
            return
        if old and self._world.is_retried(remedy, subject, surely=False) and old in self._of[subject]:
            self._drop(old)
        self._world.retried.pop((subject, remedy), None)
        self._latest[subject][remedy] = new

    def _follow_lapses(self, subject: Subject, time: float) -> None:
        """A retry lapses with its episode. That of a kind which is no step ends when its symptom goes."""
        for trial in list(self._latest.get(subject, {}).values()):
            name = trial.taken.action.kind
            if name not in self._world.policy.actions:
                self._forget(trial)
                continue
            symptom = self._world.evidence.symptom(trial.kind, subject)
            if not self._world.policy.ladder_of(name):
                if time - trial.clear_since > NOTICED_S:
                    self._world.retried.pop((subject, trial.taken.remedy), None)
                trial.clear_since = min(trial.clear_since, time) if symptom == State.CLEAR else math.inf
                trial.may_be_over |= bool(symptom & State.CLEAR)
            if trial.may_be_over:
                self._doubt_retry(trial)

    def _doubt_retry(self, trial: _Trial | None) -> None:
        if trial and (key := (trial.taken.subject, trial.taken.remedy)) in self._world.retried:
            self._world.retried[key] = Veil.POSSIBLE

    def _forget(self, trial: _Trial) -> None:
        subject, remedy = trial.taken.subject, trial.taken.remedy
        if self._latest.get(subject, {}).get(remedy) is trial:
            del self._latest[subject][remedy]
            self._world.retried.pop((subject, remedy), None)

    # Ladders

    def _steps(self, subject: Subject, kinds: list[str], remedy: Remedy) -> list[_Trial]:
        """The trials of those kinds that bear on this item."""
        trials = (trial for trial in self._of.get(subject, ()) if trial.taken.action.kind in kinds)
        return [trial for trial in trials if remedy.overlaps(trial.taken.remedy)]

    def _follow_episode(self, subject: Subject, first: Remedy, position: int, time: float) -> None:
        """Of the steps for one item. One that follows several needs may end with any, and does with all."""
        world, steps, key = self._world, self._world.policy.ladder_of(first.kind), (subject, first)
        related = self._steps(subject, steps, first)
        own = [trial for trial in related if trial.taken.remedy.item == first.item]
        roots = [trial.kind for trial in related if trial.taken.action.kind == first.kind and trial.is_step]
        symptoms = [world.evidence.symptom(kind, subject) for kind in roots] or [State.CLEAR]
        unfinished = [each for each in world.ledger.of[subject].unfinished if each.action.kind in steps]
        views = (
            self._history.states.get(each.action.id) for each in unfinished if each.remedy.item == first.item
        )
        is_running = any(view and (view.claimed_position or math.inf) < position for view in views)
        is_settled = all(trial.may_be_judged for trial in own if trial.is_step)
        if any(each & State.CLEAR for each in symptoms) and is_settled and not is_running:
            for trial in own:
                trial.may_be_over = True
                self._doubt_retry(trial)
        if set(symptoms) != {State.CLEAR} or unfinished or not all(trial.is_judged for trial in related):
            self._episode_ends.pop(key, None)
        elif key not in self._episode_ends:
            self._episode_ends[key] = noticed_by(self._log, self._outages, time, time)
            self._look_at(self._episode_ends[key], subject)
        elif position >= self._episode_ends[key]:
            del self._episode_ends[key]
            for trial in own:
                self._drop(trial)

    def _is_halted(self, trial: _Trial) -> bool:
        """Whether it, or every trial of some earlier step, was rejected or has lost its effect."""
        name, steps = trial.taken.action.kind, self._world.policy.ladder_of(trial.taken.action.kind)
        for step in steps[: steps.index(name)] if steps else ():
            earlier = [
                each for each in self._steps(trial.taken.subject, [step], trial.taken.remedy) if each.is_step
            ]
            if earlier and not any(map(self._stands, earlier)):
                return True
        return not self._stands(trial)

    def _skips_a_step(self, trial: _Trial, surely: bool) -> bool:
        """Whether an edit has put a step before it that is still owed. With `surely`, whether it may be."""
        policy, taken = self._world.policy, trial.taken
        steps = policy.ladder_of(taken.action.kind)
        passed = {each.declared.after for each in self._of[taken.subject] if each.is_step}
        for step in set(steps[: steps.index(taken.action.kind)]) - passed:
            if tries := [each for each in self._steps(taken.subject, [step], taken.remedy) if each.is_step]:
                judged = (each for each in tries if (each.is_judged if surely else each.may_be_judged))
                is_met = any(each.reported == "did_not_help" for each in judged)
                is_met |= not surely and not all(each.is_agents for each in tries)  # No outcome is shown.
            elif policy.undo_of(step) or policy.shuts_off(step):
                holders = self._world.ledger.holders_of(step, taken.subject.id)
                is_met = any(_is_whole(each) and taken.remedy.overlaps(each.remedy) for each in holders)
            else:  # An edit may have made a step of an action that was taken before.
                counted = self._world.ledger.of[taken.subject].counted
                is_met = not surely and any(each.action.kind == step for each in counted)
            if not is_met:
                return True
        return False

    def _stands(self, trial: _Trial) -> bool:
        policy, taken = self._world.policy, trial.taken
        if trial.is_rejected or not (
            policy.undo_of(taken.action.kind) or policy.shuts_off(taken.action.kind)
        ):
            return not trial.is_rejected
        holder = self._world.ledger.holding[taken.remedy].get(taken.subject.id)
        return holder is not None and _is_whole(holder)

    def objection(self, remedy: Remedy, subject: Subject, surely: bool) -> str | None:
        """Why the agent may not take it yet, or again. With `surely`, why it need not."""
        policy = self._world.policy
        if not policy.is_patient(remedy.kind):
            return None
        is_retried = self._world.is_retried(remedy, subject, surely)
        if is_retried and not surely:
            return None
        for trial in self._steps(subject, [remedy.kind], remedy) if not is_retried else ():
            if not (trial.is_judged if surely else trial.may_be_judged):
                return f"{trial.taken.action.id} has yet to be judged"
            is_spent = trial.is_step and not trial.may_be_over
            if policy.ladder_of(remedy.kind) and (surely or is_spent):
                return f"{trial.taken.action.id} was this step, in the same episode"
        before = policy.actions[remedy.kind].after
        if before is None or any(
            trial.is_judged and not trial.may_be_over if surely else trial.may_be_judged
            for trial in self._steps(subject, [before], remedy)
            if trial.reported == "did_not_help" and not self._is_halted(trial)
            if not self._skips_a_step(trial, surely)
            if not self._world.is_retried(trial.taken.remedy, subject, not surely)
        ):
            return None
        return f"no {before} has been found not to help in this episode, or the ladder has halted"
