"""The policy file's shape. `docs/policy.md` is its reference, and `default.yaml` an example."""

import math
from fractions import Fraction
from functools import cache
from typing import Annotated, Literal

import msgspec
from msgspec import Meta, field

Subject = Literal["host", "tenant", "service", "instance"]
Target = Literal["host", "tenant", "service"]
Params = dict[str, str | float]

SECONDS_MAX = 10 * 366 * 86_400
COUNT_MAX = 1000

# Every text, number and list has a bound, which also keeps out infinity and NaN.
Name = Annotated[str, Meta(min_length=1, max_length=256)]
Text = Annotated[str, Meta(max_length=1024)]
Number = Annotated[float, Meta(ge=-1e300, le=1e300)]
Seconds = Annotated[float, Meta(gt=0, le=SECONDS_MAX)]
Share = Annotated[float, Meta(ge=0, le=1)]
Count = Annotated[int, Meta(ge=1, le=COUNT_MAX)]


@cache
def share_of(share: float, count: int) -> int:
    """The share as it was written, rounded down: 0.15 of 20 is 3, though the doubles' product may be less."""
    return math.floor(Fraction(str(share)) * count)


class Declared(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    pass


class Signal(Declared, frozen=True):
    of: Subject
    role: Literal["sample", "fact", "deploy"] = "sample"


class Threshold(Declared, frozen=True):
    above: Number | None = None
    below: Number | None = None

    def met_by(self, value: float) -> bool:
        if self.above is not None:
            return value > self.above
        return self.below is not None and value < self.below


class Condition(Declared, frozen=True):
    signal: str
    fires: Threshold
    clears: Threshold
    samples: Count = 3
    reset_by_deploy: bool = False


class Premise(Declared, frozen=True):
    condition: str
    state: Literal["firing", "clear"] = field(name="is")
    on_more_than: Annotated[float, Meta(ge=0, lt=1)] = 0.5
    """For a condition on instances: the share of the target's instances. Otherwise there is only one."""


class Caution(Declared, frozen=True):
    """A declared look-alike: the gate holds the action back, whatever the votes."""

    because: Text
    fact: str | None = None
    equals: Number = 1
    failing_before_deploy: str | None = None


class Param(Declared, frozen=True):
    value: Text | Number
    tolerance: Annotated[float, Meta(ge=0, le=1e300)] = 0


class Action(Declared, frozen=True):
    target: Target
    when: Annotated[list[Premise], Meta(min_length=1, max_length=32)]
    unless: Annotated[list[Caution], Meta(max_length=32)] = []
    undoes: str | None = None
    reverts_deploy_within_s: Seconds | None = None
    params: Annotated[dict[Name, Param], Meta(max_length=32)] = {}
    second_group: bool = False
    timeout_s: Seconds = 600.0
    stays_in_service: bool = False
    """For a host: it goes on serving under this action, so `keep` rules still count on it."""

    def is_alike(self, ours: Params, theirs: Params) -> bool:
        """Whether two sets of parameters mean the same action."""

        def is_close(name: str) -> bool:
            one, other = ours[name], theirs[name]
            if isinstance(one, str) or isinstance(other, str) or name not in self.params:
                return one == other
            return abs(one - other) <= self.params[name].tolerance

        return ours == theirs or (ours.keys() == theirs.keys() and all(map(is_close, ours)))


class HoldDown(Declared, frozen=True, tag="hold_down"):
    seconds: Annotated[float, Meta(ge=0, le=SECONDS_MAX)]


class Exclusive(Declared, frozen=True, tag="exclusive"):
    actions: tuple[str, str]


class Budget(Declared, frozen=True, tag="budget"):
    action: str
    per: Literal["rack", "fleet"]
    share: Share
    at_least: Annotated[int, Meta(ge=0, le=10**9)] = 0
    within_s: Seconds | None = None
    """Counts the targets that got the action in this long, instead of those that are under it."""
    page: bool = False


class Keep(Declared, frozen=True, tag="keep"):
    action: str
    hosts: Count = 1


class Rate(Declared, frozen=True, tag="rate"):
    times: Count
    per_s: Seconds
    same_params: bool = False


Rule = HoldDown | Exclusive | Budget | Keep | Rate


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


def bears_on(rule: Rule, kind: str) -> bool:
    if isinstance(rule, Exclusive):
        return kind in rule.actions
    return isinstance(rule, HoldDown | Rate) or kind == rule.action


class Policy(Declared, frozen=True):
    format: Literal[1]
    signals: Annotated[dict[Name, Signal], Meta(max_length=COUNT_MAX)]
    conditions: Annotated[dict[Name, Condition], Meta(max_length=COUNT_MAX)]
    actions: Annotated[dict[Name, Action], Meta(max_length=COUNT_MAX)]
    rules: Annotated[dict[Name, Rule], Meta(max_length=COUNT_MAX)] = {}
    unknown_after_s: Seconds = 120.0
    labels: Labels = Labels()
    scrape_interval_s: Annotated[float, Meta(gt=0, le=3600)] | None = None
    """Of Prometheus and OTLP input. Unset, it is read off the samples, and is 15 s under a recording rule."""
    resolved_for_s: Annotated[float, Meta(ge=0, le=86400)] = 300.0
    """How long an alert must stay resolved before it supports an undo."""

    def undo_of(self, kind: str) -> str | None:
        """The action that ends `kind`. An action that has one stays in force until then."""
        return next((name for name, action in self.actions.items() if action.undoes == kind), None)
