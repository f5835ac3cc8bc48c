"""What a kind may ask of Kubernetes."""

from collections.abc import Mapping

from galewatch.policy.schema import Action, Subject

VERBS: dict[str, Subject] = {
    "drain_host": "host",
    "undrain_host": "host",
    "rollback_deploy": "service",
    "throttle_tenant": "tenant",
    "unthrottle_tenant": "tenant",
    "restart": "service",
    "scale": "service",
    "delete_pod": "instance",
}
"""Each with its sort of target."""
DRAIN = "drain_host"
SWITCHES = DRAIN, "throttle_tenant"
"""The verbs whose effect a target has only once, however many actions asked for it."""


def switch_of(kind: str, action: Action) -> str | None:
    """Its verb, if that is one of `SWITCHES`."""
    verb = action.verb or kind
    return verb if verb in SWITCHES and VERBS[verb] == action.target and not action.undoes else None


def effect_of(kind: str, action: Action) -> tuple[object, ...]:
    """The same for all kinds that do the same to a target, whatever their names and premises."""
    if action.reverts_deploy_within_s:
        return action.aimed_at, "rollback_deploy"
    verb, by = action.verb or kind, action.params.get("by")
    is_downwards = verb == "scale" and by is not None and isinstance(by.value, int | float) and by.value < 0
    return action.aimed_at, verb, is_downwards


def twins_of(kind: str, actions: Mapping[str, Action]) -> list[str]:
    """The other kinds that have its effect, and so heed its vetoes. An undo has none: see `effects.py`."""
    effects = {name: effect_of(name, action) for name, action in actions.items() if not action.undoes}
    return [other for other, effect in effects.items() if other != kind and effect == effects.get(kind)]


def verb_problem(kind: str, action: Action) -> str | None:
    """Why Kubernetes could not do this kind, if it could not."""
    verb = action.verb or kind
    if VERBS.get(verb) != action.aimed_at:
        able = ", ".join(f"{one} of {_a(target)}" for one, target in VERBS.items())
        return f"cannot do the policy's {verb} of {_a(action.aimed_at)}, only {able}"
    values = {name: param.value for name, param in action.params.items()}
    if verb == "scale" and (problem := scaling_problem(values)):
        return f"cannot do the policy's {kind}: {problem}"
    return None


def scaling_problem(params: Mapping[str, object]) -> str | None:
    by, most = params.get("by"), params.get("max")
    if not (isinstance(by, int | float) and by and by % 1 == 0):
        return "scale needs the parameter by, a whole number other than 0"
    if not (isinstance(most, int | float) and most >= 1 and most % 1 == 0):
        return "scale needs the parameter max, a whole number of at least 1"
    return None


def _a(subject: Subject) -> str:
    return f"an {subject}" if subject == "instance" else f"a {subject}"
