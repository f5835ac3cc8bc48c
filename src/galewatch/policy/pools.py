"""The pools into which a budget or a brake divides the fleet, by its `per`."""

from galewatch.policy.caps import Cap
from galewatch.policy.schema import Brake, Budget, PerLabel, Policy
from galewatch.policy.source_labels import SITE

_LABELS = {"fleet": "", "rack": "rack", "site": SITE}


def pool_label(rule: Budget | Brake) -> str:
    """Returns the label whose values name the rule's pools, or nothing if the whole fleet is one pool.

    The targets that lack the label are a pool with the empty name.
    """
    return rule.per.label if isinstance(rule.per, PerLabel) else _LABELS[rule.per]


def scope_of(rule: Budget | Brake, pool: str) -> str:
    """Names one of the rule's pools for people."""
    if isinstance(rule.per, PerLabel):
        return f"pool {rule.per.label}={pool}" if pool else f"the pool without {rule.per.label}"
    if is_whole_fleet(rule, pool):
        return "the fleet"
    return f"{rule.per} {pool}"


def is_whole_fleet(rule: Budget | Brake, pool: str) -> bool:
    """The site with no name is spoken of as the fleet, since most fleets have no other site."""
    return rule.per == "fleet" or (rule.per == "site" and not pool)


def each_scope(rule: Budget | Brake) -> str:
    """Names all of the rule's pools for people."""
    if isinstance(rule.per, PerLabel):
        return f"each pool by {rule.per.label}"
    if isinstance(rule, Cap):
        return "the fleet"
    return "each site" if rule.per == "site" else f"the {rule.per}"


def has_host_pools(policy: Policy, rule: Brake) -> bool:
    """Tells whether a brake divides hosts into pools that may be as many as racks. The shards then tell only
    of the unwell hosts, and the commons counts the rest."""
    subject = policy.signals[policy.conditions[rule.condition].signal].of
    return subject == "host" and rule.per not in ("fleet", "site")
