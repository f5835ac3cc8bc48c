"""What each order that binds the whole fleet does to the controls. It runs in the commons.

An order takes effect whole, or raises and changes nothing. Deciders are then sent the new controls, and work
out for themselves what that means for their targets.
"""

from msgspec.structs import replace

from galewatch.actuators.fence import fence_of, rank_at
from galewatch.actuators.receivers.setting import RECEIVERS_MAX
from galewatch.errors import InvalidInput, Refusal
from galewatch.evidence.premises import AGENT
from galewatch.gate import messages as commands
from galewatch.gate import records, retractions
from galewatch.gate.commons.hold_orders import HoldOrders
from galewatch.gate.commons.incident_orders import check_incident
from galewatch.gate.commons.paging.notices import Notices
from galewatch.gate.commons.paging.pages import Pages
from galewatch.gate.commons.sites import SiteOrders
from galewatch.gate.lockstep import Objection
from galewatch.gate.rulebook.hold_table import HoldTable
from galewatch.gate.rulebook.inventory_summary import InventorySummary
from galewatch.gate.rulebook.kinds import kinds_lacking
from galewatch.gate.state import sites
from galewatch.gate.state.answers import refusal
from galewatch.gate.state.memory import Memory, OrderAnswer, remember
from galewatch.gate.state.page_keys import PageKey, Source
from galewatch.gate.state.pages import PageRequest
from galewatch.gate.state.served_kinds import check_kinds, check_site_kinds
from galewatch.gate.state_diff import refill
from galewatch.policy.schema import Policy

STOP_SOURCE = Source("stop")
ACTUATORS_MAX = 64
"""Every executor keeps each one open, and probes it."""
POLICIES_MAX = 1000


class FleetOrders:
    def __init__(self, summary: InventorySummary, memory: Memory, pages: Pages, notices: Notices) -> None:
        self._summary, self._memory, self._pages, self._notices = summary, memory, pages, notices
        self._clock, self._controls = memory.clock, memory.controls
        self.holds = HoldTable(summary, memory.clock, memory.controls)
        self._hold_orders = HoldOrders(summary, memory.clock, memory.controls, self.holds)
        self._sites = SiteOrders(memory.controls, memory.clock, summary.fleet)
        self.last_hold: records.Hold | None = None
        """The last order to place or release a hold that was accepted, as deciders are to obey it."""

    def obey(self, order: records.Control) -> OrderAnswer | None:
        controls, clock = self._controls, self._clock
        match order:
            case records.Refused():
                return OrderAnswer(error=order.code, message=order.message)
            case records.Stop(stopped=True):
                controls.add_stop(order, clock.position)
            case records.Stop():
                return self._resume(order)
            case records.Hold():
                if order.incident and order.held:
                    check_incident(self._memory.incidents, order.incident)
                self.last_hold, answer = self._hold_orders.obey(order)
                return answer
            case records.SetMode():
                self._summary.check_kind(order.kind)
                controls.check_prefix(order, clock)
                controls.set_mode(order, clock.position)
            case records.Setting() if records.role_of(order.name) == sites.ROLE:
                if order.value:
                    check_kinds({"actuator": sites.fields_in(order.value).actuator}.get, self._summary.policy)
                self._sites.set_named(order)
            case records.Setting():
                self._check_setting(order)
                self._set(order)
            case records.Follow():
                self._sites.follow(order)
            case records.SourceRead():
                if not self._sites.note_reads([order]):
                    raise Refusal("stale", "its sender no longer follows the inventory's source")
            case records.SourcesRead():
                self._sites.note_reads(order.reads)
            case records.NewGeneration():
                self._begin_generation(order)
        return None

    # Stops and settings

    def _resume(self, order: records.Stop) -> OrderAnswer:
        controls = self._controls
        controls.check_prefix(order, self._clock)
        lifted = controls.resume(order, self._clock.position)
        if all(stop.author != AGENT for stop in controls.stops):
            self._pages.give(STOP_SOURCE, [])
        return OrderAnswer(lifted=lifted, stops=controls.stops)

    def stop_unasked(self, key: PageKey, reason: str) -> None:
        """Stops all actions when the agent cannot be sure of itself, and pages until a person resumes."""
        self._controls.add_stop(records.Stop(True, author=AGENT, reason=reason), self._clock.position)
        cause = PageRequest(key, f"All actions are stopped until you resume: {reason}", {})
        self._pages.give(STOP_SOURCE, [cause], adds=True)

    def _check_setting(self, order: records.Setting) -> None:
        """Checks the limits here, and not in a gateway, so that two orders that race cannot both pass."""
        controls, role = self._controls, records.role_of(order.name)
        self._sites.check_setting(order)
        check_kinds({order.name: order.value}.get, self._summary.policy)
        if not order.value or controls.setting(order.name):
            return
        if role == "actuator" and len(controls.actuators) >= ACTUATORS_MAX:
            raise InvalidInput(f"{ACTUATORS_MAX} actuators are set, which is the limit: unset one first")
        if role == "receiver" and list(map(records.role_of, controls.settings)).count(role) >= RECEIVERS_MAX:
            raise InvalidInput(f"{RECEIVERS_MAX} receivers are set, which is the limit: unset one first")

    def _set(self, order: records.Setting) -> None:
        settings, receivers = self._controls.settings, self._pages.receivers()
        settings[order.name] = order
        if order.value is None and order.name not in records.SETTINGS:
            del settings[order.name]
        self._sites.follow_setting(order.name)
        is_receiver = records.role_of(order.name) == "receiver"
        if is_receiver or order.name == "pager":
            self._pages.follow_receiver(order.name, receivers)
        if is_receiver:
            self._notices.follow_receiver(order.name)

    # Edits

    def judge(self, command: commands.JudgeOrder, objection: Objection | None) -> OrderAnswer | None:
        """Accepts an order that the dealer carries out, unless the dealer or a decider is against it."""
        if objection:
            raise InvalidInput(f"policy: actions: {objection.cause}")
        if command.verdict is None:
            if isinstance(order := command.order, records.Configure) and order.policy:
                check_kinds(self._controls.setting, order.policy)
                check_site_kinds(self._controls.sites.values(), order.policy)
            self._accept(command)
        return command.verdict

    def _accept(self, command: commands.JudgeOrder) -> None:
        """Does the commons' share of an order that the dealer is about to carry out."""
        memory, controls, order, position = self._memory, self._controls, command.order, self._clock.position
        if command.retraction:
            remember(memory.retractions, position, command.retraction, retractions.RETRACTIONS_MAX)
        if not isinstance(order, records.Configure):
            return
        if order.policy:
            controls.policies_at = (*controls.policies_at, position)[-POLICIES_MAX:]
        memory.cluster, memory.policy_text = order.cluster, order.policy_text or memory.policy_text
        for name, value in order.settings.items():
            controls.settings[name] = records.Setting(name, value, author=order.author)
            controls.founded_with[name] = value
        if order.settings:
            self._sites.follow_founding()
        for kind in order.policy.actions if order.shadow and order.policy else ():
            self._start_in_shadow(kind, order.author)
        if order.founders:  # Its targets may remember the fences of a cluster that it replaces.
            memory.totals.fence = max(memory.totals.fence, fence_of(rank_at(int(self._clock.time)), 0))

    def adopt(self, policy: Policy, is_founding: bool) -> None:
        """Brings the controls in line with a new policy. A new kind starts in shadow mode."""
        if not is_founding:
            dropped = kinds_lacking(self._summary.policy, policy)
            self.holds.lift_kinds(dropped)
            for kind in sorted(dropped):
                self._controls.modes.pop(kind, None)
            for kind in sorted(kinds_lacking(policy, self._summary.policy)):
                self._start_in_shadow(kind, AGENT)
        refill(self._controls.named_actuators, policy.named_actuators())

    def _start_in_shadow(self, kind: str, author: str) -> None:
        shadow = records.SetMode(kind, "shadow", author=author, reason="it is new")
        self._controls.set_mode(shadow, self._clock.position)

    # Recoveries

    def _begin_generation(self, order: records.NewGeneration) -> None:
        controls = self._controls
        if order.generation <= controls.generation:
            return
        controls.generation, controls.generation_after = order.generation, self._memory.totals.decisions
        controls.generation_at = self._clock.position
        if order.purpose == "take_over" and order.former_members:
            controls.former_members = tuple(order.former_members)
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
        self.stop_unasked(PageKey("generation", detail=str(order.generation)), cause)

    def _begin_drill(self) -> None:
        """Cuts every way in which the cluster could write to its original, the fleet or its people."""
        controls, reason = self._controls, "this is a drill"
        controls.former_members = ()
        for name in sorted(filter(records.is_outlet, controls.settings)):
            self._set(records.Setting(name, None, author=AGENT, reason=reason))
        for site in [site for site in controls.sites.values() if site.actuator]:
            value = replace(site, actuator=None).value
            self._sites.put_named(records.Setting(site.setting, value, author=AGENT, reason=reason))
        self._pages.disown()


def refusal_of_unknown(order: records.Request | records.Approve | records.Resolve) -> OrderAnswer:
    """Answers an order about an action that no decider has."""
    if isinstance(order, records.Request):
        raise AssertionError(f"no decider has the target {order.target!r}")
    state = "under way"
    if isinstance(order, records.Resolve):
        state = "unknown, aborted, or holding a budget after its end"
    return refusal(Refusal("conflict", f"action {order.action!r} is not {state}"))
