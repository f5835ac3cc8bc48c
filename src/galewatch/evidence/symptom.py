"""When a symptom has gone: the one definition, for budgets, vetoes, aborts, dismissals and outcomes.

A kind's *symptom* is the premises that call for it. The others are *guards*, such as "not during a backup".
A false guard keeps an action from being decided or started, and says nothing of the symptom.

A symptom of several `firing` premises comes when all of them fire, and goes when all are clear. The end of
one shows nothing: it may say only that the node is up, which a reboot ends whether or not it helps.
"""

from galewatch.evidence.conditions.labels import hides_a_variant
from galewatch.evidence.deploys.census import Census
from galewatch.evidence.premises import Premises
from galewatch.policy.schema import Action, Policy, Premise


def premises_of(action: Action, policy: Policy) -> list[Premise]:
    """Its `firing` premises or, for an undo, those about its action's symptom. With none such, it is all."""
    if len(action.when) == 1:
        return action.when
    if action.undoes is None:
        return [one for one in action.when if one.state == "firing"] or action.when

    def signals(condition: str) -> set[str]:
        return {policy.conditions[member].signal for member in policy.members(condition)}

    causes = {one.condition for one in premises_of(policy.actions[action.undoes], policy)}
    read = {signal for cause in causes for signal in signals(cause)}
    return (
        [one for one in action.when if one.condition in causes]
        or [one for one in action.when if signals(one.condition) & read]
        or action.when
    )


def censuses(found: Premises) -> list[Census]:
    if len(every := found.censuses) == 1:
        return every
    premises = premises_of(found.action, found.observations.world.policy)
    return [census for census in every if census.premise in premises]


def must_all_clear(action: Action) -> bool:
    """Whether its symptom outlasts any one premise. A rollback's is ended by a deploy, and an undo's by any
    sign of the fault."""
    is_plain = not (action.undoes or action.reverts_deploy_within_s)
    return is_plain and sum(one.state == "firing" for one in action.when) > 1


def has_gone(found: Premises, since: float | None = None, had_come: bool = True) -> bool:
    """Whether its premises are known to be false on every instance, so not by one that flaps.

    With `since`, each must show that by a whole run from then on. One false premise is enough to keep away a
    symptom that has not come.
    """
    return (all if had_come and must_all_clear(found.action) else any)(
        not (census.agreeing or census.unknown) and (not since or _has_runs(census, found, since))
        for census in censuses(found)
    )


def _has_runs(census: Census, found: Premises, since: float) -> bool:
    instances = [one for its in census.instances.values() for one in its]
    if instances and census.dates(instances)[0] < since:
        return False
    if found.variants is not None or found.notices or census.premise.state != "firing":
        return True
    return not any(
        hides_a_variant(found.observations.variants(one, census.premise.condition))
        for one in census.instances
    )


def has_recovered(found: Premises) -> bool:
    """Whether it has gone, and not merely because some series has never been heard."""
    return has_gone(found) and all(census.all_were_heard() for census in censuses(found))


def is_unobserved(found: Premises) -> bool:
    """Whether one of its premises has no instance to speak of it, as on a host that a drain has emptied. A
    rollback's new instances need not have reported, since a deploy ends its symptom."""
    return any(
        not (census.total and (found.notices or any(map(census.was_heard, census.instances))))
        for census in censuses(found)
    )
