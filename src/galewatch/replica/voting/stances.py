"""When a worker's replicas reason, and what they tell the gate. No IO: updates in, calls and reports out.

Invariants:
- A replica has at most one call in flight for a need, and every proposal is one finished call. A no that
  blames an outage may reuse the call of another need (`findings.py`).
- A report's prefix is never ahead of the recheck: before it names a position, every proposal whose grounds
  changed up to that position has been withdrawn, in that report or an earlier one.

A replica reasons about a rollback at once, but holds its vote whenever guilt is not knowable, and withdraws
it if its survey of other causes comes to say something else. A yes that its own survey contradicts is never
cast.

Replicas reason ahead of the slot when they can (`foresight.py`), and only as many as it takes (`turns.py`).
"""

import math
from collections.abc import Container, Sequence

from msgspec.structs import replace

from galewatch.evidence import premises
from galewatch.evidence.causes import Excuse
from galewatch.evidence.deploys.updates import backlog
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.items import Items
from galewatch.evidence.premises import Standing
from galewatch.evidence.retraction import Retraction
from galewatch.gate import api
from galewatch.gate.records import Proposal, Report
from galewatch.gate.support import VOTE_LASTS_S, seconds_beside_owner
from galewatch.policy.slices.slice import Slice
from galewatch.policy.topology import Touched
from galewatch.policy.world import Need, World, split_key, target_key
from galewatch.replica.beliefs.beliefs import Beliefs, CalmMove
from galewatch.replica.beliefs.foresight import LEAD_S
from galewatch.replica.beliefs.steps import Change, PastEvidence
from galewatch.replica.causes.surroundings import NOTHING_SUSPECTED, SurveyPace
from galewatch.replica.causes.survey import Survey
from galewatch.replica.reasoner import Conclusion, Question, Seat
from galewatch.replica.voting import turns
from galewatch.replica.voting.alarms import Alarms
from galewatch.replica.voting.findings import CauseFindings, RecoveryWatcher, implicated
from galewatch.replica.voting.gate_updates import GateUpdates
from galewatch.replica.voting.head_starts import HeadStarts
from galewatch.replica.voting.load import LoadMeter
from galewatch.replica.voting.options import Options
from galewatch.replica.voting.outbox import Outbox
from galewatch.replica.voting.plans import PlanCache, vouched
from galewatch.replica.voting.prospects import NeedProspect, Prospects
from galewatch.replica.voting.questions import Questions, proposal_of, reuse
from galewatch.replica.voting.stance import Stance

REPORT_BUSY_S = 0.1
"""Between reports while it has a vote to tell, or one on a slot that waits only for recent prefixes."""
REPORT_IDLE_S = 0.5
RENEW_AFTER_S = VOTE_LASTS_S - 15
"""Leaves time for the next call before a vote lapses."""
LOOK_AGAIN_S = 0.5
"""For a need that waits only for more samples of the same, of which the fold says nothing."""
BLAME_WITHIN_S = 8.0

_DEFAULTS = Options()


class Stances:
    def __init__(self, zone: int, options: Options = _DEFAULTS) -> None:
        self.options, self.is_detailed = options, False
        """The second is for a reasoner that reads values, texts and what earlier actions achieved."""
        self.zone, self.beliefs = zone, Beliefs(Slice.whole(World.empty()), zone)
        self._load, self._findings, self._recovery_watcher = LoadMeter(), CauseFindings(), RecoveryWatcher()
        self._pace, self._alarms, self._outbox, self._questions = (
            SurveyPace(),
            Alarms(),
            Outbox(),
            Questions(zone),
        )
        self.awaiting: set[Need] = set()
        """Needs whose surveys wait for other workers' summaries."""
        self._is_unanswered = False
        self._due: set[Need] = set()
        """Needs to take up at the next recheck, although their evidence has not changed."""
        self._head_starts, self._plans, self._prospects = HeadStarts(), PlanCache(), Prospects()
        self._stances: dict[Seat, Stance] = {}
        self._seconds: dict[Need, str] = {}
        """The group of each stance that is not the need's owner's."""
        self._gate_updates = GateUpdates({})
        self.prefix, self._time = 0, 0.0
        self.index = 0
        """Of the entry that ends the prefix."""
        self._lag_s = 0.0
        self.is_catching_up = False
        """The driver sets it while the worker is too far behind to vote. It then only folds, and leaves the
        needs that stir to one recheck, by which time the gate has decided most of them."""
        self._owes_a_recheck = False
        self.urgent = False
        """Whether the gate is waiting for something that the next report will say."""
        self.calls: dict[Seat, Question | None] = {}
        """For the driver to take: calls to start, each replacing any in flight, or None to cancel only."""

    @property
    def report_every_s(self) -> float:
        settled = (
            need for need in self._gate_updates.open if self._gate_updates.question(need).mood == "settled"
        )
        stances = (self._stances.get(seat) for need in settled for seat in self._held(need))
        is_busy = self.has_votes_to_tell or any(one and one.is_told for one in stances)
        return REPORT_BUSY_S if is_busy else REPORT_IDLE_S

    @property
    def has_votes_to_tell(self) -> bool:
        return bool(self._outbox.proposals)

    @property
    def presses_for_summaries(self) -> bool:
        """Whether a need waits for them, and has no long head start."""
        prospects = (self._prospects.of(need, self._time) for need in self.awaiting)
        return not all(one and one.due_s > LEAD_S for one in prospects)

    @property
    def wakes_at(self) -> float:
        """The log time at which a replica's turn next comes, even if nothing else happens."""
        if self._pace.has_queued:
            return self._time
        return min(
            math.inf if self._alarms.is_quiet else self._recovery_watcher.wakes_at, self._alarms.next_at
        )

    @property
    def _world(self) -> World:
        return self.beliefs.world

    @property
    def groups(self) -> set[str]:
        return self.beliefs.groups

    def start_from(self, opening: api.Opening) -> None:
        """As a worker of the whole fleet, from a gate in the same process."""
        beliefs = Beliefs(Slice.whole(World.unpack(opening.world)), self.zone, groups=opening.groups)
        beliefs.observations.restore(opening.observed)
        self.start(beliefs)
        self.absorb(opening.update)

    def start(self, beliefs: Beliefs) -> None:
        """Takes new beliefs. The next update must have every standing and question, and keeps the stances
        that are still borne out."""
        old, earlier, self.beliefs = self._world, self.beliefs.surroundings, beliefs
        beliefs.start_afresh(earlier)
        beliefs.surroundings.excuses.clear()
        self._follow_policy(old)
        self._gate_updates, self._recovery_watcher, self._load = (
            GateUpdates(self._gate_updates.unheeded),
            RecoveryWatcher(),
            LoadMeter(),
        )
        self.tell_again()

    def stand_down(self) -> None:
        """Drops all beliefs, for a worker that has no groups."""
        self.start(Beliefs(Slice.whole(World.empty()), self.zone))
        self.index = self.prefix = 0

    def take_lag(self, lag_s: float) -> None:
        """How long a report now takes to come back in the updates."""
        if any(lag_s <= limit_s < self._lag_s for limit_s in turns.LAG_LIMITS_S):
            self._due.update(self._gate_updates.open)
        self._lag_s = lag_s

    def tell_again(self) -> None:
        """Has every standing vote cast again, since the gate has none from a new session."""
        self._outbox.proposals, self.urgent = {}, True
        for seat, stance in self._stances.items():
            stance.is_held, stance.survey_at = stance.proposal is not None, 0.0
            self.beliefs.stirred.add(seat.need)

    def reconsider(self, kinds: Container[str] | None = None) -> None:
        """Takes back what was concluded about these kinds of action, or about all."""
        for seat in [seat for seat in self._stances if kinds is None or seat.need.kind in kinds]:
            self._withdraw(seat)
            self.beliefs.stirred.add(seat.need)
            self.urgent = True
        if kinds is None or kinds:
            self._findings, self._prospects = CauseFindings(), Prospects()

    def _stir_all(self) -> None:
        self.beliefs.stirred.update(
            self._gate_updates.asked, self._prospects, (seat.need for seat in self._stances)
        )

    def _follow_policy(self, old: World) -> None:
        world = self._world
        self.reconsider(world.changed_kinds(old))
        self._stir_all()
        for key in self._gate_updates.targets():
            self.beliefs.stirred.update(world.needs_on(*split_key(key)))

    def _follow_patch(self, touched: Touched) -> None:
        """A need that nobody has had a thought about waits until its evidence moves, or the gate asks."""
        world = self._world
        for of, target in touched.targets:
            key = target_key(of, target)
            if (of, target) in touched.described and target not in world.targets[of]:
                self._gate_updates.take_standing(key)
                self._follow_excuse(key, None)
            elif self._gate_updates.has_target(key):
                self.beliefs.stirred.update(world.needs_on(of, target))  # An undo may wait for other series.
        for need in filter(self._has_in_mind, world.needs_on_all(touched.targets)):
            self.beliefs.stirred.add(need)
            if not world.knows(need):
                self._drop(need)

    def _follow_calm_move(self, service: str) -> None:
        needs = self._world.needs_on("service", service)
        is_known = self._gate_updates.has_target(target_key("service", service))
        self.beliefs.stirred.update(needs if is_known else filter(self._has_in_mind, needs))

    def _follow_retraction(self, retraction: Retraction) -> None:
        world, self._findings = self._world, CauseFindings()
        series = self.beliefs.observations.own_series(retraction.series)
        for need in sorted(
            {need for one in series if world.present[one] for need in world.needs_reading(one)}
        ):
            for seat in self._held(need):
                self._withdraw(seat)
            self.beliefs.stirred.add(need)
            self.urgent |= need in self._gate_updates.open

    def _follow_past(self, past: PastEvidence) -> None:
        """The gate may have spoken of these targets while it could take no stance on them."""
        for of, names in past.targets.items():
            for name in names:
                is_known = self._gate_updates.has_target(target_key(of, name))
                needs = self._world.needs_on(of, name)
                self.beliefs.stirred.update(needs if is_known else self._gate_updates.asked.keys() & needs)

    def _follow_standing(self, key: str, standing: Standing, shadows: dict[str, Standing] | None) -> None:
        of, target = split_key(key)
        self._follow_excuse(key, next(iter(shadows.values())).excuse if shadows else standing.excuse)
        if self.is_detailed:
            self._questions.outcomes.follow(target, self._gate_updates.standing(key), standing)
        if self._gate_updates.take_standing(key, standing, shadows):
            self.beliefs.stirred.update(self._world.needs_on(of, target))

    def _follow_excuse(self, key: str, excuse: Excuse | None) -> None:
        self._recovery_watcher.follow(key, excuse)
        (of, target), excuses = split_key(key), self.beliefs.surroundings.excuses
        if excuse:
            excuses[target] = excuse
        elif of == "service":
            excuses.pop(target, None)

    def absorb(
        self,
        update: api.FeedUpdate,
        events: list[Samples] | None = None,
        changes: Sequence[Change] | None = None,
    ) -> None:
        """Takes an update. `events` and `changes` stand for its samples and edits, if they came apart."""
        self.beliefs.surroundings.is_summarising = self.options.summaries
        runs = list(map(Samples.unpack, update.samples)) if events is None else events
        for effect in self.beliefs.absorb(runs, update.edits if changes is None else changes):
            if isinstance(effect, CalmMove):
                self._follow_calm_move(effect.service)
            elif isinstance(effect, Touched):
                self._follow_patch(effect)
            elif isinstance(effect, World):
                self._follow_policy(effect)
            elif isinstance(effect, PastEvidence):
                self._follow_past(effect)
            else:
                self._follow_retraction(effect)
        for samples in runs:
            self._load.count(samples)
        if update.groups is not None:
            self._load = self._load if self.groups.issuperset(update.groups) else LoadMeter()
            self.beliefs.seat(update.groups)
            self._stir_all()
        self.index = update.index
        self.prefix, self._time = update.position, update.time
        self.beliefs.catch_up(update.time, update.position, update.survey)
        if update.unheeded is not None and update.unheeded != self._gate_updates.unheeded:
            self._gate_updates.unheeded = update.unheeded
            self._stir_all()
        update = self._gate_updates.as_changes(update)
        for key, standing in update.standings.items():
            self._follow_standing(key, standing, update.shadow_standings.get(key))
        for question in update.questions:
            is_on_new_grounds = self._gate_updates.take_question(question, self._time)
            (self.beliefs.stirred if is_on_new_grounds else self._due).add(question.need)
        if self._alarms.advance(self._time, bool(runs or update.edits), self._due):
            self._findings.sweep(self._time, self._is_asking)
            self._questions.outcomes.judge(self.beliefs.observations)
        if self.is_catching_up:
            self._owes_a_recheck = True
            return
        self._look_for_recoveries()
        self._due.update(self._pace.advance(self._time))
        self.recheck()

    def recheck(self) -> None:
        """Takes up every need that is due, or whose evidence has changed."""
        beliefs, prospects, self._owes_a_recheck = self.beliefs, self._prospects, False
        world, changed = beliefs.world, beliefs.stirred
        while beliefs.repeated:  # A repeat is a deploy only after a rollback.
            if world.knows(need := beliefs.repeated.pop()) and self._standing(need).rollbacks:
                changed.add(need)
        for need in beliefs.nearer - changed:
            if not (world.knows(need) and prospects.foresees(need, beliefs.foresight)):
                changed.add(need)
        for need in changed:
            prospects.forget(need)
        needs = sorted(changed | self._due)
        for emptied in changed, beliefs.nearer, self._due:
            emptied.clear()
        for need in needs:
            self._alarms.cancel(need)
            if not world.knows(need):
                self._drop(need)
                continue
            standing, kept = self._standing(need), prospects.of(need, self._time)
            if kept and (kept.holds or need not in self._gate_updates.open):
                self._take_stances(need, kept, standing, None)
            elif self._lag_s > turns.OVERLOADED_S and self._is_spared(need):
                prospects.forget(need)
            elif self._has_in_mind(need) or not self._is_far(need, standing):
                self._recheck(need, standing)

    def _recheck(self, need: Need, standing: Standing) -> None:
        self._prospects.forget(need)
        found = evidence = None
        if standing.unfinished is None:
            if self._can_wait(need) and not self._head_starts.admit(len(self._stances), self._time):
                return
            backlog.hurry_if_failing(need, self.beliefs.observations)
            evidence = premises.Premises(need, self.beliefs.observations, self._time)
            found = self._prospect(evidence, standing)
        for seat in self._held(need):
            if not (found and seat in found.seats):
                self._withdraw(seat)
        if found:
            self._take_stances(need, found, standing, evidence)

    def _has_in_mind(self, need: Need) -> bool:
        has_stance = (need, "") in self._stances or need in self._seconds
        return has_stance or need in self._gate_updates.asked or need in self._prospects

    def _is_far(self, need: Need, standing: Standing) -> bool:
        """Whether it is plainly not worth a call: there is nothing to undo, the target is busy, or too few
        of its instances turn."""
        if standing.unfinished is not None:
            return True
        is_undo = self._world.policy.actions[need.kind].undoes is not None
        return not standing.in_force if is_undo else self.beliefs.foresight.is_far(need)

    def _is_spared(self, need: Need) -> bool:
        """Returns whether its lag holds back its replicas on a need, whose evidence it then need not read."""
        patience_s = turns.patience_for_lag_s(need, self.zone, False, self._lag_s)
        asked = self._gate_updates.question(need)
        if not patience_s or self._held(need) or asked.mood == "split":
            return False
        if not asked.open:
            return True
        wait_s = patience_s - self._gate_updates.asked_for_s(need, self._time)
        return asked.mood == "waiting" and not self._alarms.is_time(need, wait_s)

    def _can_wait(self, need: Need) -> bool:
        """Whether it is a rollback on which there is nothing to withdraw, and the gate has not asked yet."""
        is_asked = need in self._gate_updates.asked and not self._gate_updates.question(need).parked
        if is_asked or need in self._seconds or (need, "") in self._stances:
            return False
        return backlog.follows_a_deploy(need, self.beliefs.observations)

    def _seats(self, need: Need, deciders: list[str]) -> list[Seat]:
        beliefs = self.beliefs
        if beliefs.unseen.bears_on(need, beliefs.world):
            return []
        owner, *seconds = deciders
        seats = [Seat(need)] if owner in beliefs.groups else []
        if seconds and seconds[0] in beliefs.groups:
            seats.append(Seat(need, seconds[0]))
        elif owner in beliefs.seconds and seconds_beside_owner(beliefs.world.policy.actions[need.kind]):
            seats.append(Seat(need, beliefs.seconds[owner]))
        return seats

    def _held(self, need: Need) -> list[Seat]:
        """Lists the seats on which it has a stance, whatever it is entitled to now."""
        held = [stance.seat] if (stance := self._stances.get((need, ""))) else []  # type: ignore[call-overload]
        return [*held, Seat(need, self._seconds[need])] if need in self._seconds else held

    def _drop(self, need: Need) -> None:
        """Its target or its kind has gone."""
        for seat in self._held(need):
            self._withdraw(seat)
        self._gate_updates.take_question(api.CaseQuestion(need), self._time)
        self._prospects.forget(need)

    def _standing(self, need: Need) -> Standing:
        return self._gate_updates.standing(self._world.key_of(need), need.kind)

    def _take_stances(
        self, need: Need, found: NeedProspect, standing: Standing, evidence: premises.Premises | None
    ) -> None:
        """Starts, reviews or withdraws each seat's stance. `evidence` is given if it was read just now."""
        found.awaits_turn, time = False, self._time
        asked = self._gate_updates.question(need)
        held_s, asked_s = standing.free_at - time, self._gate_updates.asked_for_s(need, time)
        outlook = turns.Outlook(found.due_s, held_s, found.holds, asked, asked_s, self._lag_s)
        wants_prefix = found.holds and not asked.parked and (bool(evidence) or asked.mood == "settled")
        for seat in found.seats:
            if (stance := self._stances.get(seat)) and stance.is_outdated(found, standing):
                self._withdraw(seat)
            elif stance and (stance.is_held or not outlook.asked.parked):
                # The report that shows the premises to hold may decide, so the vote must be current by then.
                is_urgent, stance.holds = outlook.holds and not stance.holds, outlook.holds
                if not stance.is_unsuspecting:
                    self._review(stance, is_urgent)
            stance = self._stances.get(seat) or Stance(seat, found.plan, standing.settled_at, found.owner)
            stance.holds = outlook.holds
            self.urgent |= wants_prefix and stance.is_told
            if stance.asking is None and self._alarms.is_time(need, self._asks_in(stance, outlook)):
                self._ask(stance, outlook, evidence)
            found.awaits_turn |= seat not in self._stances and asked.mood != "settled"

    def _prospect(self, found: premises.Premises, standing: Standing) -> NeedProspect | None:
        """Reads the evidence. None if the need is not worth a call."""
        need, observations, time, action = found.need, found.observations, found.time, found.action
        is_open = need in self._gate_updates.open
        if has_items := need.kind in self._world.sources:
            if need.kind not in standing.turns:
                return None
            found = Items(found).for_a_vote(standing.turns[need.kind].item)
        plan = self._plans.of(need, action, standing, found.notices, time)
        if is_open and not self.beliefs.part.is_whole:
            plan = vouched(plan, self._gate_updates.question(need).rollback, found.notices)
        if plan is None or plan.look_alike:
            return None
        if not (seats := self._seats(need, deciders := self._world.deciders(need))):
            return None
        if premises.explaining_fact(need, observations, is_open)[0] is not None:
            return None
        if symptoms := found.symptoms():
            if not plan.is_shown_by(symptoms):
                self._alarms.look_again(need, LOOK_AGAIN_S)
                return None
            due_s, began = 0.0, symptoms.began
        elif found.awaits_proof():
            self._alarms.look_again(need, LOOK_AGAIN_S)
            return None
        elif not (has_items or self._alarms.is_quiet) and (
            expected := self.beliefs.foresight.forecast(found)
        ):
            due_s, began = expected
        else:
            return None
        if gates := self._gate_updates.question(need).rollback:
            began = max(began, gates.votes_from)
        holds = symptoms is not None
        shortfall = None if holds else self.beliefs.foresight.shortfall(found)
        prospect = NeedProspect(
            seats, deciders[0], plan, max(began, plan.deploy), due_s, holds, shortfall, time
        )
        if action.undoes is None and not has_items:  # The fold does not announce all that bears on those.
            self._prospects.keep(need, prospect)
        return prospect

    def _asks_in(self, stance: Stance, outlook: turns.Outlook) -> float | None:
        need, second = stance.seat
        if stance.proposal is None:
            owners = self._stances.get(Seat(need)) if second else None
            is_beside_a_yes = bool(owners and owners.is_told and owners.proposal and owners.proposal.act)
            schedule = turns.SCHEDULES[self.options.calls]
            return turns.starts_in(schedule, need, self.zone, bool(second), outlook, is_beside_a_yes)
        asked = outlook.asked
        if asked.mood == "dismissed" or asked.parked:
            return None
        if stance.proposal.round < asked.round and asked.mood != "settled":
            return 0.0
        return max(
            stance.proposal.began + RENEW_AFTER_S - self._time, outlook.held_s - turns.HOLD_DOWN_LEAD_S
        )

    def _withdraw(self, seat: Seat) -> None:
        if (old := self._stances.pop(seat, None)) is None:
            return
        if seat.second:
            del self._seconds[seat.need]
        if old.is_told:
            self._outbox.withdraw(seat)
            self.urgent |= seat.need in self._gate_updates.open
        if old.asking:
            self.calls[seat] = None

    # Other causes

    def _is_surveyed(self, need: Need) -> bool:
        return self.options.neighbours and bool(self._world.policy.actions[need.kind].reverts_deploy_within_s)

    def _survey(self, stance: Stance, is_urgent: bool = False, is_for_a_call: bool = False) -> Survey | None:
        """Its survey, made again if that is due. None while it waits for its turn, or for summaries."""
        need = stance.seat.need
        if not self._is_surveyed(need):
            return NOTHING_SUSPECTED
        is_due = stance.survey is None or is_urgent or self._time >= stance.survey_at
        if is_due and not self._survey_again(stance, is_urgent, is_for_a_call):
            stance.survey_at = 0.0
            return None
        assert stance.survey
        self._alarms.look_again(need, stance.survey_at - self._time)
        if stance.survey.awaits_s and self._alarms.is_quiet:
            self._alarms.is_time(need, max(stance.survey.awaits_s, stance.survey_at - self._time))
        return stance.survey

    def _survey_again(self, stance: Stance, is_urgent: bool, is_for_a_call: bool) -> bool:
        """Gives a stance a new survey. Returns False if that must wait for its turn, or for summaries."""
        need = stance.seat.need
        # A vote that the gate has may decide at once, so its survey cannot be put off.
        is_told = is_urgent and stance.is_told
        if not (is_told or self._is_admitted(stance)):
            return False
        last = None if is_for_a_call else stance.survey
        survey = self.beliefs.surroundings.survey(need, last, stance.needs_news)
        if not is_told and (survey is None or survey is last):
            self._pace.refund()
        if survey is None:
            self.awaiting.add(need)
            return False
        is_pressing = stance.holds and (survey.awaits_s > 0 or need in self._gate_updates.open)
        stance.survey, stance.survey_at = survey, self._pace.next_at(survey, is_pressing, self._time)
        return True

    def _is_admitted(self, stance: Stance) -> bool:
        need, second = stance.seat
        are_agreed = (is_open := need in self._gate_updates.open) and self._gate_updates.question(
            need
        ).mood == "waiting"
        is_reserve = are_agreed and turns.is_reserve(need, self.zone, bool(second))
        return self._pace.admits(need, is_open, stance.is_held, is_reserve)

    def _review(self, stance: Stance, is_urgent: bool) -> None:
        """Withdraws what new evidence bears on, and lets a vote go once guilt is knowable."""
        if (survey := self._survey(stance, is_urgent)) is None:
            if stance.seat.need in self.awaiting and (is_urgent or self._is_unanswered):
                self._hold_back(stance)
            return
        if survey.bearing != stance.bearing and (stance.asking or stance.proposal):
            # While witnesses are awaited a suspicion may pass, so a vote that nobody has heard of waits too.
            if stance.is_told or not survey.awaits_s or survey.bearing is None:
                self.urgent |= stance.is_told
                self._withdraw(stance.seat)
                self._due.add(stance.seat.need)
        elif (survey.awaits_s and stance.is_told) or stance.abstains:
            self._hold_back(stance)
        elif stance.is_held and stance.proposal and not (survey.awaits_s and self._may_wait(stance)):
            stance.is_held, stance.is_told, self._outbox.proposals[stance.seat] = False, True, stance.proposal
            self.urgent |= stance.seat.need in self._gate_updates.open

    def _hold_back(self, stance: Stance) -> None:
        """A yes does not stand while a witness is awaited. It is told again, with no new call."""
        if stance.is_told and stance.proposal and stance.proposal.act:
            self._outbox.withdraw(stance.seat)
            stance.is_held, stance.is_told, self.urgent = True, False, True

    def _may_wait(self, stance: Stance) -> bool:
        """A yes waits for every witness. A no that names a cause is cast before the slot is escalated."""
        need, proposal = stance.seat.need, stance.proposal
        if proposal is None or proposal.cause is None or need not in self._gate_updates.open:
            return True
        return not self._alarms.is_time(
            need, BLAME_WITHIN_S - self._gate_updates.asked_for_s(need, self._time)
        )

    def fetched(self, is_unanswered: bool = False, asked_for: set[Need] | None = None) -> None:
        """Takes up the surveys that waited for other workers' summaries. For some, perhaps, none answered.

        `asked_for` are the needs that were `awaiting` when the fetch began. Later ones wait for the next.
        """
        self._is_unanswered = is_unanswered
        woken = set(self.awaiting) if asked_for is None or is_unanswered else self.awaiting & asked_for
        self._due |= woken
        self.awaiting -= woken
        self.recheck()

    def _is_asking(self, seat: Seat) -> bool:
        return seat in self._stances and self._stances[seat].asking is not None

    def _look_for_recoveries(self) -> None:
        for recovery in self._recovery_watcher.look(self._time, self.beliefs.surroundings.is_over):
            self._outbox.recoveries[recovery.culprit], self.urgent = recovery, True
            self._findings.forget(recovery.culprit)

    # Calls

    def _keep(self, stance: Stance) -> None:
        self._stances[stance.seat] = stance
        if stance.seat.second:
            self._seconds[stance.seat.need] = stance.seat.second

    def _ask(self, stance: Stance, outlook: turns.Outlook, evidence: premises.Premises | None) -> None:
        need, second = seat = stance.seat
        if second and self._is_surveyed(need):
            # It reasons only where its owner's replica suspects nothing. It is surveyed when its call ends.
            owners = self._stances.get(Seat(need))
            if owners is None or (survey := owners.survey) is None or survey.bearing is not None:
                return
            stance.survey, stance.survey_at = survey, owners.survey_at
        elif (survey := self._survey(stance, is_for_a_call=True)) is None:
            self._keep(stance)
            return
        self._keep(stance)
        stance.bearing = survey.bearing
        if culprit := implicated(survey.suspects):
            if finding := self._findings.shared(culprit, self._time):
                self._propose(stance, reuse(self.beliefs, stance, survey, finding))
                return
            if self._findings.must_wait(culprit, seat, self._is_asking):
                self._alarms.is_time(need, LOOK_AGAIN_S)
                return
        standing = self._standing(need) if self.is_detailed else None
        known = self.beliefs.about(need, evidence.censuses if evidence else None) + survey.beliefs
        stance.asking = self.calls[seat] = self._questions.pose(
            self.beliefs, known, stance, survey, self.prefix, self._time, standing, outlook
        )

    def sampled_at(self, question: Question) -> list[int]:
        """The positions of the samples in a detailed question, newest first."""
        return self._stances[question.seat].sampled_at if question.seat in self._stances else []

    def conclude(self, question: Question, conclusion: Conclusion | None) -> None:
        """A call has ended. It counts only if it has a conclusion, and every recheck has left it standing."""
        stance, need = self._stances.get(question.seat), question.need
        if stance is None or stance.asking is not question:
            return
        stance.asking = None
        self._due.add(need)
        if conclusion is None:
            return
        proposal = proposal_of(self.beliefs, stance, question, conclusion)
        if culprit := implicated(question.suspects):
            self._findings.answered(culprit, proposal)
        self._propose(stance, proposal)

    def _propose(self, stance: Stance, answer: Proposal) -> None:
        need, second = stance.seat
        stance.is_held, stance.proposal = (
            True,
            replace(
                answer,
                need=need,
                second=second,
                after=stance.after,
                dated_from=max(stance.plan.dated_from, 0.0),
                round=self._gate_updates.question(need).round,
            ),
        )
        self._review(stance, is_urgent=answer.act and stance.holds)  # It may be the vote that decides.

    def report(self, worker: str, session: str, seq: int) -> Report:
        """The driver sends each report until it commits, and only then asks for the next."""
        if self._owes_a_recheck:
            self.recheck()
        loads = self._load.take(self.beliefs.part, self.groups, self._time, self.prefix)
        report = self._outbox.report(worker, session, seq, self.prefix, loads)
        self.urgent = bool(self._outbox.proposals)
        return replace(report, is_loading=True) if self.beliefs.unseen else report
