"""Reads a policy, and refuses a wrong one with the place and the cause."""

import difflib
import re
from collections.abc import Iterator
from importlib import resources
from typing import Any, cast, get_args

import msgspec
import numpy as np
from ruamel.yaml import YAML
from ruamel.yaml.constructor import SafeConstructor
from ruamel.yaml.error import YAMLError

from galewatch.errors import InvalidInput
from galewatch.matchers import Matchers, as_typed, compile_regex
from galewatch.policy.items import sources_of, with_split_patterns
from galewatch.policy.schema import (
    COUNT_MAX,
    QUERY_EVERY_S,
    Action,
    Brake,
    Budget,
    Condition,
    Keep,
    PerLabel,
    Policy,
    Premise,
    Rule,
    Signal,
    WaitFor,
    Window,
    inexact,
)
from galewatch.policy.verbs import verb_problem
from galewatch.policy.windows import with_zone_data, zone_names

POLICY_BYTES_MAX = 1 << 20

Problems = Iterator[tuple[str, str]]

_QUERY = re.compile(r"[{}]|\w\(|\b(by|without|on|ignoring|sum|avg|min|max|count) \(|\[\d+(ms|[smhdwy])")
"""A label selector, a call, an aggregation or a range, as PromQL writes them."""
_OPERATOR = re.compile(r"[<>*+%^]|[=!][=~]|\s(/|-|and|or|unless|offset)\s")
"""An alert's name may have one, such as `CPU > 90%`, so `labels.signals` takes such names."""


def default_policy_text() -> bytes:
    return resources.files("galewatch.policy").joinpath("default.yaml").read_bytes()


def starter_policy_text() -> bytes:
    return resources.files("galewatch.policy").joinpath("starter.yaml").read_bytes()


class _ScalarsAsText(SafeConstructor):
    """Unlike the library's base loader, this one still merges a mapping into another by `<<`."""


for _tag in "int", "float", "bool", "null", "timestamp", "value":
    _ScalarsAsText.add_constructor(f"tag:yaml.org,2002:{_tag}", lambda _, node: node.value)


def load_yaml(text: bytes, *, as_text: bool = False) -> object:
    """Raises only `YAMLError`. The reader itself lets almost any other out, as for `!!bool maybe`.

    With `as_text`, every scalar is a string, as it was written.
    """
    try:
        yaml = YAML(typ="safe", pure=True)
        yaml.Constructor = _ScalarsAsText if as_text else SafeConstructor
        return yaml.load(text)
    except YAMLError:
        raise
    except Exception as error:
        cause = f"{type(error).__name__}: {error}"
        raise YAMLError(f"a directive, key or tagged value cannot be read ({cause})") from None


def parse_policy(text: bytes) -> Policy:
    """For a policy that is not an edit of a cluster's."""
    policy = parse_accepted_policy(text)
    check_as_written(policy, text, None)
    return policy


def check_as_written(policy: Policy, text: bytes, in_force: Policy | None) -> None:
    """Refuses what may not mean what its writer thinks, though an earlier release may have accepted it.

    A name that the cluster has already may stay. Events that are not from Prometheus can have any.
    """
    known = {name for _, name, _ in _unreadable_names(in_force)} if in_force else set()
    for place, name, cause in _unreadable_names(policy):
        if name not in known:
            raise InvalidInput(f"policy: {place}: {cause}")
    for place, texts in _matcher_lists(policy):
        as_typed(texts, f"policy: {place}")
    for kind, action in policy.actions.items():
        for name, param in action.params.items():
            if cause := inexact(param.value):
                raise InvalidInput(f"policy: actions.{kind}.params.{name}: {cause}")
    for place, cause in _respelt_parameters(policy, text):
        raise InvalidInput(f"policy: {place}: {cause}")


class _NumbersAsWritten(SafeConstructor):
    """Reads each number as its node, whose `value` is the text that was written."""


for _tag in "int", "float":
    _NumbersAsWritten.add_constructor(f"tag:yaml.org,2002:{_tag}", lambda _, node: node)


def load_with_numbers_as_written(text: bytes) -> Any:
    """The text must be one that `load_yaml` reads."""
    yaml = YAML(typ="safe", pure=True)
    yaml.Constructor = _NumbersAsWritten
    return yaml.load(text)


def _respelt_parameters(policy: Policy, text: bytes) -> Problems:
    """Finds the numbers that an actuator would not get as they were written, such as the version 1.10."""
    numbers = [
        (kind, name, param.value)
        for kind, action in policy.actions.items()
        for name, param in action.params.items()
        if isinstance(param.value, float)
    ]
    document = load_with_numbers_as_written(text) if numbers else {}
    for kind, name, number in numbers:
        written = document["actions"][kind]["params"][name]["value"].value
        if written not in (repr(number), plain := np.format_float_positional(number, trim="-")):
            cause = f'{written} is ambiguous: write "{written}" for text, or {plain} for the number'
            yield f"actions.{kind}.params.{name}", cause


def _matcher_lists(policy: Policy) -> Iterator[tuple[str, tuple[str, ...]]]:
    """Each with its place."""
    yield from ((f"signals.{name}.where", one.where) for name, one in policy.signals.items())
    for name, condition in policy.conditions.items():
        for number, override in enumerate(condition.overrides):
            yield f"conditions.{name}.overrides[{number}].select", override.select
    yield from ((f"actions.{name}.select", one.select) for name, one in policy.actions.items())
    for name, rule in policy.rules.items():
        if isinstance(rule, Brake | Window):
            yield f"rules.{name}.select", rule.select


def load_document(text: bytes) -> object:
    """Reads a policy's YAML, and says how to mend the usual mistakes in it."""
    if len(text) > POLICY_BYTES_MAX:
        raise InvalidInput(f"policy: larger than the limit of {POLICY_BYTES_MAX} bytes")
    try:
        return load_yaml(text)
    except YAMLError as error:
        raise InvalidInput(f"policy: {with_advice(error, text)}") from None


def with_advice(error: YAMLError, text: bytes) -> str:
    advice = "\nPut a query that has braces in single quotes." * ("but got '{'" in str(error))
    if (offset := text.find("\N{NO-BREAK SPACE}".encode())) >= 0:
        line = text.count(b"\n", 0, offset) + 1
        advice += f"\nLine {line} has a no-break space, which YAML does not take for a space."
    return f"{error}{advice}"


def parse_accepted_policy(text: bytes) -> Policy:
    """Reads a cluster's policy, or an edit of it, whose caller then calls `check_as_written`."""
    if (document := load_document(text)) is None:
        raise InvalidInput("policy: the file is empty")
    # Named parts go first and one by one, since a whole-file error would not say which name is wrong.
    for section, shape in (
        ("signals", Signal),
        ("conditions", Condition),
        ("actions", Action),
        ("rules", Rule),
    ):
        parts = document.get(section) if isinstance(document, dict) else None
        for name, part in parts.items() if isinstance(parts, dict) else ():
            _convert(part, shape, f"policy: {section}.{name}")
            for place, cause in _shape_problems(part) if shape is Condition else ():
                raise InvalidInput(f"policy: {section}.{name}.{place}: {cause}")
    policy = _convert(document, Policy, "policy")
    assert isinstance(policy, Policy)
    _fill_in_unions(policy.conditions)
    for place, texts in _matcher_lists(policy):
        Matchers(texts, f"policy: {place}")
    for place, cause in _problems(policy):
        raise InvalidInput(f"policy: {place}: {cause}")
    return with_zone_data(with_split_patterns(policy))


def _shape_problems(condition: dict[str, object]) -> Problems:
    """Which fields a condition needs depends on its sort."""
    if "any" not in condition and condition.get("silent_for_s") is not None:
        others = (field for field in condition if field not in ("signal", "samples", "silent_for_s"))
        yield from ((field, "only signal and samples go with silent_for_s") for field in others)
    elif "any" not in condition:
        yield from (
            (field, "this field is required")
            for field in ("signal", "fires", "clears")
            if field not in condition
        )
    elif not condition["any"]:
        yield "any", "name at least one condition"
    else:
        yield from (
            (field, "`any` takes the place of all other fields") for field in condition if field != "any"
        )


def _fill_in_unions(conditions: dict[str, Condition]) -> None:
    for name, condition in conditions.items():
        if members := [conditions[one] for one in condition.any if one in conditions]:
            is_reset = any(one.reset_by_deploy for one in members)
            conditions[name] = Condition(members[0].signal, reset_by_deploy=is_reset, any=condition.any)


def _convert(part: object, shape: object, place: str) -> object:
    try:
        converted = msgspec.convert(part, shape)
        msgspec.msgpack.encode(converted)  # YAML can spell text that is not Unicode.
        return converted
    except (msgspec.ValidationError, OverflowError, UnicodeError) as error:
        raise InvalidInput(f"{place}: {error}{_advice(str(error), shape, part)}") from None


def _advice(error: str, shape: object, part: object) -> str:
    """What to write instead, for a misspelling or a habit from Prometheus's rules."""
    if unknown := re.fullmatch(r"Object contains unknown field `(\w{1,40})`", error):
        if shape is Rule and isinstance(part, dict):
            shape = next(rule for rule in get_args(Rule) if rule.__struct_config__.tag == part["type"])
        if shape is Budget and unknown[1] == "select":
            return (
                ". A budget counts all the targets of its kind. To act on only some, give the kind `select`"
            )
        fields = {field.encode_name for field in msgspec.structs.fields(cast(Any, shape))}
        meant = difflib.get_close_matches("query" if unknown[1] == "expr" else unknown[1], fields, 1, 0.7)
        return f". Did you mean `{meant[0]}`?" if meant else ""
    if re.search(r"got `str` - at `.*_s`$", error):
        return ". A duration is a number of seconds, such as 300"
    if re.search(r"Expected `array.* - at `.*\.(where|select)`$", error):
        return ". Give a list of matchers, such as [state=failed, name=~app-.*]"
    if re.search(r"Expected `object`.* - at `\$\.params\[\.\.\.\]`$", error):
        return ". Give each parameter as {value: VALUE} or {label: LABEL}"
    return ""


def _unreadable_names(policy: Policy) -> Iterator[tuple[str, str, str]]:
    """Names under which no reading would ever come, each between its place and the cause."""
    counters = {one.metric or name for name, one in policy.signals.items() if one.rate_s}
    places = [
        (f"signals.{name}.metric" if one.metric else f"signals.{name}", one.metric or name, bool(one.rate_s))
        for name, one in policy.signals.items()
        if one.query is None
    ]
    places += [
        (f"labels.signals.{name}", name, its in counters) for name, its in policy.labels.signals.items()
    ]
    for place, name, is_counter in places:
        if _QUERY.search(name) or (place.startswith("signals") and _OPERATOR.search(name)):
            cause = (
                "this reads like a query, but a name is only ever compared as it is written. Give a signal"
                " `metric` and `where`, `rate_s` or `query`"
            )
        elif name.endswith("_total") and not is_counter:
            cause = (
                "a name that ends in _total is a Prometheus counter's, which only rises. Give its signal"
                " `rate_s`. If it is no counter, rename it"
            )
        else:
            continue
        yield place, name, cause


def _signal_problems(policy: Policy, signal: Signal) -> Problems:
    sources = [field for field in ("rate_s", "pattern", "query") if getattr(signal, field) is not None]
    if signal.is_of_site and signal.role != "sample":
        yield "role", "a signal of a site has only samples"
    if len(sources) > 1:
        yield sources[1], f"it cannot go with {sources[0]}: give only one of rate_s, pattern and query"
    if sources and signal.role != "sample":
        yield sources[0], f"it needs the role sample, and not {signal.role}"
    if (signal.pattern is None) != (signal.within_s is None):
        yield "within_s", "give pattern and within_s together"
    try:
        compile_regex(signal.pattern or "")
    except InvalidInput as error:
        yield "pattern", str(error)
    if (
        renamed := policy.labels.signals.get(signal.metric or "", signal.metric)
    ) != signal.metric and signal.metric:
        yield "metric", f"labels.signals renames it first, so give {renamed!r}"
    if signal.query is None:
        if signal.every_s is not None:
            yield "every_s", "it is only for a query"
    elif signal.metric or signal.where:
        yield "metric" if signal.metric else "where", "a query takes none: say it in the query"
    elif not signal.query.strip():
        yield "query", "it is blank"
    elif (every_s := signal.every_s or QUERY_EVERY_S) >= policy.unknown_after_s:
        yield (
            "every_s",
            f"at {every_s:g} s its series would fall silent between answers: raise unknown_after_s",
        )


def _problems(policy: Policy) -> Problems:
    deploys = [name for name, signal in policy.signals.items() if signal.role == "deploy"]
    if len(deploys) > 1:
        yield f"signals.{deploys[1]}", f"only one signal may have the role deploy, and {deploys[0]} has it"
    for name in (name for name, signal in policy.signals.items() if signal.split_by):
        yield f"signals.{name}.split_by", "this is filled in from the actions' parameters, so leave it out"
    for name in deploys:
        if policy.signals[name].of != "service":
            yield f"signals.{name}.of", "a deploy is of a service"
    for name, signal in policy.signals.items():
        for place, cause in _signal_problems(policy, signal):
            yield f"signals.{name}.{place}", cause
    yield from _shared_metric_problems(policy)
    for name, condition in sorted(policy.conditions.items(), key=lambda named: bool(named[1].any)):
        for place, cause in (_union_problems if condition.any else _condition_problems)(policy, condition):
            yield f"conditions.{name}.{place}", cause
    for name, action in policy.actions.items():
        for place, cause in _action_problems(policy, name, action, bool(deploys)):
            yield f"actions.{name}.{place}", cause
    for name, rule in policy.rules.items():
        for place, cause in _rule_problems(policy, rule):
            yield f"rules.{name}.{place}", cause


def _shared_metric_problems(policy: Policy) -> Problems:
    """An event has one field for its tenant, and a signal of a site needs that for its stand-in."""
    signals = [(name, signal) for name, signal in policy.signals.items() if not signal.query]
    of_tenants = {signal.metric or name: name for name, signal in signals if signal.about == "tenant"}
    for name, signal in signals:
        if signal.is_of_site and (other := of_tenants.get(signal.metric or name)):
            yield f"signals.{name}", f"{other} reads the same metric for tenants, so make this one a `query`"


def _union_problems(policy: Policy, condition: Condition) -> Problems:
    for number, name in enumerate(condition.any):
        if (member := policy.conditions.get(name)) is None:
            yield f"any[{number}]", f"{name!r} is not declared under conditions"
        elif member.any:
            yield f"any[{number}]", f"{name} has `any` itself, so list its members here"
        elif (of := policy.signals[member.signal].about) != (
            firsts := policy.signals[condition.signal].about
        ):
            yield f"any[{number}]", f"{name} is about a {of}, and {condition.any[0]} about a {firsts}"


def _condition_problems(policy: Policy, condition: Condition) -> Problems:
    signal = policy.signals.get(condition.signal)
    if signal is None or signal.role != "sample":
        yield "signal", f"{condition.signal!r} is not declared under signals with the role sample"
    elif condition.reset_by_deploy and signal.of not in ("instance", "service"):
        yield "reset_by_deploy", f"a deploy cannot reset a signal of a {signal.about}"
    elif condition.silent_for_s and signal.is_of_site:
        yield "silent_for_s", "a silent site is unknown, which `wait_for` already waits for"
    if condition.silent_for_s:
        return
    if condition.out_of is not None and condition.for_s:
        yield "out_of", "it counts samples that need not be in a row, so it cannot go with for_s"
    if condition.out_of is not None and condition.out_of < condition.samples:
        yield "out_of", f"{condition.samples} samples can never be among the last {condition.out_of}"
    usual, *others = condition.alternatives()
    yield from _threshold_problems(policy, usual)
    for number, (override, other) in enumerate(zip(condition.overrides, others, strict=True)):
        place = f"overrides[{number}]"
        if override.fires is None and override.clears is None:
            yield place, "give fires, clears or both"
        for at, earlier in enumerate(condition.overrides[:number]):
            if set(earlier.select) == set(override.select):
                yield f"{place}.select", f"overrides[{at}] selects the same subjects, and comes first"
        yield from ((f"{place}.{field}", cause) for field, cause in _threshold_problems(policy, other))


def _threshold_problems(policy: Policy, condition: Condition) -> Problems:
    fires, clears = condition.fires, condition.clears
    for place, threshold in ("fires", fires), ("clears", clears):
        bounds = [bound for bound in (threshold.above, threshold.below) if bound is not None]
        if len(bounds) != 1:
            yield place, "give exactly one of above and below"
    rising = fires.above is not None and clears.below is not None and clears.below <= fires.above
    falling = fires.below is not None and clears.above is not None and clears.above >= fires.below
    if not (rising or falling):
        yield "clears", "one value could both fire and clear this condition"
    signal = policy.signals[condition.signal]
    for place, threshold in ("fires", fires), ("clears", clears):
        if signal.window_s and threshold.below is not None and threshold.below <= 0:
            yield place, "comparisons are strict, and a rate or a count is never below 0"
        if signal.pattern and max(threshold.above or 0, threshold.below or 0) > COUNT_MAX:
            yield place, f"a pattern's matches are counted only up to {COUNT_MAX}: shorten within_s"


def _action_problems(policy: Policy, name: str, action: Action, has_deploys: bool) -> Problems:
    for number, premise in enumerate(action.when):
        if premise.condition not in policy.conditions:
            yield f"when[{number}]", f"{premise.condition!r} is not declared under conditions"
        subject = policy.signals[policy.conditions[premise.condition].signal].about
        if subject != action.target and (subject != "instance" or action.target == "tenant"):
            yield f"when[{number}]", f"{premise.condition} is about a {subject}, not a {action.target}"
        if action.reverts_deploy_within_s and policy.conditions[premise.condition].any:
            yield (
                f"when[{number}]",
                "versions are judged by one signal, so declare a rollback for each member of `any`",
            )
        yield from ((f"when[{number}]", cause) for cause in _silence_problems(policy, name, premise))
    for number, caution in enumerate(action.unless):
        place = f"unless[{number}]"
        if (caution.fact is None) == (caution.failing_before_deploy is None):
            yield place, "give exactly one of fact and failing_before_deploy"
        elif caution.fact is not None:
            if not (fact := policy.signals.get(caution.fact)) or (fact.of, fact.role) != (
                action.target,
                "fact",
            ):
                yield place, f"{caution.fact!r} is not declared as a fact of a {action.target}"
        elif action.reverts_deploy_within_s is None:
            yield place, "failing_before_deploy is only for an action that reverts a deploy"
        elif caution.failing_before_deploy not in [premise.condition for premise in action.when]:
            yield place, f"{caution.failing_before_deploy!r} is not one of this action's conditions"
    yield from _item_problems(policy, action)
    yield from _ladder_problems(policy, name, action)
    if action.verb and (problem := verb_problem(name, action)):
        yield "verb", f"Kubernetes {problem}"
    if action.verb == "rollback_deploy" and action.reverts_deploy_within_s is None:
        yield "verb", "rollback_deploy gets its versions from reverts_deploy_within_s, so give that"
    if action.select and action.undoes is not None:
        yield "select", f"an undo follows {action.undoes} wherever that was taken, so select there"
    if action.reverts_deploy_within_s is not None and (
        taken := sorted(action.params.keys() & {"from", "to"})
    ):
        yield f"params.{taken[0]}", "a rollback gets this from the service's deploys"
    if action.undoes is not None:
        undone = policy.actions.get(action.undoes)
        if undone is None or undone.target != action.target or undone.undoes is not None:
            yield "undoes", f"{action.undoes!r} is not an action on a {action.target} that can be undone"
        elif policy.undo_of(action.undoes) != name:
            yield "undoes", f"{policy.undo_of(action.undoes)} already undoes {action.undoes}"
        elif action.actuator not in (None, undone.actuator):
            yield "actuator", f"an undo goes to the actuator of {action.undoes}, so name it there"
    if action.reverts_deploy_within_s is not None and not (has_deploys and action.target == "service"):
        yield (
            "reverts_deploy_within_s",
            "this needs a service as the target, and a signal with the role deploy",
        )


def _item_problems(policy: Policy, action: Action) -> Problems:
    undone, first = policy.actions.get(action.undoes or ""), action.when[0]
    filled = sources_of(undone or msgspec.structs.replace(action, params={}))
    for name, param in action.params.items():
        if (param.value is None) == (param.label is None) or (param.label and param.tolerance):
            yield f"params.{name}", "give either a value, which may have a tolerance, or a label"
        if undone and param.label != filled.get(name):
            yield f"params.{name}", f"an undo gets the label parameters of {action.undoes}, and no others"
        if not undone and name in filled:
            yield f"params.{name}", "an action on an instance gets this from the inventory"
    if undone and undone.aimed_at != action.aimed_at:
        yield "undoes", f"{action.undoes!r} is not an action on a {action.aimed_at} that can be undone"
    if not sources_of(action):
        return
    if action.reverts_deploy_within_s is not None:
        yield "reverts_deploy_within_s", "a rollback is of a whole service, so it takes no label or instance"
    if first.state != "firing" and not undone:
        yield "when[0]", "its firing series name the labels or the instance, so it must be `is: firing`"
    if action.aimed_at == "instance":
        if (of := policy.signals[policy.conditions[first.condition].signal].of) != "instance":
            yield "when[0]", f"{first.condition} is about a {of}, not an instance"
        for number, premise in enumerate(action.when):
            if premise != Premise(premise.condition, premise.state):
                yield f"when[{number}].on_more_than", "each instance is judged by itself"


def _ladder_problems(policy: Policy, name: str, action: Action) -> Problems:
    if action.undoes is not None and action.settles_s is not None:
        yield "settles_s", "an undo is never judged"
    if action.after is None:
        return
    before = policy.actions.get(action.after)
    first_heir = next(kind for kind, other in policy.actions.items() if other.after == action.after)
    if before is None:
        yield "after", f"{action.after!r} is not declared under actions"
    elif action.undoes is not None or before.undoes is not None:
        yield "after", "an undo cannot be a step of a ladder"
    elif before.target != action.target:
        yield "after", f"{action.after} is taken on a {before.target}, and not on a {action.target}"
    elif name in policy.steps_before(name):
        yield "after", f"these steps make a cycle: {', '.join(reversed(policy.steps_before(name)))}"
    elif first_heir != name:
        yield "after", f"{first_heir} already follows {action.after}, and a ladder cannot fork"


def _window_problems(rule: Window) -> Problems:
    if rule.zone_data:
        yield "zone_data", "this is filled in from the zone, so leave it out"
    if rule.zone not in zone_names():
        yield "zone", f"{rule.zone!r} is not an IANA time zone, such as Europe/Oslo or UTC"
    for place, clock in ("from", rule.opens), ("to", rule.closes):
        if not re.fullmatch("([01]?[0-9]|2[0-3]):[0-5][0-9]", clock) and (place, clock) != ("to", "24:00"):
            yield place, f"{clock!r} is not a time of day, such as 23:00"


def _silence_problems(policy: Policy, kind: str, premise: Premise) -> Iterator[str]:
    if not any(policy.conditions[name].silent_for_s for name in policy.members(premise.condition)):
        return
    if policy.actions[kind].reverts_deploy_within_s:
        yield "a silence says nothing of a version, so no rollback can rest on it"
    brakes = (
        rule for rule in policy.rules.values() if isinstance(rule, Brake) and rule.per in ("fleet", "site")
    )
    is_braked = any(kind in brake.actions for brake in brakes)
    if premise.state == "firing" and not is_braked:
        yield (
            f"a fault in monitoring silences many subjects at once, so a brake must name {kind}, for the"
            " whole fleet"
        )


def _wait_problems(policy: Policy, rule: WaitFor) -> Problems:
    first = policy.actions[rule.actions[0]]
    for kind in rule.actions:
        if (action := policy.actions[kind]).undoes:
            yield "actions", f"{kind} is an undo, which never waits. List {action.undoes}, and it counts too"
        if action.target != first.target:
            cause = f"{kind} is taken on a {action.target}, and {rule.actions[0]} on a {first.target}"
            yield "actions", f"{cause}, and one rule can count only one type of target"


def _rule_problems(policy: Policy, rule: Rule) -> Problems:
    if isinstance(rule, Brake | WaitFor):
        if rule.condition not in policy.conditions:
            yield "condition", f"{rule.condition!r} is not declared under conditions"
        about = policy.signals[policy.conditions[rule.condition].signal].about
        if isinstance(rule, Brake) and about == "site":
            yield "condition", f"{rule.condition} is about a site, which only `wait_for` can read"
        if isinstance(rule, WaitFor) and about != "site":
            advice = "sum it up in a signal with `of: site` and a `query`"
            yield "condition", f"{rule.condition} is about a {about}, and not a site: {advice}"
    if isinstance(rule, Brake | Budget) and rule.per == PerLabel("rack"):
        yield "per", "write `per: rack` for racks"
    if isinstance(rule, Brake) and rule.per == "rack":
        if (of := policy.signals[policy.conditions[rule.condition].signal].of) != "host":
            yield "condition", f"only hosts have racks, and {rule.condition} is about a {of}"
        for kind in rule.actions:
            if kind in policy.actions and policy.actions[kind].target != "host":
                yield "actions", f"only hosts have racks, and {kind} does not target one"
    if isinstance(rule, Window):
        yield from _window_problems(rule)
    if not isinstance(rule, Budget | Keep):
        for kind in rule.actions or ():
            if kind not in policy.actions:
                yield "actions", f"{kind!r} is not declared under actions"
        if isinstance(rule, WaitFor):
            yield from _wait_problems(policy, rule)
    else:
        if rule.action not in policy.actions:
            yield "action", f"{rule.action!r} is not declared under actions"
        on_hosts = isinstance(rule, Keep) or rule.per == "rack"
        if on_hosts and policy.actions[rule.action].target != "host":
            yield "action", f"this rule counts hosts, and {rule.action} does not target one"
        if isinstance(rule, Keep) and policy.actions[rule.action].stays_in_service:
            yield "action", f"{rule.action} stays_in_service, so it costs no service a host"
