"""What a condition says of a series. `native/machine.h` is the state machine that works it out."""

import enum
import math

import msgspec

from galewatch.native.layouts import ALWAYS, PATTERN, RATE
from galewatch.native.succession import MOVES
from galewatch.native.table_layout import Rule
from galewatch.policy.schema import QUERY_EVERY_S, Condition, Policy, Threshold

DEFAULT_SCRAPE_S = 60.0
"""Prometheus's default interval."""
LATE_S = 15.0
"""A sample that takes longer to come may be from a backlog. A scrape may take 10 s, and its batch 5 s."""
RATE_MARKS = 10
"""`native/meters.h` shows that nine are enough. The tenth serves a late sample."""
MATCHES_KEPT_MIN = 32
"""A pattern's count is exact up to this, or to beyond its greatest threshold."""

Moment = tuple[float, int]
"""A `ts`, and a position that breaks ties."""


class State(enum.StrEnum):
    CLEAR = "clear"
    FIRING = "firing"
    UNKNOWN = "unknown"


CLEAR, FIRING, UNKNOWN = STATES = tuple(State)
"""In the order of their numbers in the tables."""


class ConditionReading(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One condition on one pod, or on a whole series. It fires when any of its variants does, and is clear
    only when all are."""

    state: State
    since: int = 0
    """The position from which the state has held without a break."""
    began: int = 0
    """The position of the first sample of the run that led to it."""

    # The run in progress towards another state, if there is one.
    toward: State | None = None
    run: int = 0
    run_began: int = 0
    interval_s: float = 0.0
    """Between its newest sample and the one before, or 0 if there was none."""

    pod: int = 0
    """Of a pod that only telemetry names. 0 is the part of a series that names none."""
    counts: bool = True
    """As an instance. A named pod does until it has missed three scrapes, and pod 0 while no other does."""
    lost: bool = False
    """It was firing when it ended or fell silent."""
    fired_ts: float = math.inf
    """Of the sample that made it fire, if it fires or is lost."""
    dated: float = -math.inf
    """The `ts` of the oldest sample of the newest whole run that agrees with the state. It is minus infinity
    if there is no such run, and infinity for a series that is clear because its alerts have resolved."""
    heard: float = -math.inf
    """The greatest `ts` that came with a value."""
    born: float = -math.inf
    """The `ts` of its first sample."""
    proof: tuple[int, int] = 0, 0
    """The first and last position of the run that brought it to this state."""
    resolved_ts: float = -math.inf
    """When the last of its alerts that stand resolved was heard."""
    alerted_ts: float = -math.inf
    """If it fires by alerts alone: when the last of them began. Infinity if samples make it fire."""
    may_resume: bool = False
    """It is unknown only for a stale marker, a successor's first run, missed scrapes, a sender that is
    catching up or an alert that may be a late copy, and the silence limit has not passed."""
    left: int = 0
    """How many more samples the run in progress needs, if they go on coming at its interval."""


reading_of = msgspec.msgpack.Decoder(ConditionReading).decode
readings_of = msgspec.msgpack.Decoder(list[ConditionReading]).decode
readings_of_each = msgspec.msgpack.Decoder(list[list[ConditionReading]]).decode


def leads_to(condition: Condition, value: float) -> State | None:
    if condition.fires.met_by(value):
        return FIRING
    return CLEAR if condition.clears.met_by(value) else None


def assumed_scrape_s(policy: Policy) -> float:
    """The interval of a scraper that has none declared or discovered. It must fit the silence limit."""
    return min(DEFAULT_SCRAPE_S, policy.unknown_after_s / 2)


def rules_of(policy: Policy, signal: str, condition: Condition | None) -> tuple[Rule, ...]:
    """One for each of a condition's `alternatives`. With no condition, a table only keeps samples and says
    when each series was heard."""
    declared = policy.signals[signal]
    rule = Rule(
        scrape_s=policy.scrape_interval_s or 0.0,
        assumed_scrape_s=assumed_scrape_s(policy),
        is_queried=bool(declared.query),
        late_s=LATE_S + (declared.every_s or QUERY_EVERY_S) if declared.query else LATE_S,
        unknown_after_s=policy.unknown_after_s,
        window_s=declared.window_s,
        exporters_move=declared.of in ("host", "instance"),
        # Several pods of a service on one host are usual, so there they say nothing of second exporters.
        debts_move=MOVES[policy.follow_exporters] if declared.of == "host" else ALWAYS,
    )
    if condition and condition.silent_for_s:  # See `arrivals.py`. Its rows never fall silent themselves.
        rule = Rule(1.0, 0.5, -1.0, -0.5, late_s=policy.unknown_after_s, clears_samples=condition.samples)
        return (rule._replace(silent_for_s=condition.silent_for_s),)
    if not condition:
        return (rule,)
    if condition.reset_by_deploy:  # A deploy is no recovery, so an undo must not outwait what it has cleared.
        awaited = [policy.conditions[name] for name in awaited_by_undos(policy)]
        rule = rule._replace(debts_outlast_resets=condition in awaited)
    return tuple(_rule_for(one, rule) for one in condition.alternatives())


def awaited_by_undos(policy: Policy) -> set[str]:
    """The conditions that some undo needs to be clear. Those with `any` are given by their members."""
    premises = (premise for action in policy.actions.values() if action.undoes for premise in action.when)
    return {name for one in premises if one.state == "clear" for name in policy.members(one.condition)}


def signals_awaited_by_undos(policy: Policy) -> set[str]:
    return {policy.conditions[name].signal for name in awaited_by_undos(policy)}


def is_a_pushed_sum(policy: Policy, signal: str) -> bool:
    """Whether a tenant's or a service's samples come from a recording rule, which may add up targets."""
    declared = policy.signals[signal]
    metrics = [
        declared.metric or signal,
        *(one for one, its in policy.labels.signals.items() if its == signal),
    ]
    return declared.about in ("tenant", "service") and not declared.query and ":" in "".join(metrics)


def meter_of(policy: Policy, signal: str) -> Rule:
    """For the table that works out a rate's or a pattern's values."""
    declared = policy.signals[signal]
    if declared.rate_s:
        return Rule(
            scrape_s=policy.scrape_interval_s or 0.0,
            assumed_scrape_s=assumed_scrape_s(policy),
            unknown_after_s=policy.unknown_after_s,
            window_s=declared.rate_s,
            meter=RATE,
            marks=RATE_MARKS,
        )
    rules = [
        rule
        for one in policy.conditions.values()
        if one.signal == signal and not one.any
        for rule in rules_of(policy, signal, one)
    ]
    greatest = max((abs(limit) for rule in rules for limit in (rule.fires, rule.clears)), default=0)
    return Rule(
        unknown_after_s=policy.unknown_after_s + declared.window_s,  # A match counts through a silence.
        window_s=declared.window_s,
        meter=PATTERN,
        marks=max(MATCHES_KEPT_MIN, int(greatest) + 2),
    )


def _rule_for(condition: Condition, of_signal: Rule) -> Rule:
    clearing = condition.clears
    (fires_sign, fires), (clears_sign, clears) = _signed(condition.fires), _signed(clearing)
    return of_signal._replace(
        fires_sign=fires_sign,
        fires=fires,
        clears_sign=clears_sign,
        clears=clears,
        samples=condition.samples,
        for_s=condition.for_s,
        out_of=condition.out_of or 0,
        clears_samples=clearing.samples or condition.out_of or condition.samples,
        clears_for_s=condition.for_s if clearing.for_s is None else clearing.for_s,
        is_reset_by_deploy=condition.reset_by_deploy,
    )


def _signed(threshold: Threshold) -> tuple[float, float]:
    if threshold.above is not None:
        return 1.0, threshold.above
    return (1.0, math.inf) if threshold.below is None else (-1.0, -threshold.below)
