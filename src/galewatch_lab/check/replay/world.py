"""Evidence and actions together: what is admissible, what is in force, and what a person has vetoed."""

import math
from collections.abc import Callable, Iterator

from galewatch_lab.check.api import Action, Retract
from galewatch_lab.check.evidence.conditions import State, Veil
from galewatch_lab.check.evidence.evidence import Evidence
from galewatch_lab.check.evidence.versions import Release
from galewatch_lab.check.fleet import Epoch, InstanceName, Subject
from galewatch_lab.check.policy import Kind, Narrowed, Params, Policy, Remedy
from galewatch_lab.check.reading.controls import Controls
from galewatch_lab.check.reading.controls import Release as Lift
from galewatch_lab.check.reading.sites import UNREAD_S, Sites
from galewatch_lab.check.replay.brakes import Brakes
from galewatch_lab.check.replay.rules import (
    Conflict,
    Ledger,
    OtherCause,
    Recovery,
    Taken,
    UnreadSource,
    Unserved,
)
from galewatch_lab.check.replay.waits import Waits

SOURCE_SLACK_S = 1.0


class World:
    def __init__(
        self,
        evidence: Evidence,
        sites: Sites,
        waits: Waits,
        position: Callable[[], int],
        noticed_by: Callable[[float, float], int],
    ) -> None:
        self.evidence, self._sites, self._position = evidence, sites, position
        self.ledger = Ledger(self.evidence.epoch, lambda host: self.evidence.is_silent(host, position()))
        self.brakes = Brakes(self.evidence, noticed_by)
        self.waits = waits
        self.retried: dict[tuple[Subject, Remedy], Veil] = {}
        """What a person has surely or possibly had the agent take once more. `Trials` keeps it."""

    @property
    def epoch(self) -> Epoch:
        return self.evidence.epoch

    @property
    def policy(self) -> Policy:
        return self.evidence.epoch.policy

    # What happens

    def commit(self, taken: Taken, scoped_author: str | None) -> None:
        """A person's action lifts the vetoes against it, or with a scoped token only their own."""
        kind, subject = taken.action.kind, taken.subject
        standing = self.ledger.of[subject]
        self.ledger.end_moves(subject, taken.time)
        standing.unfinished.append(taken)
        standing.counted.append(taken)
        self.waits.committed(taken)
        self.ledger.commits[kind].append(taken)
        self.ledger.recount(kind)
        self.ledger.holding[taken.remedy].setdefault(subject.id, taken)
        if taken.by_operator:
            taken.is_requested = True
            for remedy in taken.remedy, *self._other_undos(taken.remedy, subject):
                if scoped_author is None:
                    self.release(remedy, subject)
                else:
                    self._release_only(scoped_author, remedy, subject)
            self.adopt(taken.remedy, subject)
        else:
            self.evidence.note_acted_on(self.policy.kind_of(taken.remedy), subject)

    def adopt(self, remedy: Remedy, subject: Subject) -> None:
        """An operator asked for this. If it was already in force or under way, that makes it theirs."""
        if (undone := remedy.of_kind(self.policy.actions[remedy.kind].undoes)).kind:
            if undone not in (standing := self.ledger.of[subject]).vetoed:
                standing.unapproved.discard(undone)
            self._set_veto(undone, subject, self.ledger.holding[undone].get(subject.id))
        elif taken := self.ledger.holding[remedy].get(subject.id):
            taken.by_operator = True

    def finish(self, taken: Taken, outcome: str, time: float) -> None:
        """`failed` is for an action that started. One that did not is `refused` or `cancelled`."""
        kind, subject, ledger = taken.action.kind, taken.subject, self.ledger
        standing, declared = ledger.of[subject], self.policy.actions[kind]
        holders, undone_on = (
            ledger.holding[taken.remedy],
            ledger.holding[taken.remedy.of_kind(declared.undoes)],
        )
        standing.unfinished.remove(taken)
        taken.ended = time
        ledger.ends[kind] += [time] * (outcome != "cancelled")
        self.waits.ended(taken)
        ledger.recount(kind)
        if outcome in ("failed", "overruled"):
            taken.effect = "some"
        elif outcome == "refused" and (taken.refused or not taken.orphaned):
            taken.effect = "none"
        if taken.orphaned:
            if outcome not in ("done", "failed"):
                ledger.departed.pop(taken, None)
            if outcome == "cancelled":
                ledger.commits[kind].remove(taken)
            return
        if outcome != "cancelled":
            standing.finished[taken.remedy] = time
        else:
            ledger.commits[kind].remove(taken)
            standing.counted.remove(taken)
        if holders.get(subject.id) is taken and (declared.undoes or outcome not in ("done", "failed")):
            del holders[subject.id]
        if holder := outcome in ("done", "failed") and holders.get(subject.id):
            holder.by_operator = taken.by_operator if holder.half_undone else holder.by_operator
            holder.failed, holder.half_undone = outcome == "failed", ""
        if outcome == "overruled" and self.policy.undo_of(kind):  # The person undid any earlier one too.
            holders.pop(subject.id, None)
        if outcome == "failed" and (undone := undone_on.get(subject.id)):
            undone.half_undone = taken.action.id
        if outcome == "done" and declared.undoes:
            undone_on.pop(subject.id, None)
        if outcome == "done" or (outcome == "failed" and declared.undoes):
            for other in self._with_same_effect(taken.remedy.of_kind(declared.undoes or kind), subject):
                other.bypassed = bool(declared.undoes)
        if outcome == "done" and declared.reverts_deploy_within_s and self.epoch.fleet.knows(subject):
            versions = self.evidence.versions(subject.id)
            restored = Release(time, taken.position, str(taken.action.params.get("to")), "rollback")
            if self._is_about_latest(taken):
                versions.add(restored)
            elif versions.newest.by == "inventory":  # Until a notice dates that one, it comes last.
                versions.add(restored._replace(date=taken.time))
            else:
                versions.supersede(str(taken.action.params.get("from")), taken.position)

    def _with_same_effect(self, remedy: Remedy, subject: Subject) -> list[Taken]:
        names = self.policy.rivals_of(remedy.kind) + [remedy.kind] * self.policy.has_one_effect(remedy.kind)
        holders = (each for name in names for each in self.ledger.holders_of(name, subject.id))
        return [each for each in holders if each.remedy != remedy]

    def _is_about_latest(self, rollback: Taken) -> bool:
        """Whether no deploy has come since it was committed."""
        known = self.epoch.fleet.knows(rollback.subject)
        return known and self.evidence.versions(rollback.subject.id).newest.position < rollback.position

    def resolve(self, action: str, state: str) -> Subject | None:
        """A person says what became of an action that failed half-way. Returns its target, if it is one.

        That is also how they free the place of a host that has left.
        """
        for left in self.ledger.left_in_force.values():
            left[:] = [taken for taken in left if taken.action.id != action]
        for taken in self.ledger.departed:
            if taken.action.id == action and taken not in self.ledger.of[taken.subject].unfinished:
                del self.ledger.departed[taken]
                return taken.subject
        for holders in self.ledger.holding.values():
            for taken in holders.values():
                self._settle_effect(taken, action, state)
                if taken.half_undone == action:
                    taken.half_undone = ""
                    if state == "done":
                        del holders[taken.subject.id]
                    return taken.subject
                if taken.action.id == action and (taken.failed or taken.half_undone):
                    taken.failed, taken.half_undone = False, ""
                    if state == "failed":
                        del holders[taken.subject.id]
                    return taken.subject
        return None

    def _settle_effect(self, holder: Taken, action: str, state: str) -> None:
        """Only the latest try can be resolved, or a failed undo."""
        failures = [each for each in self.ledger.of[holder.subject].counted if each.effect == "some"]
        tries = [each.action.id for each in failures if holder.failed and each.remedy == holder.remedy]
        for each in failures:
            if each.action.id == action and action in (holder.half_undone, *tries[-1:]):
                each.effect = "all" if state == "done" else "none"

    def veto(self, taken: Taken, is_wished: bool) -> None:
        """A rollback's veto is about its deploy, so there is none if another deploy has come since."""
        if not self.policy.actions[taken.action.kind].reverts_deploy_within_s or self._is_about_latest(taken):
            standing, remedy = self.ledger.of[taken.subject], taken.remedy
            if remedy not in standing.vetoed:
                (standing.unapproved.discard if is_wished else standing.unapproved.add)(remedy)
            self._set_veto(remedy, taken.subject, taken)

    def cancel(self, taken: Taken, time: float) -> None:
        """A person cancelled it. If a silence had just ended its premises, the gate may have done so first,
        and then refused the order."""
        standing, kind = self.ledger.of[taken.subject], self.policy.kind_of(taken.remedy)
        may_be_refused = (
            taken.remedy not in standing.vetoed
            and self.evidence.fell_silent_at.get(taken.subject) == time
            and self.evidence.lacking(kind, taken.subject, surely=False)
        )
        self.veto(taken, is_wished=True)
        if may_be_refused and taken.remedy in standing.vetoed:
            standing.maybe_lifted.add(taken.remedy)

    def _set_veto(self, remedy: Remedy, subject: Subject, vetoed: Taken | None) -> None:
        """Casts a veto against an action. The product casts none if the symptom has already gone by a
        recovery, which a doubt can leave open."""
        standing, kind = self.ledger.of[subject], self.policy.kind_of(remedy)
        since = self._latest_commit(vetoed) if vetoed else self._position()
        if remedy in standing.vetoed - standing.maybe_lifted:
            since = min(since, standing.departures_from[remedy])
        standing.departures_from[remedy] = since
        is_open = (
            not kind.reverts_deploy_within_s
            and self.epoch.fleet.knows(subject)
            and self.evidence.lacking(kind, subject, surely=False)
            and self.evidence.is_gone(kind, subject, surely=False)
            and not self._needs_a_person(remedy, subject, surely=True)
        )
        if remedy not in standing.vetoed:
            standing.vetoed_by[remedy] = set()
            standing.restored_in_doubt.discard(remedy)
            standing.cast_in_doubt.add(remedy)
        if not is_open:
            standing.cast_in_doubt.discard(remedy)
        standing.vetoed.add(remedy)
        (standing.maybe_lifted.add if is_open else standing.maybe_lifted.discard)(remedy)
        standing.vetoed_at[remedy] = self._position()
        standing.recovered.pop(remedy, None)

    def _latest_commit(self, taken: Taken) -> int:
        """Gives the position of an action, or of a later one that repeated it."""
        repeats = (each for each in self.ledger.of[taken.subject].counted if each.remedy == taken.remedy)
        return max([taken.position, *(each.position for each in repeats if each.effect != "none")])

    def _needs_a_person(self, remedy: Remedy, subject: Subject, surely: bool) -> bool:
        """Whether no recovery can end a veto, since its target or a failing instance has left."""
        standing = self.ledger.of[subject]
        if remedy in standing.unapproved:
            return False
        if remedy in standing.restored_in_doubt and not surely:
            return True
        since = standing.departures_from[remedy]
        if not surely and self._may_have_left_unwell(remedy, subject):
            return True
        return standing.left_at >= since or self.evidence.lost_a_failing_instance(
            self.policy.kind_of(remedy), subject, since, surely
        )

    def _may_have_left_unwell(self, remedy: Remedy, subject: Subject) -> bool:
        """Whether an instance has left since the vetoed action, after samples that are now retracted."""
        standing, last_left = self.ledger.of[subject], self.evidence.absences.last_left
        signals = {each.signal for each in self.policy.conditions_of(*self.policy.kind_of(remedy).when)}
        left_at = max((last_left.get((subject, signal), -1) for signal in signals), default=-1)
        return left_at >= standing.departures_from[remedy] and any(
            order.signal in signals and order.retraction.first <= left_at for order in standing.retractions
        )

    def sign(self, remedy: Remedy, subject: Subject, author: str) -> None:
        """Says who has just cast its veto, if it has one."""
        if remedy in (standing := self.ledger.of[subject]).vetoed:
            standing.vetoed_by[remedy].add(author)

    def release_word_of(self, lift: Lift, kind: str, subject: Subject) -> None:
        """Someone who has a hold or a veto of their own lifts no other person's."""
        standing, author = self.ledger.of[subject], lift.author
        casters = {each: standing.vetoed_by[each] for each in standing.vetoed if each.kind == kind}
        if lift.is_scoped:
            self._release_only(author, Remedy(kind), subject)
        elif author == "agent" or any(author in people for people in casters.values()):
            for remedy, people in casters.items():
                people.discard(author)
                if not people:
                    self.release(remedy, subject)
        elif not lift.spares_others:
            self.release(Remedy(kind), subject)

    def _release_only(self, author: str, remedy: Remedy, subject: Subject) -> None:
        """Ends one person's vetoes, and leaves those that others or the agent have cast."""
        standing = self.ledger.of[subject]
        for vetoed in [*standing.vetoed, *standing.recovered]:
            people = standing.vetoed_by[vetoed]
            if vetoed.kind == remedy.kind and remedy.overlaps(vetoed) and author in people:
                people.remove(author)
                if not people:
                    self.release(vetoed, subject)

    def release(self, remedy: Remedy, subject: Subject) -> None:
        """A person ends their veto, for good. With no item, that is on all of the kind's."""
        standing = self.ledger.of[subject]
        for each in [*standing.vetoed, *standing.recovered]:
            if each.kind == remedy.kind and remedy.overlaps(each):
                standing.vetoed.discard(each)
                standing.recovered.pop(each, None)

    def retract(self, order: Retract) -> set[Subject]:
        """Returns the subjects that it bears on. A veto comes back if the recovery that ended it is taken
        away. That is left open if a healthy run remains, since the product keeps only a few samples."""
        subjects = self.evidence.retract(order, self._position())
        for subject in subjects:
            standing = self.ledger.of[subject]
            standing.retractions.append(order)
            for remedy, recovery in list(standing.recovered.items()):
                if order.signal in recovery.signals and any(map(recovery.is_hit_by, standing.retractions)):
                    del standing.recovered[remedy]
                    kind, since = self.policy.kind_of(remedy), recovery.vetoed_at
                    is_open = len(kind.when) > 1 or self.evidence.was_well_since(kind, subject, since)
                    if remedy in standing.vetoed and self.evidence.has_fired_since(kind, subject, since):
                        is_open = False  # That recovery was in doubt, and there can have been no other.
                    if since == recovery.position and self._is_well_since_taken(remedy, subject):
                        is_open, standing.recovered[remedy] = True, recovery  # It came before the veto.
                    is_open |= remedy in standing.cast_in_doubt and recovery.position > since
                    left_at = self.evidence.absences.last_left.get((subject, order.signal), -1)
                    if left_at >= standing.departures_from[remedy]:
                        standing.restored_in_doubt.add(remedy)
                    standing.vetoed.add(remedy)
                    (standing.maybe_lifted.add if is_open else standing.maybe_lifted.discard)(remedy)
                elif remedy not in standing.vetoed and self._may_have_left_unwell(remedy, subject):
                    standing.vetoed.add(remedy)
                    standing.maybe_lifted.add(remedy)
        return subjects

    def _is_well_since_taken(self, remedy: Remedy, subject: Subject) -> bool:
        """Whether its symptom is gone, with a whole healthy run since that action was last committed."""
        kind, counted = self.policy.kind_of(remedy), self.ledger.of[subject].counted
        taken_at = max((each.position for each in counted if each.remedy == remedy), default=self._position())
        is_gone = self.evidence.is_gone_but_for_doubts(kind, subject)
        return is_gone and self.evidence.was_well_since(kind, subject, taken_at)

    def deployed(self, service: Subject) -> None:
        self.ledger.of[service].vetoed -= {
            Remedy(name) for name, kind in self.policy.actions.items() if kind.reverts_deploy_within_s
        }

    def _see_symptom_go(self, remedy: Remedy, subject: Subject, is_observed: bool) -> None:
        """Ends a veto if samples show a recovery. An unwell series' earlier departure shows none."""
        standing, kind = self.ledger.of[subject], self.policy.kind_of(remedy)
        has_lost_one = self.evidence.departures(kind, subject)
        since = self.evidence.absences.left_time[subject] if has_lost_one else -math.inf
        if (
            is_observed
            and not self._needs_a_person(remedy, subject, surely=False)
            and self.evidence.has_recovered(kind, subject, since)
        ):
            standing.vetoed.remove(remedy)
            standing.recovered[remedy] = self._recovery(remedy, subject)
        else:
            standing.maybe_lifted.add(remedy)

    def _recovery(self, remedy: Remedy, subject: Subject) -> Recovery:
        signals = {each.signal for each in self.policy.conditions_of(*self.policy.kind_of(remedy).when)}
        return Recovery(signals, self.ledger.of[subject].vetoed_at.get(remedy, 0), self._position())

    def _see_doubted_recovery(self, remedy: Remedy, subject: Subject) -> None:
        """Under a veto. The samples that a retraction left show a recovery, but the product may have kept
        too few of them to know. Retracting these too makes the veto stand."""
        standing, kind = self.ledger.of[subject], self.policy.kind_of(remedy)
        recovery = self._recovery(remedy, subject)
        if (
            remedy not in standing.maybe_lifted
            and any(order.signal in recovery.signals for order in standing.retractions)
            and self.evidence.is_gone_but_for_doubts(kind, subject)
            and self.evidence.was_well_since(kind, subject, recovery.vetoed_at)
        ):
            standing.maybe_lifted.add(remedy)
            standing.recovered[remedy] = recovery

    def expire(self, subject: Subject, time: float) -> bool:
        """Ends what lasts only as long as a symptom. Returns whether that freed any budget."""
        standing, freed = self.ledger.of[subject], False
        for remedy in self.remedies(subject):
            kind, holders = self.policy.kind_of(remedy), self.ledger.holding[remedy]
            running = any(taken.remedy == remedy for taken in standing.unfinished)
            holds = subject.id in holders and not running and not self.policy.undo_of(remedy.kind)
            holds = holds and not self._outlasts_its_symptom(holders[subject.id])
            vetoed = remedy in standing.vetoed and not kind.reverts_deploy_within_s
            vetoed = vetoed and not self._needs_a_person(remedy, subject, surely=True)
            if holds and self.evidence.is_gone(kind, subject, surely=False):
                self.ledger.maybe_over.add(holders[subject.id])
            if (holds or vetoed) and self.evidence.is_gone(kind, subject, surely=True):
                is_observed = self.evidence.is_observed(kind, subject, self._position())
                if vetoed:
                    self._see_symptom_go(remedy, subject, is_observed)
                if holds and is_observed and not self._may_be_down(holders[subject.id]):
                    holders[subject.id].spent_at = time
                    self.ledger.maybe_over.discard(holders.pop(subject.id))
                    freed = True
            elif vetoed:
                self._see_doubted_recovery(remedy, subject)
        return freed

    def _may_be_down(self, taken: Taken) -> bool:
        """Whether a drained host's symptom went with its failing instances, and the rest show nothing."""
        policy, kind, host = self.policy, self.policy.kind_of(taken.remedy), taken.subject
        if not (policy.takes_out(taken.action.kind) and self.evidence.departures(kind, host)):
            return False
        drains = (name for name in policy.kinds_on("host") if policy.takes_out(name) and policy.undo_of(name))
        is_drained = any(self.ledger.holders_of(name, host.id) for name in drains)
        left_time = self.evidence.absences.left_time[host]
        return is_drained and not self.evidence.has_recovered(kind, host, left_time)

    def _outlasts_its_symptom(self, taken: Taken) -> bool:
        """Of an action with no undo: a failed one does, and so does a person's that an undo could lift."""
        could_be_lifted = any(map(self.policy.undo_of, self.policy.rivals_of(taken.action.kind)))
        return taken.failed or (taken.by_operator and could_be_lifted and not taken.bypassed)

    # Questions

    def remedies(self, subject: Subject) -> list[Remedy]:
        """Each kind on it, once for each item that its series or its actions have named."""
        policy, found = self.policy, []
        for name in policy.kinds_on(subject.type) if self.epoch.fleet.knows(subject) else ():
            if not policy.item_names(name):
                found.append(Remedy(name))
                continue
            source, standing = policy.actions[name].undoes or name, self.ledger.of[subject]
            known = [*(taken.remedy for taken in standing.counted), *standing.vetoed]
            items = self.evidence.items(policy.actions[source], subject)
            items.update(each.item for each in known if each.kind == source)
            found += [Remedy(name, item) for item in sorted(items)]
        return found

    def awaits_recovery(self, subject: Subject) -> bool:
        """Whether a symptom seems to have gone, and healthy samples have yet to show that."""
        ledger, standing = self.ledger, self.ledger.of[subject]
        holders = (ledger.holding[taken.remedy].get(subject.id) for taken in standing.counted)
        return bool(standing.vetoed & standing.maybe_lifted) or not ledger.maybe_over.isdisjoint(holders)

    def misplaced(self, remedy: Remedy, subject: Subject) -> str | None:
        """Says why an action on an instance names none that the inventory has on that host, if so."""
        kind = self.policy.kind_of(remedy)
        if kind.undoes or not (isinstance(kind, Narrowed) and kind.own_instance):
            return None
        is_listed = InstanceName(subject.id, *kind.own_instance) in self.epoch.fleet.names_under(
            subject, "instance"
        )
        return None if is_listed else "the inventory has no such instance on that host"

    def pointless(self, remedy: Remedy, subject: Subject, by_operator: bool = False) -> str | None:
        """Why there is no such action to take, if so. A person may repeat a failed or bypassed one."""
        undone = self.policy.actions[remedy.kind].undoes
        if undone and subject.id not in self.ledger.holding[remedy.of_kind(undone)]:
            return "there is nothing to undo"
        holder = self.ledger.holding[remedy].get(subject.id)
        if (
            holder
            and self.policy.undo_of(remedy.kind)
            and not (holder.half_undone and (by_operator or not holder.by_operator))
            and not ((holder.failed or holder.bypassed) and by_operator)
        ):
            return "it is already in force"
        return None

    def is_retried(self, remedy: Remedy, subject: Subject, surely: bool) -> bool:
        return self.retried.get((subject, remedy), Veil.NONE) >= (Veil.SURE if surely else Veil.POSSIBLE)

    def objection(
        self, remedy: Remedy, subject: Subject, time: float, surely: bool, heed_vetoes: bool = True
    ) -> str | None:
        """Why the agent may not take this kind of action, apart from `too_soon` and the rules."""
        kind, standing = self.policy.kind_of(remedy), self.ledger.of[subject]
        if (why := self.pointless(remedy, subject)) and not self.is_retried(remedy, subject, surely):
            return why
        if not self.epoch.selects(kind.select, subject):
            return "its kind does not select it"
        if why := self.evidence.lacking(kind, subject, surely):
            return why
        is_vetoed = any(
            each in standing.vetoed and (surely or each not in standing.maybe_lifted)
            for each in (remedy, *self._other_undos(remedy, subject), *self._vetoed_alike(remedy, subject))
        )
        if (heed_vetoes and is_vetoed) or (
            kind.undoes and self.ledger.holding[remedy.of_kind(kind.undoes)][subject.id].by_operator
        ):
            return "it would go against an operator"
        if not (all if surely else any)(params is not None for params in self.params(kind, subject, time)):
            return "there is no recent deploy to roll back"
        return None

    def _vetoed_alike(self, remedy: Remedy, subject: Subject) -> list[Remedy]:
        """Those of other kinds with the same effect that somebody has gone against."""
        standing = self.ledger.of[subject]
        return [
            each
            for each in standing.vetoed - standing.unapproved
            if each.kind in self.policy.doing_the_same_as(remedy.kind) and each.overlaps(remedy)
        ]

    def _other_undos(self, remedy: Remedy, subject: Subject) -> list[Remedy]:
        """If it is an undo: those of the other actions in force that it would lift."""
        undone = self.policy.actions[remedy.kind].undoes
        others = self._with_same_effect(remedy.of_kind(undone), subject) if undone else []
        return [
            each.remedy.of_kind(undo) for each in others if (undo := self.policy.undo_of(each.action.kind))
        ]

    def forbidden(
        self, remedy: Remedy, subject: Subject, controls: Controls, by_operator: bool = False
    ) -> str | None:
        """By a stop or a hold. One on an undo binds every undo that would do its work."""
        host, remedies = self.policy.host_of(remedy), (remedy, *self._other_undos(remedy, subject))
        reasons = (controls.forbids(each.kind, subject, host, by_operator) for each in remedies)
        return next(filter(None, reasons), None)

    def restraints(self, kind: str, subject: Subject, time: float) -> Iterator[Conflict]:
        """Windows, brakes and waits. They bind only the agent, and do so again when its action is claimed."""
        yield from self.ledger.closed_windows(kind, subject, time)
        yield from self.brakes.conflicts(kind, subject, self._position(), time)
        yield from self.waits.conflicts(kind, subject)

    def site_conflicts(self, kind: str, subject: Subject, time: float) -> Iterator[Conflict]:
        if why := self._sites.why_unserved(subject.id, self._position()):
            yield Conflict("site", Unserved(), why)
        unread_s = self._sites.unread_for_s(subject.id, self._position(), time)
        if unread_s > UNREAD_S - SOURCE_SLACK_S and self.policy.takes_out(kind):
            why = f"its site's source has not been read for {unread_s:.0f} s"
            yield Conflict("inventory_source", UnreadSource(), why, unread_s > UNREAD_S + SOURCE_SLACK_S)

    def other_causes(
        self, remedy: Remedy, subject: Subject, time: float, controls: Controls
    ) -> Iterator[Conflict]:
        """What keeps the agent from lifting a drain or a throttle."""
        undone = self.policy.actions[remedy.kind].undoes
        if undone and self.policy.shuts_off(undone):
            yield from self._other_kinds(remedy.kind, undone, subject, controls)
            yield from self._other_actions(remedy.of_kind(undone), subject)
            for each in self._with_same_effect(remedy.of_kind(undone), subject):
                yield from self._unless_it_is_over(each, subject, time)
            modes = {controls.mode(each.kind) for each in self._other_undos(remedy, subject)}
            if controls.mode(remedy.kind) == "live" and "approve" in modes:
                yield Conflict("other_cause", None, "another action's undo needs approval")
            if controls.mode(remedy.kind) != "shadow" and "shadow" in modes:
                yield Conflict("other_cause", OtherCause(), "another action's undo is in shadow")
            if remedy.item and self.policy.has_one_effect(undone):
                yield from self._other_items(remedy.of_kind(undone), subject)

    def _other_items(self, undone: Remedy, subject: Subject) -> Iterator[Conflict]:
        """The series that show its kind's symptom, and have no action in force."""
        held = {each.remedy for each in self.ledger.holders_of(undone.kind, subject.id)}
        for remedy in self.remedies(subject):
            kind = self.policy.kind_of(remedy)
            if remedy.kind != undone.kind or remedy in held or self.evidence.has_left(kind, subject):
                continue
            if (symptom := self.evidence.symptom(kind, subject)) != State.CLEAR:
                yield Conflict("other_cause", None, f"{remedy.item} is not well", symptom == State.FIRING)
        if self.evidence.symptom(whole := self.policy.actions[undone.kind], subject) & State.FIRING:
            binding = self.evidence.fires_unlabelled(whole, subject)
            yield Conflict("other_cause", None, "another series fires", binding)

    def _other_actions(self, undone: Remedy, subject: Subject) -> Iterator[Conflict]:
        """Those for other items of its kind, and those that took the host out and have no undo."""
        policy, ledger = self.policy, self.ledger
        for each in self._with_same_effect(undone, subject):
            if each.remedy.kind == undone.kind:
                symptom = self.evidence.symptom(policy.kind_of(each.remedy), subject)
                if each.by_operator or symptom != State.CLEAR:
                    binding = each.by_operator or not symptom & State.CLEAR
                    yield Conflict("other_cause", None, f"{each.action.id} is still needed", binding)
        for name in policy.kinds_on("host") if policy.takes_out(undone.kind) else ():
            for each in ledger.holders_of(name, subject.id):
                if not policy.takes_out(name) or policy.shuts_off(name) or each.failed:
                    continue
                latest = self._latest_run(each)
                why = f"{latest.action.id} keeps it out"
                if not self.evidence.has_no_series(policy.actions[name], subject):
                    binding = each not in ledger.maybe_over and not self._drain_may_hide(each, undone)
                    yield Conflict(
                        "other_cause", OtherCause(), why, binding or self._is_unheard_since(latest, undone)
                    )
                else:
                    yield from self._unless_it_came_back(latest, undone, why)

    def _latest_run(self, holder: Taken) -> Taken:
        """The first action holds the place, but its host must have come back from the last."""
        runs = (each for each in self.ledger.of[holder.subject].counted if each.remedy == holder.remedy)
        ended = [each for each in runs if each.effect == "all" and each.ended < math.inf]
        return max([holder, *ended], key=lambda each: each.position)

    def _leavers_heard(self, taken: Taken) -> float:
        conditions = self.policy.conditions_of(*self.policy.kind_of(taken.remedy).symptom)
        return max(self.evidence.absences.last_heard[taken.subject, each.signal] for each in conditions)

    def _has_lost_a_failing_series(self, taken: Taken) -> bool:
        """Surely, and since that action."""
        kind = self.policy.kind_of(taken.remedy)
        later = (e for e in self.evidence.departures(kind, taken.subject) if e.position > taken.position)
        return any(each.is_sure and self.evidence.is_own(each, kind) for each in later)

    def _is_unheard_since(self, taken: Taken, undone: Remedy) -> bool:
        """Of an action on a drained host: a failing instance has left, and none has shown any health."""
        kind, host = self.policy.kind_of(taken.remedy), taken.subject
        return (
            any(each.position < taken.position for each in self.ledger.holders_of(undone.kind, host.id))
            and self._has_lost_a_failing_series(taken)
            and self._leavers_heard(taken) <= taken.ended
            and not self.evidence.was_well_since(kind, host, taken.position)
        )

    def _unless_it_came_back(self, taken: Taken, undone: Remedy, why: str) -> Iterator[Conflict]:
        """Of a host whose instances have all left. They also do so if it never returns from a reboot."""
        kind, host, heard = self.policy.kind_of(taken.remedy), taken.subject, self._leavers_heard(taken)
        was_drained_later = any(
            each.ended >= taken.ended for each in self.ledger.holders_of(undone.kind, host.id)
        )
        if heard <= taken.ended + (0 if was_drained_later else kind.settling_s):
            binding = heard <= taken.ended and self._has_lost_a_failing_series(taken)
            yield Conflict("other_cause", OtherCause(), why, binding)

    def _drain_may_hide(self, taken: Taken, undone: Remedy) -> bool:
        """Whether only instances could show its symptom, and the drain may have silenced them."""
        kind, drains = (
            self.policy.kind_of(taken.remedy),
            self.ledger.holders_of(undone.kind, taken.subject.id),
        )
        if all(each.position < taken.position for each in drains) and self.evidence.has_ailed(
            kind, taken.subject
        ):
            return False
        sorts = {self.policy.signals[each.signal].of for each in self.policy.conditions_of(*kind.symptom)}
        return sorts == {"instance"} and bool(self.evidence.symptom(kind, taken.subject) & State.UNKNOWN)

    def _other_kinds(
        self, undo: str, undone: str, subject: Subject, controls: Controls
    ) -> Iterator[Conflict]:
        """A kind in shadow mode is no cause for a real undo, unless it is really in force."""
        for name in self.policy.rivals_of(undone):
            kind, holders = self.policy.actions[name], self.ledger.holders_of(name, subject.id)
            is_rehearsed = controls.mode(name) == "shadow" and not holders
            if any(each.by_operator for each in holders):
                yield Conflict("other_cause", None, f"a person's {name} is in force")
            elif self.evidence.symptom_stands(kind, subject, surely=False) and (
                not is_rehearsed or controls.mode(undo) == "shadow"
            ):
                is_untold = not holders and self.evidence.lacking(kind, subject, surely=False)
                binding = not is_rehearsed and self.evidence.symptom_stands(kind, subject, surely=True)
                why = f"the symptom of {name} stands"
                yield Conflict("other_cause", OtherCause() if is_untold else None, why, binding)

    def _unless_it_is_over(self, taken: Taken, subject: Subject, time: float) -> Iterator[Conflict]:
        """An action in force is needed until its own undo is called for."""
        if (name := self.policy.undo_of(taken.action.kind)) is None:
            yield from self._unless_it_has_gone(taken, subject)
            return
        undo = taken.remedy.of_kind(name)
        kind, why = self.policy.kind_of(undo), f"the undo of {taken.action.id} is not called for"
        if self.evidence.lacking(kind, subject, surely=True) or self.too_soon(undo, subject, surely=True):
            binding = self.evidence.lacking(kind, subject, surely=False) is not None
            yield Conflict("other_cause", OtherCause(), why, binding)
        elif kind.unless and self.look_alike(name, subject, time, surely=False):
            yield Conflict("other_cause", None, why, self.look_alike(name, subject, time, surely=True))

    def _unless_it_has_gone(self, taken: Taken, subject: Subject) -> Iterator[Conflict]:
        """One with no undo is needed until its symptom has wholly gone.

        If its last series left unwell, none has shown a recovery.
        """
        kind = self.policy.kind_of(taken.remedy)
        left_unwell = self.evidence.departures(kind, subject) and self.evidence.has_no_series(kind, subject)

        def is_over(surely: bool) -> bool:
            return self.evidence.is_gone(kind, subject, surely) and (
                not surely or (self.evidence.has_recovered(kind, subject) and not left_unwell)
            )

        if not is_over(surely=True):
            why = f"the symptom of {taken.action.id} has not gone"
            yield Conflict("other_cause", OtherCause(), why, not is_over(surely=False))

    def too_soon(self, remedy: Remedy, subject: Subject, surely: bool) -> str | None:
        """Samples from before an action finished, or from before the deploy to roll back, are no grounds."""
        kind, since = self.policy.kind_of(remedy), self.ledger.of[subject].finished.get(remedy, -math.inf)
        if surely and kind.undoes and any(map(self.policy.clears_unseen, kind.when)):
            since = max(
                self.ledger.of[subject].finished.values(), default=since
            )  # An undo may wait for proof.
        if kind.reverts_deploy_within_s:
            signals = (self.policy.signals[each.signal] for each in self.policy.conditions_of(*kind.when))
            lag_s = max(signal.looks_back_s for signal in signals) if surely else 0
            since = max(since, self.evidence.versions(subject.id).latest.date + lag_s)
        return self.evidence.lacking(kind, subject, surely, since) if since > -math.inf else None

    def params(self, kind: Kind, subject: Subject, time: float) -> list[Params | None]:
        return [params for params, _ in self.evidence.proposals(kind, subject, time)]

    def is_in_doubt(self, kind: Kind, subject: Subject, time: float) -> bool:
        """Whether there may be a deploy to roll back, and may be none."""
        return len({params is None for params in self.params(kind, subject, time)}) > 1

    def wrong_params(self, action: Action, subject: Subject, time: float) -> str | None:
        right = self.params(
            self.policy.kind_of(self.policy.remedy(action.kind, action.params)), subject, time
        )
        return (
            None if action.params in right else f"its parameters are {action.params}, and not among {right}"
        )

    def look_alike(self, name: str, subject: Subject, time: float, surely: bool) -> bool:
        if self.evidence.has_two_clusters(self.policy.actions[name], subject):
            return True
        readings = self.evidence.proposals(self.policy.actions[name], subject, time)
        verdicts = [verdict for _, verdicts in readings for verdict in verdicts]
        return all(verdicts) if surely else any(verdicts)
