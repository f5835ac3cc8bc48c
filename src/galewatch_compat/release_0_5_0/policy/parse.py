"""Reads a policy, and refuses a wrong one with the place and the cause."""

from collections.abc import Iterator
from importlib import resources

import msgspec
from ruamel.yaml import YAML
from ruamel.yaml.error import YAMLError

from galewatch_compat.release_0_5_0.errors import InvalidInput
from galewatch_compat.release_0_5_0.policy.schema import Action, Budget, Condition, Exclusive, Keep, Policy, Rule, Signal

POLICY_BYTES_MAX = 1 << 20

Problems = Iterator[tuple[str, str]]


def default_policy_text() -> bytes:
    return resources.files("galewatch_compat.release_0_5_0.policy").joinpath("default.yaml").read_bytes()


def parse_policy(text: bytes) -> Policy:
    if len(text) > POLICY_BYTES_MAX:
        raise InvalidInput(f"policy: larger than the limit of {POLICY_BYTES_MAX} bytes")
    try:
        document = YAML(typ="safe", pure=True).load(text)
    except (YAMLError, ValueError, RecursionError) as error:
        raise InvalidInput(f"policy: {error}") from None
    if document is None:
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
    policy = _convert(document, Policy, "policy")
    assert isinstance(policy, Policy)
    for place, cause in _problems(policy):
        raise InvalidInput(f"policy: {place}: {cause}")
    return policy


def _convert(part: object, shape: object, place: str) -> object:
    try:
        converted = msgspec.convert(part, shape)
        msgspec.msgpack.encode(converted)  # YAML can spell text that is not Unicode.
        return converted
    except (msgspec.ValidationError, OverflowError, UnicodeError) as error:
        raise InvalidInput(f"{place}: {error}") from None


def _problems(policy: Policy) -> Problems:
    deploys = [name for name, signal in policy.signals.items() if signal.role == "deploy"]
    if len(deploys) > 1:
        yield f"signals.{deploys[1]}", f"only one signal may have the role deploy, and {deploys[0]} has it"
    for name in deploys:
        if policy.signals[name].of != "service":
            yield f"signals.{name}.of", "a deploy is of a service"
    for name, condition in policy.conditions.items():
        for place, cause in _condition_problems(policy, condition):
            yield f"conditions.{name}.{place}", cause
    for name, action in policy.actions.items():
        for place, cause in _action_problems(policy, name, action, bool(deploys)):
            yield f"actions.{name}.{place}", cause
    for name, rule in policy.rules.items():
        for place, cause in _rule_problems(policy, rule):
            yield f"rules.{name}.{place}", cause


def _condition_problems(policy: Policy, condition: Condition) -> Problems:
    signal = policy.signals.get(condition.signal)
    if signal is None or signal.role != "sample":
        yield "signal", f"{condition.signal!r} is not declared under signals with the role sample"
    elif condition.reset_by_deploy and signal.of not in ("instance", "service"):
        yield "reset_by_deploy", f"a deploy cannot reset a signal of a {signal.of}"
    fires, clears = condition.fires, condition.clears
    for place, threshold in ("fires", fires), ("clears", clears):
        bounds = [bound for bound in (threshold.above, threshold.below) if bound is not None]
        if len(bounds) != 1:
            yield place, "give exactly one of above and below"
    rising = fires.above is not None and clears.below is not None and clears.below <= fires.above
    falling = fires.below is not None and clears.above is not None and clears.above >= fires.below
    if not (rising or falling):
        yield "clears", "one value could both fire and clear this condition"


def _action_problems(policy: Policy, name: str, action: Action, has_deploys: bool) -> Problems:
    for number, premise in enumerate(action.when):
        if premise.condition not in policy.conditions:
            yield f"when[{number}]", f"{premise.condition!r} is not declared under conditions"
        subject = policy.signals[policy.conditions[premise.condition].signal].of
        if subject != action.target and (subject != "instance" or action.target == "tenant"):
            yield f"when[{number}]", f"{premise.condition} is about a {subject}, not a {action.target}"
    for number, caution in enumerate(action.unless):
        place = f"unless[{number}]"
        if (caution.fact is None) == (caution.failing_before_deploy is None):
            yield place, "give exactly one of fact and failing_before_deploy"
        elif caution.fact is not None:
            if policy.signals.get(caution.fact) != Signal(action.target, "fact"):
                yield place, f"{caution.fact!r} is not declared as a fact of a {action.target}"
        elif action.reverts_deploy_within_s is None:
            yield place, "failing_before_deploy is only for an action that reverts a deploy"
        elif caution.failing_before_deploy not in [premise.condition for premise in action.when]:
            yield place, f"{caution.failing_before_deploy!r} is not one of this action's conditions"
    if action.second_group and action.target == "service":
        yield "second_group", "only its own group reasons about a service"
    if action.stays_in_service and action.target != "host":
        yield "stays_in_service", "only a host can be in or out of service"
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
    if action.reverts_deploy_within_s is not None and not (has_deploys and action.target == "service"):
        yield (
            "reverts_deploy_within_s",
            "this needs a service as the target, and a signal with the role deploy",
        )


def _rule_problems(policy: Policy, rule: Rule) -> Problems:
    if isinstance(rule, Exclusive):
        for kind in rule.actions:
            if kind not in policy.actions:
                yield "actions", f"{kind!r} is not declared under actions"
    elif isinstance(rule, Budget | Keep):
        if rule.action not in policy.actions:
            yield "action", f"{rule.action!r} is not declared under actions"
        on_hosts = isinstance(rule, Keep) or rule.per == "rack"
        if on_hosts and policy.actions[rule.action].target != "host":
            yield "action", f"this rule counts hosts, and {rule.action} does not target one"
        if isinstance(rule, Keep) and policy.actions[rule.action].stays_in_service:
            yield "action", f"{rule.action} stays_in_service, so it costs no service a host"
