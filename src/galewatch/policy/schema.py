"""The policy file's shape. `docs/policy.md` is its reference, and `default.yaml` an example."""

import math
from collections.abc import Iterable, Mapping
from fractions import Fraction
from functools import cache, cached_property
from typing import Annotated, Literal, get_args

import msgspec
from msgspec import UNSET, Meta, UnsetType, field
from msgspec.structs import replace

from galewatch.matchers import compiled
from galewatch.policy.source_labels import may_match, other_values

Subject = Literal["host", "tenant", "service", "instance"]
Target = Literal["host", "tenant", "service"]
Params = dict[str, str | float]

SECONDS_MAX = 10 * 366 * 86_400
COUNT_MAX = 1000
SETTLES_S = 60.0
OUT_OF_MAX = 64
QUERY_EVERY_S = 15.0

# Every text, number and list has a bound, which also keeps out infinity and NaN.
Name = Annotated[str, Meta(min_length=1, max_length=256)]
ACTUATOR_NAME = "[A-Za-z0-9][A-Za-z0-9_-]{0,39}"
"""Short and plain, since it becomes part of the name of a file of credentials."""
Text = Annotated[str, Meta(max_length=1024)]
Number = Annotated[float, Meta(ge=-1e300, le=1e300)]
Seconds = Annotated[float, Meta(gt=0, le=SECONDS_MAX)]
Span = Annotated[float, Meta(ge=0, le=SECONDS_MAX)]
Share = Annotated[float, Meta(ge=0, le=1)]
Count = Annotated[int, Meta(ge=1, le=COUNT_MAX)]
MatcherTexts = Annotated[tuple[Text, ...], Meta(max_length=32)]
Kinds = Annotated[tuple[str, ...], Meta(min_length=1, max_length=COUNT_MAX)]
Day = Literal["mon", "tue", "wed", "thu", "fri", "sat", "sun"]


def inexact(param: str | float | None) -> str:
    """Why a parameter may not be the number that was written, if so. Numbers are kept as doubles."""
    is_too_long = isinstance(param, float) and abs(param) >= 2**53
    return "a number this long would lose digits, so declare the parameter as text, in quotes" * is_too_long


@cache
def share_of(share: float, count: int) -> int:
    """The share as it was written, rounded down: 0.15 of 20 is 3, though the doubles' product may be less."""
    return math.floor(Fraction(str(share)) * count)


class Declared(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    pass


class Signal(Declared, frozen=True, dict=True):
    about: Subject | Literal["site"] = field(name="of")
    role: Literal["sample", "fact", "deploy"] = "sample"
    metric: Name | None = None
    """The name that is sent. By default it is the signal's own."""
    where: MatcherTexts = ()
    """It reads only the series whose labels, as they were sent, match."""
    rate_s: Seconds | None = None
    """It reads a counter, and its value is the increase per second over this long."""
    pattern: Annotated[str, Meta(min_length=1, max_length=1024)] | None = None
    """It reads texts, and its value is how many contained this regex in the last `within_s`."""
    within_s: Seconds | None = None
    query: Annotated[str, Meta(min_length=1, max_length=16_000)] | None = None
    """Its samples are the answers to this PromQL query, which is sent every `every_s`."""
    every_s: Annotated[float, Meta(ge=1, le=SECONDS_MAX)] | None = None
    split_by: tuple[str, ...] = ()
    """Never in a file. For a pattern: the labels that parameters name, which alone tell its series apart."""

    @cached_property
    def of(self) -> Subject:
        """The sort of subject that has its series. A site's are its stand-in's: see `sites/stand_ins.py`."""
        return "tenant" if self.about == "site" else self.about

    @property
    def is_of_site(self) -> bool:
        return self.about == "site"

    @property
    def window_s(self) -> float:
        """How far back the events may lie that one of its values is worked out from. 0 for most signals."""
        return 1.25 * self.rate_s if self.rate_s else self.within_s or 0.0


class Threshold(Declared, frozen=True):
    above: Number | None = None
    below: Number | None = None

    def met_by(self, value: float) -> bool:
        if self.above is not None:
            return value > self.above
        return self.below is not None and value < self.below

    def is_met_sooner_than(self, other: "Threshold") -> bool:
        """Says whether every value that meets the other meets this one, and some more do."""
        if self.above is not None and other.above is not None:
            return self.above < other.above
        return self.below is not None and other.below is not None and self.below > other.below

    def implies(self, other: "Threshold") -> bool:
        """Says whether every value that meets this one meets the other."""
        return (self.above, self.below) == (other.above, other.below) or other.is_met_sooner_than(self)


class Clearing(Threshold, frozen=True):
    """Its `samples` and `for_s` replace the condition's, for clearing only."""

    samples: Count | None = None
    for_s: Span | None = None


class Override(Declared, frozen=True):
    select: MatcherTexts
    fires: Threshold | None = None
    clears: Clearing | None = None


class Condition(Declared, frozen=True):
    signal: str = ""
    fires: Threshold = Threshold()
    clears: Clearing = Clearing()
    samples: Count = 3
    reset_by_deploy: bool = False
    for_s: Span = 0.0
    """A run must also span this long, by its samples' `ts`."""
    out_of: Annotated[int, Meta(ge=1, le=OUT_OF_MAX)] | None = None
    """It fires when `samples` of the last so many are bad."""
    overrides: Annotated[tuple[Override, ...], Meta(max_length=100)] = ()
    """The first that selects a subject holds for it."""
    silent_for_s: Seconds | None = None
    """In place of `fires` and `clears`: it fires when a subject is silent this long while others report."""
    any: Annotated[tuple[str, ...], Meta(max_length=32)] = ()
    """In place of all else: it fires while one of these conditions does. The parser then fills in `signal`
    with the first one's, whose series stand for the subjects, and `reset_by_deploy` if any has that."""

    def alternatives(self) -> list["Condition"]:
        """Itself, and then what each override makes of it."""
        return [
            replace(self, fires=one.fires or self.fires, clears=one.clears or self.clears, overrides=())
            for one in (Override(()), *self.overrides)
        ]

    def choice_for(self, labels: Mapping[str, str]) -> int:
        """Returns which of its `alternatives` holds for a subject with these labels.

        If labels in doubt leave two, it is the one that fires sooner. So a fault that either would show makes
        a need, which the gate blocks and pages until the doubt is settled.
        """
        choice = self._first_selecting(labels)
        if self.overrides and (others := other_values(labels)):
            other, rules = self._first_selecting({**labels, **others}), self.alternatives()
            if rules[other].fires.is_met_sooner_than(rules[choice].fires):
                return other
        return choice

    def may_clear_wrongly(self, labels: Mapping[str, str]) -> bool:
        """Says whether a value may pass for healthy by `choice_for`, and not by one reading of the labels."""
        rules = self.alternatives()
        taken = rules[self.choice_for(labels)]
        return not all(
            rule.fires.implies(taken.fires) and taken.clears.implies(rule.clears)
            for rule in (
                rules[self._first_selecting(one)] for one in (labels, {**labels, **other_values(labels)})
            )
        )

    def _first_selecting(self, labels: Mapping[str, str]) -> int:
        return next((at for at, one in enumerate(self.overrides, 1) if compiled(one.select).match(labels)), 0)


class Premise(Declared, frozen=True):
    condition: str
    state: Literal["firing", "clear"] = field(name="is")
    on_more_than: Annotated[float, Meta(ge=0, lt=1)] = 0.5
    """For a condition on instances: the share of the target's instances. Otherwise there is only one."""


class Caution(Declared, frozen=True):
    """A declared look-alike: the gate holds the action back, whatever the votes."""

    because: Text
    fact: str | None = None
    equals: Number = 1.0
    failing_before_deploy: str | None = None


class Param(Declared, frozen=True):
    value: Text | Number | None = None
    tolerance: Annotated[float, Meta(ge=0, le=1e300)] = 0.0
    label: Name | None = None
    """In place of `value`: it is this label's, on a firing series of the first premise."""


class Action(Declared, frozen=True, dict=True):
    aimed_at: Subject = field(name="target")
    when: Annotated[list[Premise], Meta(min_length=1, max_length=32)]
    unless: Annotated[list[Caution], Meta(max_length=32)] = []
    undoes: str | None = None
    reverts_deploy_within_s: Seconds | None = None
    params: Annotated[dict[Name, Param], Meta(max_length=32)] = {}
    second_group: bool = False
    timeout_s: Seconds = 600.0
    stays_in_service: bool = False
    """The target goes on serving under this action. It then needs no cap, and `keep` rules count on it."""
    notes: Annotated[str, Meta(max_length=4000)] = ""
    """From the runbook, for a model that reasons about this action."""
    actuator: Annotated[str, Meta(pattern=rf"^{ACTUATOR_NAME}(?!\n)$")] | None = None
    """The NAME of the setting `actuator.NAME`. Without one, the kind goes to the setting `actuator`."""
    select: MatcherTexts = ()
    """The agent takes it only on targets whose labels match."""
    settles_s: Span | None = None
    """If it is given, the kind is not taken again until the last one has been judged."""
    after: str | None = None
    """The step before it in a ladder."""
    verb: Name | None = None
    """What Kubernetes does for it. By default, its own name."""
    runbook_url: Annotated[str, Meta(pattern=r"^https?://\S+(?!\n)$", max_length=1000)] | UnsetType = UNSET
    severity: Literal["critical", "error", "warning", "info"] | UnsetType = UNSET
    """Pages about it carry these two. Unless they are given they are not encoded, so 0.9.0 can read it."""

    @cached_property
    def target(self) -> Target:
        """What rules and holds count. An action on an instance is one on its service."""
        return "service" if self.aimed_at == "instance" else self.aimed_at

    @property
    def fails_on_hosts(self) -> bool:
        """Tells whether a failed rack can explain its symptom. Only the replicas say so of a deploy's."""
        return self.aimed_at != "tenant" and not self.reverts_deploy_within_s

    @property
    def takes_host_out(self) -> bool:
        return self.target == "host" and not (self.stays_in_service or self.undoes)

    @property
    def settling_s(self) -> float:
        """How long after its end an action is judged."""
        return SETTLES_S if self.settles_s is None else self.settles_s

    def selects(self, labels: Mapping[str, str]) -> bool:
        """A target that may match has a need, so that the gate can hold it back and page (`doubts.py`)."""
        return may_match(compiled(self.select), labels)

    def is_alike(self, ours: Params, theirs: Params) -> bool:
        """Whether two sets of parameters mean the same action."""

        def is_close(name: str) -> bool:
            one, other = ours[name], theirs[name]
            if isinstance(one, str) or isinstance(other, str) or name not in self.params:
                return one == other
            return abs(one - other) <= self.params[name].tolerance

        return ours == theirs or (ours.keys() == theirs.keys() and all(map(is_close, ours)))


class HoldDown(Declared, frozen=True, tag="hold_down"):
    seconds: Span
    actions: Kinds | None = None
    """The only kinds that it counts and blocks."""


class Exclusive(Declared, frozen=True, tag="exclusive"):
    actions: tuple[str, str]


class PerLabel(Declared, frozen=True):
    """Divides targets into pools by the value of a label. Those that lack it are one more pool."""

    label: Name


Per = Literal["rack", "site", "fleet"] | PerLabel


class Budget(Declared, frozen=True, tag="budget"):
    action: str
    per: Per
    share: Share
    at_least: Annotated[int, Meta(ge=0, le=10**9)] = 0
    within_s: Seconds | None = None
    """Counts the actions that were taken in this long, instead of those that are in force."""
    page: bool = False

    def limit(self, targets: int) -> int:
        """Returns how many places it has in a pool of so many targets."""
        return max(self.at_least, share_of(self.share, targets))


class Keep(Declared, frozen=True, tag="keep"):
    action: str
    hosts: Count = 1


class Rate(Declared, frozen=True, tag="rate"):
    times: Count
    per_s: Seconds
    same_params: bool = False
    actions: Kinds | None = None


class Window(Declared, frozen=True, tag="window"):
    actions: Kinds
    zone: Name
    days: Annotated[tuple[Day, ...], Meta(min_length=1, max_length=7)] = get_args(Day)
    opens: Text = field(name="from", default="00:00")
    closes: Text = field(name="to", default="00:00")
    forbids: bool = False
    select: MatcherTexts = ()
    zone_data: bytes = b""
    """Never in a file. See `windows.py`."""


class Brake(Declared, frozen=True, omit_defaults=True, tag="brake"):
    """Defaults are left out when it is stored, so that 0.9.0 can read one that has no `per`."""

    actions: Kinds
    condition: str
    min_healthy: Annotated[float, Meta(gt=0, le=1)]
    """It blocks while the condition is clear on less than this share of the selected subjects."""
    select: MatcherTexts = ()
    lifts_after_s: Span = 60.0
    """Afterwards, enough must be healthy for this long."""
    per: Per = "site"
    """Each such pool of subjects is judged by itself, and blocks only its own targets."""


class WaitFor(Declared, frozen=True, tag="wait_for"):
    actions: Kinds
    """At each site the agent takes only one of these at a time."""
    condition: str
    """It is on a signal `of: site`, and must be healthy again before the next."""
    pages_after_s: Span = 3600.0
    """A need pages once it has waited this long, with none of the actions ending at its site."""


Rule = Brake | HoldDown | Exclusive | Budget | Keep | Rate | Window | WaitFor


class Labels(Declared, frozen=True):
    """Where Prometheus, OTLP and Alertmanager input names its subject: the first label present wins."""

    service: list[str] = field(default_factory=lambda: ["service", "service.name"])
    host: list[str] = field(default_factory=lambda: ["host", "host.name"])
    tenant: list[str] = field(default_factory=lambda: ["tenant"])
    replica: list[str] = field(default_factory=lambda: ["prometheus_replica", "__replica__"])
    signals: dict[str, str] = {}
    node: list[str] = field(default_factory=lambda: ["node", "k8s.node.name", "kubernetes_node"])
    """This and the next three are read where `service`, `host` or `tenant` is missing."""
    address: list[str] = field(default_factory=lambda: ["instance"])
    namespace: list[str] = field(
        default_factory=lambda: [
            "exported_namespace",
            "namespace",
            "k8s.namespace.name",
            "kubernetes_namespace",
        ]
    )
    pod: list[str] = field(
        default_factory=lambda: ["exported_pod", "pod", "k8s.pod.name", "kubernetes_pod_name"]
    )
    device: list[str] = field(
        default_factory=lambda: [
            *("gpu", "gpu_id", "gpu_uuid", "UUID", "uuid", "accelerator_id", "neuron_device_index", "hw.id"),
            *("device", "disk", "serial", "serial_number", "pci_bus_id", "pciAddr"),
        ]
    )
    """A host's series with one of these is about that device, whichever workload it names as its user."""


def counted_kinds(budget: Budget, rules: Iterable[Rule]) -> set[str]:
    """Kinds that `keep` rules guard are ways of draining a host, and share their budgets."""
    kept = {rule.action for rule in rules if isinstance(rule, Keep)}
    return kept if budget.action in kept else {budget.action}


def bears_on(rule: Rule, kind: str, rules: Iterable[Rule]) -> bool:
    """`rules` are all of its policy's."""
    if isinstance(rule, Budget):
        return kind in counted_kinds(rule, rules)
    if isinstance(rule, Keep):
        return kind == rule.action
    return rule.actions is None or kind in rule.actions


def awaited_kinds(rule: WaitFor, policy: "Policy") -> set[str]:
    """Returns the kinds whose ends the rule waits for, which are its own and their undos."""
    return {*rule.actions, *filter(None, map(policy.undo_of, rule.actions))}


class Policy(Declared, frozen=True):
    format: Literal[1]
    signals: Annotated[dict[Name, Signal], Meta(max_length=COUNT_MAX)]
    conditions: Annotated[dict[Name, Condition], Meta(max_length=COUNT_MAX)]
    actions: Annotated[dict[Name, Action], Meta(max_length=COUNT_MAX)]
    rules: Annotated[dict[Name, Rule], Meta(max_length=COUNT_MAX)] = {}
    unknown_after_s: Seconds = 120.0
    labels: Labels = Labels()
    scrape_interval_s: Annotated[float, Meta(gt=0, le=3600)] | None = None
    """How often Prometheus scrapes. If neither this nor discovery tells, a minute is assumed."""
    resolved_for_s: Annotated[float, Meta(ge=0, le=86400)] = 300.0
    """How long an alert must stay resolved before it supports an undo, or ends a look-alike."""
    follow_exporters: bool | Literal["always"] = True
    """Whether a host's exporter at a new address may end a symptom or a look-alike that the old one began.
    `true` needs `up` to show that the old one has gone. `always` declares one exporter a host instead."""

    def members(self, condition: str) -> tuple[str, ...]:
        """The conditions with thresholds that one stands for. Most stand for themselves."""
        return self.conditions[condition].any or (condition,)

    def named_actuators(self) -> dict[str, str]:
        """The setting `actuator.NAME` of each kind that has one. An undo has that of its action."""
        names = {kind: self.actions[one.undoes or kind].actuator for kind, one in self.actions.items()}
        return {kind: f"actuator.{name}" for kind, name in names.items() if name}

    def steps_before(self, kind: str) -> list[str]:
        """The nearest first. In a cycle, which is refused, it ends where it would repeat."""
        steps: list[str] = []
        while kind in self.actions and (after := self.actions[kind].after) is not None and after not in steps:
            steps.append(kind := after)
        return steps

    def undo_of(self, kind: str) -> str | None:
        """The action that ends `kind`. An action that has one stays in force until then."""
        return next((name for name, action in self.actions.items() if action.undoes == kind), None)
