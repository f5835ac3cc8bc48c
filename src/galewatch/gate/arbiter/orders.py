"""What each of an operator's orders does. It takes effect whole, or raises and changes nothing."""

from msgspec.structs import replace

from galewatch.actuators.receivers.setting import RECEIVERS_MAX
from galewatch.errors import FORBIDDEN, InvalidInput, Refusal
from galewatch.evidence.premises import AGENT
from galewatch.gate import records
from galewatch.gate.arbiter.cases import Blocked, Cases
from galewatch.gate.arbiter.commons.commons import SOURCE_QUEUE
from galewatch.gate.arbiter.effects import OTHER_CAUSE
from galewatch.gate.arbiter.holds import Holds
from galewatch.gate.arbiter.inventory_summary import InventorySummary
from galewatch.gate.arbiter.lifecycle import Lifecycle
from galewatch.gate.arbiter.paging.notices import Notices
from galewatch.gate.arbiter.rules import STOP_QUEUE
from galewatch.gate.arbiter.sites import SITE_QUEUE, SiteOrders
from galewatch.gate.arbiter.targets import Targets, TargetState
from galewatch.gate.state import sites
from galewatch.gate.state.actions import ActionRecord, number_of
from galewatch.gate.state.clock import Moment
from galewatch.gate.state.memory import Memory, OrderAnswer
from galewatch.gate.state.pages import PageRequest, Pages
from galewatch.gate.state_diff import refill
from galewatch.policy.sites.names import UNNAMED, key_at
from galewatch.policy.world import split_key

STOP_SOURCE = "stop"

ACTUATORS_MAX = 64
"""Every executor keeps each one open, and probes it."""


class Orders:
    def __init__(
        self,
        inventory_summary: InventorySummary,
        memory: Memory,
        targets: Targets,
        cases: Cases,
        lifecycle: Lifecycle,
        pages: Pages,
        notices: Notices,
        holds: Holds,
    ) -> None:
        self._notices, self._holds = notices, holds
        self._inventory_summary, self._memory, self._clock, self._controls = (
            inventory_summary,
            memory,
            memory.clock,
            memory.controls,
        )
        self._targets, self._cases, self._lifecycle, self._pages = targets, cases, lifecycle, pages
        self._sites = SiteOrders(memory.controls, memory.clock, inventory_summary.fleet)

    def obey(self, order: records.Control) -> OrderAnswer | None:
        controls = self._controls
        match order:
            case records.Refused():
                return OrderAnswer(error=order.code, message=order.message)
            case records.Stop(stopped=True):
                self._stop(order)
            case records.Stop():
                return self._resume(order)
            case records.Hold():
                return self._holds.obey(order)
            case records.SetMode():
                self._inventory_summary.check_kind(order.kind)
                controls.check_prefix(order, self._clock)
                controls.set_mode(order, self._clock.position)
                self._follow_modes({order.kind})
            case records.Setting() if records.role_of(order.name) == sites.ROLE:
                if site := self._sites.set_named(order):
                    self._follow_site(site)
            case records.Setting():
                self._check_setting(order)
                receivers = self._pages.receivers()
                controls.settings[order.name] = order
                if order.value is None and order.name not in records.SETTINGS:
                    del controls.settings[order.name]
                self._sites.follow_setting(order.name)
                if order.name == "pager":
                    self._pages.follow_receiver(order.name, receivers)
                elif records.role_of(order.name) == "receiver":
                    self._pages.follow_receiver(order.name, receivers)
                    self._notices.follow_receiver(order.name)
                elif records.role_of(order.name) == "actuator":
                    kinds = self._inventory_summary.policy.actions
                    self._follow_modes({one for one in kinds if controls.actuator_setting(one) == order.name})
                if order.name == "inventory" or records.role_of(order.name) == "actuator":
                    self._wake_for_settings(UNNAMED)
            case records.Follow():
                self._sites.follow(order)
            case records.SourceRead():
                if not self._note_reads([order]):
                    raise Refusal("stale", "its sender no longer follows the inventory's source")
            case records.SourcesRead():
                self._note_reads(order.reads)
            case records.Approve():
                self._approve(order)
            case records.Resolve():
                self._resolve(order)
            case records.NewGeneration():
                self._begin_generation(order)
        return None

    def _note_reads(self, reads: list[records.SourceRead]) -> bool:
        """Returns whether any was by a present follower."""
        read = self._sites.note_reads(reads)
        self._cases.wake([key_at(SOURCE_QUEUE, site) for site in read])
        return bool(read)

    def _follow_site(self, site: str) -> None:
        self._follow_modes(set(self._inventory_summary.policy.actions), site)
        self._wake_for_settings(site)

    def _wake_for_settings(self, site: str) -> None:
        """One site's setting may also change which site a Kubernetes actuator serves."""
        self._cases.wake([key_at(SOURCE_QUEUE, site), SITE_QUEUE])

    def _check_setting(self, order: records.Setting) -> None:
        """Here, and not in a gateway, so that two orders that race cannot both pass."""
        setting, actuators = self._controls.setting, self._controls.actuators
        self._sites.check_setting(order)
        if records.role_of(order.name) == "actuator":
            if order.value and not setting(order.name) and len(actuators) >= ACTUATORS_MAX:
                raise InvalidInput(f"{ACTUATORS_MAX} actuators are set, which is the limit: unset one first")
        elif records.role_of(order.name) == "receiver" and order.value and not setting(order.name):
            roles = list(map(records.role_of, self._controls.settings))
            if roles.count("receiver") >= RECEIVERS_MAX:
                raise InvalidInput(f"{RECEIVERS_MAX} receivers are set, which is the limit: unset one first")

    def _stop(self, order: records.Stop) -> None:
        self._controls.add_stop(order, self._clock.position)
        self._targets.changed.update(act.key for act in self._targets.live.values())
        self._cases.due |= self._cases.open

    def _resume(self, order: records.Stop) -> OrderAnswer:
        controls = self._controls
        controls.check_prefix(order, self._clock)
        lifted = controls.resume(order, self._clock.position)
        self._targets.changed.update(act.key for act in self._targets.live.values())
        self._cases.wake([STOP_QUEUE])
        if all(stop.author != AGENT for stop in controls.stops):
            self._pages.give(STOP_SOURCE, [])
        return OrderAnswer(lifted=lifted, stops=controls.stops)

    def stop_unasked(self, key: str, reason: str) -> None:
        """For when the agent cannot be sure of itself. The page stands until a person resumes."""
        self._stop(records.Stop(True, author=AGENT, reason=reason))
        cause = PageRequest(key, f"All actions are stopped until you resume: {reason}", {})
        self._pages.give(STOP_SOURCE, [cause], adds=True)

    def follow_actuators(self) -> None:
        """After a new policy. A kind that it gives another actuator may enter or leave shadow mode."""
        old, new = dict(self._controls.named_actuators), self._inventory_summary.policy.named_actuators()
        refill(self._controls.named_actuators, new)
        if moved := {
            kind for kind in self._inventory_summary.policy.actions if old.get(kind) != new.get(kind)
        }:
            self._follow_modes(moved)

    def _follow_modes(self, kinds: set[str], site: str | None = None) -> None:
        """When a kind leaves shadow mode, what it only pretended to do must not keep it from doing it.

        With a `site`, only the modes of its targets can have changed.
        """
        targets, controls = self._targets, self._controls
        targets.changed.update(act.key for act in targets.live.values() if act.kind in kinds)
        self._cases.due.update(
            need
            for need, case in self._cases.by_need.items()
            if need.kind in kinds or (isinstance(case.state, Blocked) and case.state.rule == OTHER_CAUSE)
        )
        targets.changed.update(key for key, state in targets.states.items() if state.may_have_shadows)
        for key, state in targets.states.items():
            target = split_key(key)[1]
            if site not in (None, controls.site_of(target)):
                continue
            if not (real := {kind for kind in kinds if controls.mode(kind, target) != "shadow"}):
                continue
            in_force = {
                kind + active_effect.item: replace(active_effect, undo_pretended=False)
                if self._inventory_summary.undos.get(kind) in real
                else active_effect
                for kind, active_effect in state.active_effects()
                if not (active_effect.shadow and kind in real)
            }
            past = tuple(past for past in state.past if not (past.shadow and past.kind in real))
            rollbacks = tuple(pair for pair in state.rollbacks if pair[1] not in real)
            outcome_checks = tuple(
                one for one in state.outcome_checks if not (one.shadow and one.kind in real)
            )
            left = replace(
                state, in_force=in_force, past=past, rollbacks=rollbacks, outcome_checks=outcome_checks
            )
            if left != state:
                targets.put(key, replace(left, settled_at=self._clock.position))

    def _approve(self, order: records.Approve) -> None:
        act = self._targets.live.get(order.action)
        if order.only_if_awaited and act and act.approve_by is None:
            cause = f"action {order.action!r} does not await approval"
            raise Refusal(FORBIDDEN, f"{cause}, and the token {order.author!r} may rule on no other")
        if act is None or (order.approved and act.state != "pending"):
            raise Refusal("conflict", f"action {order.action!r} is not {'pending' if act else 'under way'}")
        if not order.approved:
            self._lifecycle.decline(act, order.author, f"{order.author} cancelled it{_because(order)}")
        else:
            note, time = f"approved by {order.author}{_because(order)}", self._clock.time
            self._targets.put_act(replace(act, approved=True, approve_by=None, note=note, waiting_since=time))
        self._targets.changed.add(act.key)

    def _resolve(self, order: records.Resolve) -> None:
        """A person has looked at the target: the action took its whole effect, or has left none."""
        act = self._targets.live.get(order.action)
        if act and _may_never_end(act):
            note = f"resolved by {order.author}{_because(order)}"
            self._lifecycle.end(act, order.state, "all" if order.state == "done" else "none", note)
            return self._targets.put(
                act.key, self._targets[act.key].resolved(act.id, order.state == "failed")
            )
        if not act and self._targets.forget_departure(order.action):
            return None
        for key, state in () if act else self._targets.states.items():
            for name, active_effect in state.in_force.items():
                # A drain with no undo is in force once it is finished, and over if it is resolved when whole.
                lasts = active_effect.kind(name) in (
                    self._inventory_summary.lasting
                    if active_effect.half_done
                    else self._inventory_summary.undos
                )
                is_of_undo = bool(active_effect.half_undone) and active_effect.half_undone == order.action
                is_open = active_effect.half_done or active_effect.half_undone or not lasts
                if is_of_undo or (active_effect.action == order.action and is_open):
                    in_force = {other: kept for other, kept in state.in_force.items() if other != name}
                    if is_of_undo:
                        if order.state == "failed":
                            in_force[name] = replace(active_effect, half_undone="")
                    elif lasts and order.state == "done":
                        in_force[name] = replace(active_effect, half_done=False, half_undone="", over=None)
                    elif active_effect.over:
                        in_force[name] = active_effect.over
                    if (rollback := active_effect.rollback) and order.state == "done":
                        earliest = min(rollback.earliest, rollback.time)  # A person finished it since then.
                        rollback = rollback._replace(time=self._clock.time, earliest=earliest)
                        state = state.rolled_back(rollback)
                    finished = self._clock.now if order.state == "done" else None
                    state = _with_step_resolved(state, number_of(order.action), finished)
                    state = state.resolved(order.action, order.state == "failed")
                    return self._targets.put(
                        key, replace(state, in_force=in_force, settled_at=self._clock.position)
                    )
        raise Refusal(
            "conflict", f"action {order.action!r} is not unknown, aborted, or holding a budget after its end"
        )

    def _begin_generation(self, order: records.NewGeneration) -> None:
        controls = self._controls
        if order.generation <= controls.generation:
            return
        controls.generation, controls.generation_after = order.generation, self._memory.totals.decisions
        controls.generation_at = self._clock.position
        if order.purpose == "take_over" and order.former_members:
            controls.former_members = tuple(order.former_members)
        for act in sorted(self._targets.live.values(), key=lambda act: act.number):
            self._lifecycle.doubt(act, order.cause)
        cause = order.cause
        if order.purpose == "drill":
            self._begin_drill()
            cause += ". It is a drill, so its actuators, pager, receivers and archive were unset"
        elif order.purpose == "take_over":
            controls.copied_in = None
        else:
            controls.copied_in = order.generation
            if self._pages.has_incidents():
                cause += (
                    ". It may be a copy, so it resolves no earlier incident at PagerDuty. If it replaces the"
                    " original, resolve those by hand, or run `galewatch recover --take-over`"
                )
        self.stop_unasked(f"generation {order.generation}", cause)

    def _begin_drill(self) -> None:
        """Cuts every way in which the cluster could write to its original, the fleet or its people."""
        self._controls.former_members = ()
        for name in sorted(filter(records.is_outlet, self._controls.settings)):
            self.obey(records.Setting(name, None, author=AGENT, reason="this is a drill"))
        for site in [site for site in self._controls.sites.values() if site.actuator]:
            value = replace(site, actuator=None).value
            self._sites.put_named(
                records.Setting(site.setting, value, author=AGENT, reason="this is a drill")
            )
            self._follow_site(site.name)
        self._pages.disown()


def _with_step_resolved(state: TargetState, number: int, finished: Moment | None) -> TargetState:
    """An interrupted step settles from when a person finished it. If it left no effect, it is taken again."""
    outcome_checks = []
    for one in state.outcome_checks:
        if one.number != number or not one.was_interrupted:
            outcome_checks.append(one)
        elif finished:
            outcome_checks.append(replace(one, ended=finished, outcome=None, is_cut_short=False))
    return replace(state, outcome_checks=tuple(outcome_checks))


def _may_never_end(act: ActionRecord) -> bool:
    return act.state == "unknown" or (act.state == "claimed" and bool(act.abort))


def _because(order: records.Order) -> str:
    return f": {order.reason}" if order.reason else ""
