"""The policy file's shape. `docs/policy.md` is its reference, and `default.yaml` an example."""

import math
from fractions import Fraction
from functools import cache
from typing import Annotated, Literal

import msgspec
from msgspec import UNSET, Meta, UnsetType, field

Subject = Literal["host", "tenant", "service", "instance"]
Target = Literal["host", "tenant", "service"]
Params = dict[str, str | float]

Positive = Annotated[float, Meta(gt=0)]
Share = Annotated[float, Meta(ge=0, le=1)]
Count = Annotated[int, Meta(ge=1, le=1000)]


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
    above: float | None = None
    below: float | None = None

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
    """A look-alike: a reason for replicas to hold back an admissible action. The gate ignores these."""

    because: str
    fact: str | None = None
    equals: float = 1
    failing_before_deploy: str | None = None


class Param(Declared, frozen=True):
    value: str | float
    tolerance: Annotated[float, Meta(ge=0)] = 0


class Action(Declared, frozen=True):
    target: Target
    when: Annotated[list[Premise], Meta(min_length=1)]
    unless: list[Caution] = []
    undoes: str | None = None
    reverts_deploy_within_s: Positive | None = None
    params: dict[str, Param] = {}
    second_group: bool | UnsetType = UNSET
    """Unset is false, and is not encoded: a policy without it stays readable under rules version 1."""


class HoldDown(Declared, frozen=True, tag="hold_down"):
    seconds: Annotated[float, Meta(ge=0)]


class Exclusive(Declared, frozen=True, tag="exclusive"):
    actions: tuple[str, str]


class Budget(Declared, frozen=True, tag="budget"):
    action: str
    per: Literal["rack", "fleet"]
    share: Share
    at_least: Annotated[int, Meta(ge=0)] = 0
    page: bool = False


class Keep(Declared, frozen=True, tag="keep"):
    action: str
    hosts: Count = 1


class Rate(Declared, frozen=True, tag="rate"):
    times: Count
    per_s: Positive
    same_params: bool = False


Rule = HoldDown | Exclusive | Budget | Keep | Rate


class Labels(Declared, frozen=True):
    """Where Prometheus, OTLP and Alertmanager input names its subject: the first label present wins."""

    service: list[str] = field(default_factory=lambda: ["service", "service.name"])
    host: list[str] = field(default_factory=lambda: ["host", "host.name"])
    tenant: list[str] = field(default_factory=lambda: ["tenant"])
    replica: list[str] = field(default_factory=lambda: ["prometheus_replica", "__replica__"])
    signals: dict[str, str] = {}


def bears_on(rule: Rule, kind: str) -> bool:
    if isinstance(rule, Exclusive):
        return kind in rule.actions
    return isinstance(rule, HoldDown | Rate) or kind == rule.action


class Policy(Declared, frozen=True):
    format: Literal[1]
    signals: dict[str, Signal]
    conditions: dict[str, Condition]
    actions: dict[str, Action]
    rules: dict[str, Rule] = {}
    unknown_after_s: Positive = 120
    labels: Labels = Labels()
    scrape_interval_s: Annotated[float, Meta(gt=0, le=3600)] | None = None
    """Of Prometheus and OTLP input. Unset, it is read off the samples, and is 15 s under a recording rule."""
    resolved_for_s: Annotated[float, Meta(ge=0, le=86400)] = 300
    """How long an alert must stay resolved before it supports an undo."""

    def undo_of(self, kind: str) -> str | None:
        """The action that ends `kind`. An action that has one stays in force until then."""
        return next((name for name, action in self.actions.items() if action.undoes == kind), None)
