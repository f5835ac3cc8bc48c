"""The policy language as `docs/policy.md` describes it, and the reference world's policy in it.

The product has its own parser and its own default policy, so a mistake in either shows as a disagreement.
"""

import math
from collections.abc import Iterator, Mapping
from datetime import datetime, timedelta
from fractions import Fraction
from functools import cache
from typing import Literal, NamedTuple
from zoneinfo import ZoneInfo

import msgspec
from msgspec import field
from msgspec.structs import asdict, replace

from galewatch_lab.check.matchers import matches

Listed = Literal["host", "tenant", "service"]
Target = Listed | Literal["site"]
"""No action is aimed at a site, and the inventory lists none. Only `wait_for` reads a site's signals."""
Owner = Literal["host", "tenant", "service", "site", "instance"]
Params = dict[str, str | float]
Item = tuple[tuple[str, str], ...]
"""The parameters that tell a kind's needs on one target apart, sorted by name. Most kinds have none."""
WINDOW = 4
"""The last few samples, among which a late one takes its place and a repeat is recognised."""
LATE_S = 15.0
"""A series whose newest sample arrived later than this may be behind."""
DAYS = "mon", "tue", "wed", "thu", "fri", "sat", "sun"


class _Declared(msgspec.Struct, frozen=True, omit_defaults=True):
    """Encoded as JSON, it is a policy file."""


class Signal(_Declared, frozen=True):
    of: Owner
    role: Literal["sample", "fact", "deploy"] = "sample"
    metric: str | None = None
    where: tuple[str, ...] = ()
    rate_s: float | None = None
    pattern: str | None = None
    within_s: float | None = None

    @property
    def is_plain(self) -> bool:
        """Whether it takes all events of its name, as they are."""
        return self == Signal(self.of, self.role)

    @property
    def looks_back_s(self) -> float:
        """How old the events may be that one of its values rests on."""
        return 1.25 * self.rate_s if self.rate_s else self.within_s or 0

    def takes(self, labels: Mapping[str, str]) -> bool:
        return matches(self.where, labels)


class Threshold(_Declared, frozen=True):
    above: float | None = None
    below: float | None = None
    samples: int | None = None
    """Only in `clears`, as is the next."""
    for_s: float | None = None

    @property
    def interval(self) -> tuple[float, float]:
        """The values that meet it lie strictly between these."""
        return -math.inf if self.above is None else self.above, math.inf if self.below is None else self.below


class Override(_Declared, frozen=True):
    select: tuple[str, ...]
    fires: Threshold | None = None
    clears: Threshold | None = None


class Run(NamedTuple):
    """What it takes to change a condition's state."""

    samples: int
    span_s: float


class Condition(_Declared, frozen=True, cache_hash=True):
    signal: str = ""
    fires: Threshold = Threshold()
    clears: Threshold = Threshold()
    samples: int = 3
    reset_by_deploy: bool = False
    for_s: float = 0
    out_of: int | None = None
    overrides: tuple[Override, ...] = ()
    any: tuple[str, ...] = ()
    silent_for_s: float | None = None

    @property
    def firing_run(self) -> Run:
        return Run(self.samples, self.for_s)

    @property
    def clearing_run(self) -> Run:
        own = self.clears
        return Run(own.samples or self.out_of or self.samples, self.for_s if own.for_s is None else own.for_s)

    @property
    def is_plain(self) -> bool:
        """Whether `samples` in a row change its state, both ways."""
        return not (self.out_of or self.silent_for_s) and self.firing_run == self.clearing_run == (
            self.samples,
            0,
        )

    def alternatives(self) -> list["Condition"]:
        """All that it may be for some subject."""
        if not self.overrides:
            return [self]
        return [self._under(override) for override in (*self.overrides, Override(()))]

    def for_labels(self, labels: Mapping[str, str]) -> "Condition":
        return self._under(next((one for one in self.overrides if matches(one.select, labels)), Override(())))

    def _under(self, override: Override) -> "Condition":
        return replace(
            self, fires=override.fires or self.fires, clears=override.clears or self.clears, overrides=()
        )


class Premise(_Declared, frozen=True):
    condition: str
    state: Literal["firing", "clear"] = field(name="is")
    on_more_than: float = 0.5


class LookAlike(_Declared, frozen=True):
    because: str
    fact: str | None = None
    equals: float = 1
    failing_before_deploy: str | None = None


class Param(_Declared, frozen=True):
    value: str | float = ""
    tolerance: float = 0
    label: str | None = None


class Kind(_Declared, frozen=True):
    """A kind of action."""

    aimed_at: Listed | Literal["instance"] = field(name="target")
    when: list[Premise]
    unless: list[LookAlike] = []
    undoes: str | None = None
    reverts_deploy_within_s: float | None = None
    params: dict[str, Param] = {}
    second_group: bool = False
    stays_in_service: bool = False
    select: tuple[str, ...] = ()
    settles_s: float | None = None
    after: str | None = None
    verb: str | None = None

    @property
    def target(self) -> Listed:
        return "service" if self.aimed_at == "instance" else self.aimed_at

    @property
    def labels(self) -> dict[str, str]:
        """By the parameter that takes each."""
        return {name: param.label for name, param in self.params.items() if param.label}

    @property
    def settling_s(self) -> float:
        return 60 if self.settles_s is None else self.settles_s

    @property
    def symptom(self) -> list[Premise]:
        return [premise for premise in self.when if premise.state == "firing"] or self.when

    @property
    def has_joint_symptom(self) -> bool:
        """Whether, once several premises have fired, it lasts as long as any of them."""
        firing = [premise for premise in self.when if premise.state == "firing"]
        return len(firing) > 1 and self.undoes is None and self.reverts_deploy_within_s is None

    def is_alike(self, right: Params, given: Params) -> bool:
        def is_close(name: str) -> bool:
            one, other = right[name], given[name]
            if isinstance(one, int | float) and isinstance(other, int | float):
                return abs(one - other) <= self.params[name].tolerance
            return bool(one == other)

        return right.keys() == given.keys() and all(map(is_close, right))


class Narrowed(Kind, frozen=True, kw_only=True):
    """A kind, as it applies to one item."""

    item: Item
    own_labels: dict[str, str]
    """Those of the item's series."""
    own_instance: tuple[str, str | None] | None
    """Its host and its id. An entry of `hosts` has none."""
    own_condition: str
    """The one that is read on those series alone."""
    taken_at: int | None = None
    """For an outcome: if its instance has left, those that joined after this position stand in."""

    def is_guarded_by(self, condition: str) -> bool:
        """Whether a premise's condition can only hold the action back, and is no part of its symptom."""
        return not self.undoes and all(premise.condition != condition for premise in self.symptom)


class Remedy(NamedTuple):
    """What is needed, in force, vetoed and judged as one."""

    kind: str
    item: Item = ()

    def of_kind(self, kind: str | None) -> "Remedy":
        return Remedy(kind or "", self.item)

    def overlaps(self, other: "Remedy") -> bool:
        """Whether their items agree on the parameters that they share."""
        theirs = dict(other.item)
        return all(theirs.get(name, value) == value for name, value in self.item)


class HoldDown(_Declared, frozen=True, tag="hold_down"):
    seconds: float
    actions: tuple[str, ...] | None = None


class Exclusive(_Declared, frozen=True, tag="exclusive"):
    actions: tuple[str, str]


class ByLabel(_Declared, frozen=True):
    label: str


Per = Literal["rack", "site", "fleet"] | ByLabel
SITE_LABEL = "galewatch.io/site"


def pool_of(per: Per, labels: dict[str, str]) -> str | None:
    """Returns the pool of a subject with these labels. None is the whole fleet."""
    if per == "fleet":
        return None
    return labels.get(per.label if isinstance(per, ByLabel) else SITE_LABEL if per == "site" else per, "")


class Budget(_Declared, frozen=True, tag="budget"):
    action: str
    per: Per
    share: float
    at_least: int = 0
    within_s: float | None = None
    page: bool = False

    def limit(self, count: int) -> int:
        """Gives its places among so many targets."""
        return max(self.at_least, share_of(self.share, count))


class Keep(_Declared, frozen=True, tag="keep"):
    action: str
    hosts: int = 1


class Rate(_Declared, frozen=True, tag="rate"):
    times: int
    per_s: float
    same_params: bool = False
    actions: tuple[str, ...] | None = None


class Window(_Declared, frozen=True, tag="window"):
    actions: tuple[str, ...]
    zone: str
    days: tuple[str, ...] = DAYS
    opens: str = field(name="from", default="00:00")
    closes: str = field(name="to", default="00:00")
    forbids: bool = False
    select: tuple[str, ...] = ()

    def allows(self, time: float) -> bool:
        now = datetime.fromtimestamp(time, ZoneInfo(self.zone))
        clock = f"{now:%H:%M}"
        if self.opens < self.closes:
            is_inside = self.opens <= clock < self.closes
        else:
            is_inside = not self.closes <= clock < self.opens
        opened = now.date() - timedelta(days=clock < self.opens)
        return (is_inside and DAYS[opened.weekday()] in self.days) != self.forbids


class Brake(_Declared, frozen=True, tag="brake"):
    actions: tuple[str, ...]
    condition: str
    min_healthy: float
    select: tuple[str, ...] = ()
    lifts_after_s: float = 60
    per: Per = "site"


class WaitFor(_Declared, frozen=True, tag="wait_for"):
    actions: tuple[str, ...]
    condition: str
    pages_after_s: float = 3600


Rule = Brake | HoldDown | Exclusive | Budget | Keep | Rate | WaitFor | Window


def covers(rule: Brake | HoldDown | Rate | Window, *kinds: str) -> bool:
    return rule.actions is None or set(kinds) <= set(rule.actions)


class Policy(_Declared, frozen=True):
    format: Literal[1]
    signals: dict[str, Signal]
    conditions: dict[str, Condition]
    actions: dict[str, Kind]
    rules: dict[str, Rule] = {}
    unknown_after_s: float = 120
    scrape_interval_s: float | None = None
    resolved_for_s: float = 300
    follow_exporters: bool | Literal["always"] = True

    @property
    def interval_s(self) -> float:
        """Of a series that came by remote write. Unless it is declared, Prometheus's default is assumed."""
        return self.scrape_interval_s or min(60, self.unknown_after_s / 2)

    @property
    def hold_down_s(self) -> float:
        """The longest."""
        return self.hold_down_among()

    def hold_down_among(self, *kinds: str) -> float:
        rules = (rule for rule in self.rules.values() if isinstance(rule, HoldDown))
        return max((rule.seconds for rule in rules if covers(rule, *kinds)), default=0)

    def members(self, condition: str) -> tuple[str, ...]:
        """Those of an `any`, or else the condition itself."""
        return self.conditions[condition].any or (condition,)

    def conditions_of(self, *premises: Premise) -> Iterator[Condition]:
        """Those with a signal that they rest on, in each form that overrides give them."""
        for premise in premises:
            for member in self.members(premise.condition):
                yield from self.conditions[member].alternatives()

    def premises(self) -> list[Premise]:
        """Of all kinds. A brake or a wait is like a premise that its condition is clear."""
        return [premise for kind in self.actions.values() for premise in kind.when] + self.braking()

    def braking(self) -> list[Premise]:
        rules = (rule for rule in self.rules.values() if isinstance(rule, Brake | WaitFor))
        return [Premise(rule.condition, "clear") for rule in rules]

    @property
    def waits(self) -> dict[str, WaitFor]:
        return {name: rule for name, rule in self.rules.items() if isinstance(rule, WaitFor)}

    def item_names(self, kind: str) -> set[str]:
        """An undo has those of its action."""
        source = self.actions[self.actions[kind].undoes or kind]
        return {*source.labels, *("host", "instance") * (source.aimed_at == "instance")}

    def remedy(self, kind: str, params: Mapping[str, object]) -> Remedy:
        return Remedy(
            kind, tuple((name, str(params.get(name, ""))) for name in sorted(self.item_names(kind)))
        )

    def kind_of(self, remedy: Remedy, taken_at: int | None = None) -> Kind:
        kind = self.actions[remedy.kind]
        if not remedy.item:
            return kind
        source, values = self.actions[kind.undoes or remedy.kind], dict(remedy.item)
        return Narrowed(
            **asdict(kind),
            item=remedy.item,
            own_labels={label: values.get(name, "") for name, label in source.labels.items()},
            own_instance=(values["host"], values["instance"] or None)
            if source.aimed_at == "instance"
            else None,
            own_condition=source.when[0].condition,
            taken_at=taken_at,
        )

    def host_of(self, remedy: Remedy) -> str | None:
        """Of the instance that it is aimed at."""
        kind = self.kind_of(remedy) if remedy.item else None
        return kind.own_instance[0] if isinstance(kind, Narrowed) and kind.own_instance else None

    def ladder_of(self, kind: str) -> list[str]:
        """Its steps in order, or none if this kind is no step."""
        following = {each.after: name for name, each in self.actions.items() if each.after}
        while kind in self.actions and (before := self.actions[kind].after):
            kind = before
        steps = [kind]
        while steps[-1] in following:
            steps.append(following[steps[-1]])
        return steps if len(steps) > 1 else []

    def is_patient(self, kind: str) -> bool:
        """Whether it is not taken again until the last one has been judged."""
        return self.actions[kind].settles_s is not None or bool(self.ladder_of(kind))

    def clears_unseen(self, premise: Premise) -> bool:
        """Whether it can become clear with no healthy sample: by a deploy, or as instances come and go."""
        members = map(self.conditions.__getitem__, self.members(premise.condition))
        return any(each.reset_by_deploy or self.signals[each.signal].of == "instance" for each in members)

    def undo_of(self, kind: str) -> str | None:
        return next((name for name, other in self.actions.items() if other.undoes == kind), None)

    def takes_out(self, name: str) -> bool:
        kind = self.actions[name]
        return kind.target == "host" and not kind.undoes and not kind.stays_in_service

    def has_one_effect(self, name: str) -> bool:
        """Whether it drains or throttles its whole target, whichever item it is for."""
        kind = self.actions[name]
        return (kind.target, kind.verb or name) in (("host", "drain_host"), ("tenant", "throttle_tenant"))

    def shuts_off(self, name: str) -> bool:
        """Whether it leaves a host drained, or a tenant throttled, until something undoes that."""
        return self.has_one_effect(name) or (self.takes_out(name) and self.undo_of(name) is not None)

    def rivals_of(self, name: str) -> list[str]:
        """The other kinds that have the same effect on its target."""
        others = self.kinds_on(self.actions[name].target) if self.shuts_off(name) else []
        return [other for other in others if other != name and self.shuts_off(other)]

    def doing_the_same_as(self, name: str) -> list[str]:
        """The other kinds that a veto on this one binds: all rollbacks, or those with its verb."""

        def deed(each: str) -> object:
            kind = self.actions[each]
            if kind.undoes or kind.reverts_deploy_within_s:
                return each if kind.undoes else None
            by = kind.params["by"].value if (kind.verb or each) == "scale" and "by" in kind.params else 0
            return kind.aimed_at, kind.verb or each, not isinstance(by, str) and by < 0

        others = self.kinds_on(self.actions[name].target)
        return [other for other in others if other != name and deed(other) == deed(name)]

    def kinds_on(self, target: Target) -> list[str]:
        return [name for name, kind in self.actions.items() if kind.target == target]


def less_jitter(span_s: float) -> float:
    """Gives the least time that scrapes may span which are meant to span this long."""
    return span_s - max(0.01 * span_s, min(0.1 * span_s, 0.1))


@cache
def share_of(share: float, count: int) -> int:
    """Rounded down, from the share as it was written: 0.15 of 20 is 3, whatever doubles make of it."""
    numerator, denominator = _as_written(share)
    return numerator * count // denominator


@cache
def _as_written(share: float) -> tuple[int, int]:
    return Fraction(str(share)).as_integer_ratio()


def _rising(signal: str, fires: float, clears: float, reset_by_deploy: bool = False) -> Condition:
    return Condition(signal, Threshold(above=fires), Threshold(below=clears), 3, reset_by_deploy)


REFERENCE = Policy(
    format=1,
    signals={
        "error_rate": Signal("instance"),
        "latency_ms": Signal("instance"),
        "hw_errors": Signal("host"),
        "quota_used": Signal("tenant"),
        "deploy": Signal("service", "deploy"),
        "burn_in": Signal("host", "fact"),
        "launch": Signal("tenant", "fact"),
    },
    conditions={
        "service_errors": _rising("error_rate", 0.05, 0.02, reset_by_deploy=True),
        "service_slow": _rising("latency_ms", 500, 300),
        "host_faulty": _rising("hw_errors", 10, 1),
        "tenant_surge": _rising("quota_used", 1.5, 1.0),
    },
    actions={
        "drain_host": Kind(
            "host",
            [Premise("host_faulty", "firing")],
            [LookAlike("the host is under test", fact="burn_in")],
            second_group=True,
        ),
        "undrain_host": Kind(
            "host", [Premise("host_faulty", "clear")], undoes="drain_host", second_group=True
        ),
        "rollback_deploy": Kind(
            "service",
            [Premise("service_errors", "firing")],
            [LookAlike("the old version is no better", failing_before_deploy="service_errors")],
            reverts_deploy_within_s=900,
            second_group=True,
        ),
        "throttle_tenant": Kind(
            "tenant",
            [Premise("tenant_surge", "firing")],
            [LookAlike("the surge is planned", fact="launch")],
            second_group=True,
        ),
        "unthrottle_tenant": Kind(
            "tenant", [Premise("tenant_surge", "clear")], undoes="throttle_tenant", second_group=True
        ),
    },
    rules={
        "hold_down": HoldDown(30),
        "rollback_or_drain": Exclusive(("rollback_deploy", "drain_host")),
        "rack_budget": Budget("drain_host", "rack", 0.2, at_least=1),
        "fleet_budget": Budget("drain_host", "fleet", 0.15, page=True),
        "last_host": Keep("drain_host"),
        "attempts": Rate(3, 3600),
        "rollback_budget": Budget("rollback_deploy", "fleet", 0.1, at_least=4, within_s=900, page=True),
        "throttle_budget": Budget("throttle_tenant", "fleet", 0.25, at_least=2, page=True),
    },
)
