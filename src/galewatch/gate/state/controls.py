"""What operators have set: stops, holds, each kind's mode, and the cluster's settings.

Each stop, each hold and each mode is a *switch*. An order that lifts one may arrive late, so it names what
its sender saw, as a prefix of the log, and lifts no switch that was set after that. One that names nothing
may be older than anything, so it lifts nothing.

Invariant: each author's stop and hold, and each veto of each item, is a record of its own. Only the same
author's same order replaces one.
"""

from collections.abc import Callable, Collection, Iterable, Sequence
from typing import get_args
from urllib.parse import parse_qs

import msgspec
from msgspec.structs import replace

from galewatch.actuators import kubernetes
from galewatch.cluster.config import Machine
from galewatch.errors import FORBIDDEN, InvalidInput, Refusal
from galewatch.evidence.premises import AGENT
from galewatch.gate.records import (
    Hold,
    Mode,
    SetMode,
    Setting,
    SettingName,
    Stop,
    Switch,
    hold_name,
    role_of,
)
from galewatch.gate.state.clock import LAG_S_MAX, Clock
from galewatch.gate.state.scopes import is_within
from galewatch.gate.state.sites import SOURCE_UNREAD_S_MAX, Site, SourceState, kubeconfig_of
from galewatch.log.ledger.tokens import speaks_for
from galewatch.policy.schema import Target
from galewatch.policy.sites.names import UNNAMED, in_words, site_of

UNAPPROVED = "nobody approved it in time"
HOLD_TABLES = "holds", "set_at", "merged", "ended_vetoes"
"""The fields of the controls that are filed under the names of holds."""
_FREEDOM = {"shadow": 0, "approve": 1, "live": 2}


def is_unapproved(hold: Hold) -> bool:
    """Whether an approval that expired left it, and so nobody's wish."""
    return (hold.author, hold.reason) == (AGENT, UNAPPROVED)


def is_repeat(old: Hold, new: Hold) -> bool:
    """Tells whether a hold replaces another of the same name. With another scope it may cover less."""
    first, second = ((hold.author, hold.until, hold.labels, is_unapproved(hold)) for hold in (old, new))
    return first == second and old.scope == new.scope


def _may_lift(release: Hold, hold: Hold) -> bool:
    """A release with a scope lifts only its author's own. By a selector, that must reach no further."""
    return hold.author == release.author and (not hold.is_of_many or is_within(hold.scope, release.scope))


def for_a_person(hold: Hold) -> Hold:
    """Returns a veto that no recovery ends. An expired approval's is nobody's wish, and stays as it is."""
    return replace(hold, until="person") if hold.until == "recovery" and not is_unapproved(hold) else hold


class Placed(msgspec.Struct, frozen=True):
    """A hold or a veto that is in force."""

    hold: Hold
    position: int
    since: float
    """The log time of its placing, or of a vetoed target's leaving. No earlier sample ends a veto."""
    outlasted: tuple[str, ...] = ()
    """The authors of those of its name that ended while it stood. Their releases are not meant for it."""
    thinned_at: int = 0
    """For a veto: the position at which an instance last left in seeming health, since the vetoed action."""


class EndedVeto(msgspec.Struct, frozen=True):
    """A veto that a recovery ended. It stands again if that recovery is retracted."""

    veto: Hold
    since: float
    """The log time from which a healthy run counted."""
    positions: tuple[int, int]
    """The recovery's samples lie between these."""
    thinned_at: int = 0
    """As in `Placed`."""


class Controls(msgspec.Struct):
    generation: int = 0
    generation_after: int = 0
    """How many decisions there were when the generation began."""
    generation_at: int = 0
    """The position at which it began. Whoever saw only an earlier one does not know of the recovery."""
    copied_in: int | None = None
    """The latest generation that may have begun a copy, unless an operator has declared a take-over since."""
    former_members: tuple[Machine, ...] = ()
    """`NewGeneration.former_members` of the latest take-over that had any. A drill has none."""
    forgotten_members: tuple[str, ...] = ()
    """The former members that an upgrade has left for people to shut out, until a page has said so."""
    resumed_at: int = 0
    """The position at which actions were last resumed."""
    untagged_generation: int = 0
    """The one whose series numbers carry no tag: the first, or that in which 0.5.0 gave them out."""
    inherited_series: tuple[int, ...] | None = None
    """`Catalog.ever_named` when the first generation ended. Those mean the same in every restore."""
    settings: dict[SettingName, Setting] = {}
    named_actuators: dict[str, SettingName] = {}
    """`Policy.named_actuators` of the policy in force."""
    sites: dict[str, Site] = {}
    """Every named site that has ever been set. Their settings are kept here, and not in `settings`."""
    sites_changed_at: int = 0
    """The position of the last order that set or unset one."""
    kubeconfig_sites: dict[str, str] = {}
    """As `sites_by_kubeconfig` gives them."""
    sources: dict[str, SourceState] = {}
    """For each site that has an `inventory`."""
    stops: tuple[Stop, ...] = ()
    """One for each author, the oldest first. Each has its own position as its `prefix`."""
    holds: dict[str, tuple[Placed, ...]] = {}
    """By `Hold.name`, the oldest first. None is empty."""
    merged: dict[str, tuple[str, ...]] = {}
    """The holds on services that an earlier release may have merged across namespaces. With each, the ids of
    the form NAMESPACE/NAME that it is not to be copied to: they were listed then, or have had their copy."""
    modes: dict[str, SetMode] = {}
    set_at: dict[str, int] = {}
    """The position of each hold and mode."""
    policies_at: tuple[int, ...] = ()
    """Where the latest policies were accepted, so that a decision can be read under its own."""
    founded_with: dict[SettingName, str] = {}
    reused: dict[str, None] = {}
    """Only in a state that is being upgraded: each `Hold.name` under which a hold had been lifted."""
    ended_vetoes: dict[str, tuple[EndedVeto, ...]] = {}
    """By `Hold.name`, the oldest first."""
    inherited_vetoes: int = 0
    """How many vetoes an upgrade has left for people to end, until a page has said so."""
    set_aside_at: tuple[float, ...] = ()
    """The steady times of the last few entries that were set aside."""
    unseen_stop: int = 0
    """The index of an entry whose setting aside stopped all actions, until some gate has said so. The log may
    have gone far past it by then, and no `resume` in between knew of this stop."""
    is_halted: bool = False
    """Deciding has failed again and again, so none is tried until the stop is lifted."""
    fails_while_halted: bool = False
    """Even so an entry was set aside. Vetoes are then not looked at by the clock, which may be the cause."""

    @property
    def stop(self) -> Stop | None:
        """The newest stop. No action is taken while there is one."""
        return self.stops[-1] if self.stops else None

    def for_deciders(self) -> "Controls":
        """Returns a copy that later orders do not change. It has no holds, and no state of any source."""
        tables = {
            name: {} if name in (*HOLD_TABLES, "sources") else dict(value)
            for name, value in msgspec.structs.asdict(self).items()
            if isinstance(value, dict)
        }
        return replace(self, **tables)

    def is_from_before_a_copy(self, generation: int) -> bool:
        """What was opened then may be an original's, which still needs it, so it is never resolved."""
        return self.copied_in is not None and generation < self.copied_in

    def setting(self, name: SettingName) -> str | None:
        return self.settings[name].value if name in self.settings else None

    def site(self, name: str) -> Site:
        if name:
            return self.sites[name]
        match = msgspec.json.decode(self.setting("match") or "[]", type=tuple[str, ...])
        return Site(self.setting("inventory"), self.setting("prometheus"), self.setting("actuator"), match)

    @property
    def all_sites(self) -> list[Site]:
        return [self.site(UNNAMED), *self.sites.values()]

    def site_of(self, target: str) -> str:
        """It also knows a target that has left the inventory."""
        return site_of(target, self.sites) if self.sites else UNNAMED

    @property
    def actuators(self) -> list[str]:
        """All that are set, named or not, but for the sites' own."""
        return [
            setting.value
            for name, setting in self.settings.items()
            if setting.value and role_of(name) == "actuator"
        ]

    def actuator_setting(self, kind: str) -> SettingName:
        return self.named_actuators.get(kind, "actuator")

    def actuator_for(self, kind: str, target: str = "") -> str | None:
        """The kind's named actuator if it has one, or else that of the target's site, or else the default."""
        if self.sites and kind not in self.named_actuators:
            site = self.sites.get(site_of(target, self.sites))
            if site and (site.actuator or not site.is_set):
                return site.actuator
        setting = self.settings.get(self.actuator_setting(kind))
        return setting.value if setting else None

    def why_unserved(self, kind: str, target: str) -> str | None:
        """Says why the target's site has no actuator that may take the action, though it is not in shadow."""
        if not self.sites:
            return None
        if (site := self.site_of(target)) and not self.sites[site].is_set:
            return f"its site is unset. Run `galewatch settings set site.{site}` to act there again"
        kubeconfig = kubeconfig_of(self.actuator_for(kind, target))
        if kubeconfig and (served := self.kubeconfig_sites.get(kubeconfig, UNNAMED)) != site:
            return (
                f"it is of {in_words(site)}, and its Kubernetes actuator {kubeconfig} serves"
                f" {in_words(served)}. Give its site an actuator of its own"
            )
        return None

    @property
    def kubernetes_actuators(self) -> dict[str, str]:
        """For each site that a Kubernetes actuator serves: one such."""
        settings = *self.actuators, *(site.actuator for site in self.sites.values())
        return {
            self.kubeconfig_sites.get(kubeconfig, UNNAMED): setting
            for setting in filter(None, settings)
            if (kubeconfig := kubeconfig_of(setting))
        }

    @property
    def site_names(self) -> frozenset[str]:
        return frozenset(self.sites)

    @property
    def following(self) -> dict[str, str]:
        """The sessions whose findings may change the inventory, each with its site."""
        return {source.follower.session: site for site, source in self.sources.items() if source.follower}

    def is_source_unread(self, site: str, clock: Clock) -> bool:
        """The follower says when it has read the source, so this is also true if it hangs or dies."""
        if (source := self.sources.get(site)) is None:
            return False
        return max(clock.time - source.read.time, clock.steady - source.read.steady) > SOURCE_UNREAD_S_MAX

    def mode(self, kind: str, target: str | None = None) -> Mode:
        """An action that has no actuator is a shadow, but at a site that is unset it waits instead."""
        if not (self.actuator_for(kind, target) if target else self.has_actuator(kind)):
            site = self.sites.get(self.site_of(target)) if target else None
            if site is None or site.is_set or kind in self.named_actuators:
                return "shadow"
        return self.modes[kind].mode if kind in self.modes else "live"

    def needs_approval(self, kind: str, target: str) -> bool:
        return kind in self.modes and self.mode(kind, target) == "approve"

    def has_actuator(self, kind: str, target: str | None = None) -> bool:
        """With no target, any site's counts."""
        if self.actuator_for(kind, target or ""):
            return True
        is_open = target is None and kind not in self.named_actuators
        return is_open and any(site.actuator for site in self.sites.values())

    def placed_on(self, of: Target, target: str, kind: str | None = None) -> tuple[Placed, ...]:
        """Those that name the target, for one kind of action or for all. `Coverage` adds selectors."""
        return self.holds.get(hold_name(of, target, kind), ()) if self.holds else ()

    @property
    def all_holds(self) -> list[Hold]:
        return [placed.hold for standing in self.holds.values() for placed in standing]

    def types_on_hold(self, target: str, kinds: Iterable[str]) -> list[Target]:
        """Which of a host, a tenant and a service with this id are on hold, wholly or for these kinds."""
        return [
            of for of in get_args(Target) if any(self.placed_on(of, target, kind) for kind in (None, *kinds))
        ]

    def add_stop(self, order: Stop, position: int) -> None:
        others = (stop for stop in self.stops if stop.author != order.author)
        self.stops = *others, replace(order, prefix=position)

    def date_own_stop(self, position: int) -> None:
        """Dates the gates' own stop to the position from which people could see it."""
        self.unseen_stop = 0
        for stop in self.stops:
            if stop.author == AGENT:
                self.add_stop(stop, max(position, self.stops[-1].prefix or 0))

    def resume(self, order: Stop, position: int) -> tuple[Stop, ...]:
        """Lifts and returns the stops that the order's sender had seen."""
        prefix = position if order.prefix is None else order.prefix
        meant = self._meant_by(order, self.stops)
        if self.stops and not meant:
            whose = "; ".join(f"{stop.author} ({stop.reason or 'no reason given'})" for stop in self.stops)
            cause = f"actions are stopped by {whose}, and the token {order.author!r} has no stop of its own"
            if order.scope is not None:
                raise Refusal(FORBIDDEN, f"{cause}. A token for some targets can lift no other")
            raise Refusal("conflict", cause)
        lifted = tuple(stop for stop in meant if (stop.prefix or 0) <= prefix)
        self.stops = tuple(stop for stop in self.stops if stop not in lifted)
        if not self.stops and (lifted or not (order.only_own or order.scope)):
            self.resumed_at = position
        return lifted

    def _meant_by(self, resume: Stop, stops: Sequence[Stop]) -> list[Stop]:
        """Picks every stop, or only the sender's own. A sender with a scope speaks for no other name."""
        if resume.scope is not None:
            return [stop for stop in stops if stop.author == resume.author]
        return [stop for stop in stops if not resume.only_own or speaks_for(resume.author, stop.author)]

    def place(self, new: Placed) -> None:
        before = self.holds.get(name := new.hold.name, ())
        for old in (placed for placed in before if is_repeat(placed.hold, new.hold)):
            new = replace(new, outlasted=old.outlasted, thinned_at=max(old.thinned_at, new.thinned_at))
        self.holds[name] = (*(placed for placed in before if not is_repeat(placed.hold, new.hold)), new)
        self.set_at[name] = new.position

    def amend(self, old: Placed, new: Placed) -> None:
        """Changes one in place, so that a release by the prefix that showed it still lifts it."""
        name = old.hold.name
        self.holds[name] = tuple(new if placed is old else placed for placed in self.holds[name])

    def lift(self, name: str, lifted: Collection[Placed], position: int) -> None:
        """If others stay, the switch counts as set anew: a late release was not meant for those."""
        if not lifted:
            return
        authors = {placed.hold.author for placed in lifted}
        ended = [(placed.position, placed.hold) for placed in lifted]  # They may have outlasted others since.
        staying = tuple(
            replace(placed, outlasted=tuple(sorted(authors.union(placed.outlasted))))
            for placed in self.holds[name]
            if (placed.position, placed.hold) not in ended
        )
        if staying:
            self.holds[name], self.set_at[name] = staying, position
        else:
            self.forget_holds(name)

    def forget_holds(self, name: str) -> None:
        for table in self.holds, self.set_at, self.merged:
            table.pop(name, None)

    def released_by(self, order: Hold) -> list[Placed]:
        """Those of the author that it names, or else its sender's own. A sender who had none lifts all.

        The agent's vetoes are nobody's own, and go with any person's veto. A token that had none has those
        of the token whose place it took. A sender with a scope lifts nobody's but its own.
        """
        every = self.holds.get(order.name, ())
        if order.scope is not None:
            return [placed for placed in every if _may_lift(order, placed.hold)]
        if order.placed_by is not None:
            return [placed for placed in every if placed.hold.author == order.placed_by]
        authors = {name for placed in every for name in (placed.hold.author, *placed.outlasted)}
        names = {order.author} & authors or {name for name in authors if speaks_for(order.author, name)}
        own = [placed for placed in every if placed.hold.author in names]
        if any(placed.hold.is_veto for placed in own):
            return [placed for placed in every if placed.hold.author in (*names, AGENT)]
        return own if names else list(every)

    def release(self, order: Hold, position: int) -> None:
        """No retraction brings back a veto of those whose word it lifts."""
        lifted = self.released_by(order)
        self.lift(order.name, lifted, position)
        self.forget_ended(
            order.name, lambda veto: any(placed.hold.author == veto.author for placed in lifted)
        )

    def forget_ended(self, name: str, is_void: Callable[[Hold], bool]) -> None:
        if kept := tuple(ended for ended in self.ended_vetoes.get(name, ()) if not is_void(ended.veto)):
            self.ended_vetoes[name] = kept
        else:
            self.ended_vetoes.pop(name, None)

    def set_mode(self, order: SetMode, position: int) -> None:
        self.modes[order.kind], self.set_at[mode_name(order.kind)] = order, position

    def prefix_of(self, name: str) -> int:
        """The earliest prefix that shows a switch as it now stands."""
        return max(self.set_at.get(name, 0), self.generation_at)

    def shown_stops(self) -> list[Stop]:
        """Returns each stop with the `prefix` by which a resume lifts it, and no newer one."""
        return [replace(stop, prefix=max(stop.prefix or 0, self.generation_at)) for stop in self.stops]

    def with_prefix(self, hold: Hold) -> Hold:
        """As it is shown to people: with the `prefix` by which an order lifts it and no newer one."""
        return replace(hold, prefix=self.prefix_of(hold.name))

    def check_prefix(self, order: Stop | Hold | SetMode, clock: Clock) -> None:
        """Refuses an order that would lift something which its sender may not have seen."""
        if order.prefix is None:
            return
        if isinstance(order, Stop) and self.unseen_stop:
            raise Refusal("stale", "the gates stopped all actions meanwhile: look, and order again")
        if cause := self._doubt_about(order, order.prefix, clock):
            needed, restraints = self._prefixes(order)[-1], self._restraints(order)
            whose = "".join(
                f" {old.author}'s order ({old.reason or 'no reason given'}) is in force."
                for old in restraints
            )
            if isinstance(order, Hold) and order.held:
                cause = f"this hold would end your standing one sooner, and {cause}"
            raise Refusal(
                "stale", f"{cause}.{whose} If you mean it, order again with `prefix` {needed}", needed
            )

    def _doubt_about(self, order: Stop | Hold | SetMode, prefix: int, clock: Clock) -> str | None:
        prefixes = self._prefixes(order)
        if prefix < self.generation_at:
            return f"the cluster was recovered or restored after position {prefix}"
        if prefix < prefixes[0]:
            return f"someone set this after position {prefix}"
        if order.saw == "nothing" and self._lifts_any(order):
            return "with no prefix, this may have been sent before what it would lift"
        # A recovered log grows past the positions that it lost, so a number alone may be of either history.
        is_old = prefix not in prefixes and clock.age_s(prefix) > LAG_S_MAX
        if order.saw == "prefix" and self.generation_at and is_old:
            return f"the cluster was recovered or restored, and prefix {prefix} may be from before that"
        return None

    def _prefixes(self, order: Stop | Hold | SetMode) -> list[int]:
        """Lists the prefixes that are shown with what an order would lift, the earliest first."""
        if isinstance(order, Stop):
            meant = self._meant_by(order, self.shown_stops())
            return [stop.prefix or 0 for stop in meant] or [self.generation_at]
        shown = self.prefix_of(mode_name(order.kind) if isinstance(order, SetMode) else order.name)
        if isinstance(order, Hold) and order.placed_by is not None:
            # It names whose it lifts, so what other people have done there since is no matter.
            lifted = self.released_by(order)
            if lifted and not any(placed.hold.is_veto for placed in lifted):
                return [max(self.generation_at, *(placed.position for placed in lifted)), shown]
        return [shown]

    def _lifts_any(self, order: Stop | Hold | SetMode) -> bool:
        if isinstance(order, SetMode):
            old = self.modes.get(order.kind)
            return old is not None and _FREEDOM[order.mode] > _FREEDOM[old.mode]
        return bool(self._restraints(order))

    def _restraints(self, order: Stop | Hold | SetMode) -> Sequence[Switch]:
        """Lists the orders in force on the same switch that hold the agent back."""
        if isinstance(order, SetMode):
            old = self.modes.get(order.kind)
            return [old] if old and old.mode != "live" else []
        if isinstance(order, Stop):
            return self._meant_by(order, self.stops)
        if order.held:
            return [placed.hold for placed in self.holds.get(order.name, ()) if is_repeat(placed.hold, order)]
        return [placed.hold for placed in self.holds.get(order.name, ())[-1:]]


def mode_name(kind: str) -> str:
    return f"mode {kind}"


def check_tenants(
    actuators: Iterable[str | None], source: str | None, has_tenants_by_label: bool = False
) -> None:
    """Refuses settings under which the Kubernetes actuator could throttle the wrong namespace."""
    if not any(actuator and actuator.startswith(kubernetes.PREFIX) for actuator in actuators):
        return
    cause = "the Kubernetes actuator takes a tenant's name for a namespace"
    if source and source.startswith(kubernetes.PREFIX) and "tenant" in parse_qs(source.partition("?")[2]):
        raise InvalidInput(
            f"{cause}, but tenant= in the inventory's source names tenants by a label:"
            " take tenant= out, or use a webhook actuator"
        )
    if has_tenants_by_label:
        raise InvalidInput(
            f"{cause}, so it cannot go with tenants that a label names (`by_label` in the inventory):"
            " make each tenant a namespace and let the others leave, or use a webhook actuator"
        )
