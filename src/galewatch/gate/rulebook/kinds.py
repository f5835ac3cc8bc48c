"""Questions about a policy's kinds of action that both deciders and the commons ask."""

from galewatch.policy.items import sources_of
from galewatch.policy.schema import Policy


def kinds_lacking(policy: Policy, other: Policy) -> set[str]:
    """Returns the kinds of `policy` that `other` lacks. A name for another sort of action is another kind."""
    return {kind for kind, *_ in _sorts(policy) - _sorts(other)}


def _sorts(policy: Policy) -> set[tuple[str, str, bool, bool, frozenset[str]]]:
    labels = {kind: frozenset(sources_of(action).values()) for kind, action in policy.actions.items()}
    return {
        (
            kind,
            action.target,
            not action.undoes,
            not action.reverts_deploy_within_s,
            labels[action.undoes or kind],
        )
        for kind, action in policy.actions.items()
    }


def reads_instances(policy: Policy, kind: str) -> bool:
    """Tells whether a kind that is no undo has a premise about instances."""
    action = policy.actions[kind]
    signals = (policy.signals[policy.conditions[premise.condition].signal] for premise in action.when)
    return not action.undoes and any(signal.of == "instance" for signal in signals)
