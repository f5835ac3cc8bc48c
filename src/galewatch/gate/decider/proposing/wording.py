"""Words the commons' blocks for people, and names the queue in which each blocked need waits.

A queue's name is stored in the need's case. It has all that the commons must know to line the need up again.
"""

import math
from functools import lru_cache

from galewatch.gate.exchange import PAGE_AFTER_S, Ask, Block, Waited
from galewatch.gate.rulebook.rule_tables import Barrier, KindRule, rival_of
from galewatch.gate.state.page_keys import PageKey
from galewatch.native import commons as rows
from galewatch.policy.pools import is_whole_fleet, scope_of
from galewatch.policy.schema import Budget, Exclusive, Keep, WaitFor

DOUBT_LOOKS_AGAIN_S = 15.0

_QUEUE_FLAGS = {", shadow": rows.IS_SHADOW, ", another": rows.NEEDS_ANOTHER, ", early": rows.IS_OUT_OF_TURN}
_WHY_KEPT = {
    rows.SHORT: "{} would be left with too few hosts in service",
    rows.NOT_CONFIRMED: "no instance of {} is seen to serve, so this may be its last host in service",
    rows.NOT_SURE: "{} has too few other hosts in service, and may be serving here: the inventory's source"
    " has yet to list or scrape all its instances",
}


@lru_cache(4096)
def queue_name(rule: str, flags: int) -> str:
    """The rule's name goes first, and may have any characters. Only the end of a queue's name is read."""
    return f"{rule}:" + "".join([word for word, flag in _QUEUE_FLAGS.items() if flags & flag])


@lru_cache(4096)
def flags_of(queue: str) -> int:
    words = queue.rpartition(":")[2]
    return sum([flag for word, flag in _QUEUE_FLAGS.items() if word in words]) if words else 0


def budget_block(
    name: str, rule: Budget, pool: str, flags: int, used: int, limit: int, counted_for_s: float | None
) -> Block:
    """`flags` are those of the queue. `counted_for_s` says when the target's own earlier place lapses."""
    scope, page_after_s = scope_of(rule, pool), 0 if rule.page else PAGE_AFTER_S
    if flags & rows.IS_OUT_OF_TURN:
        reason = f"older needs wait for what {scope} allows of {rule.action}"
        page_after_s = PAGE_AFTER_S  # The budget is not full.
    elif rule.within_s:
        reason = f"{scope} has had {used} of {rule.action} in {rule.within_s:g} s, and allows {limit}"
    else:
        reason = f"{scope} has {used} under {rule.action}, and allows {limit}"
    # One alarm can fill every rack's budget, or every pool's, and is then one page.
    pools = "racks" if rule.per == "rack" else "pools"
    page_key = PageKey(name, detail=scope if rule.per in ("fleet", "site") else pools)
    wait_s = math.inf if counted_for_s is None else counted_for_s
    queue = queue_name(name, flags)
    return Block(
        name, reason, queue, wait_s, page_key, page_after_s, is_fleet_wide=is_whole_fleet(rule, pool)
    )


def wait_block(rule: KindRule, ask: Ask, cause: int, waited: Waited) -> Block:
    assert isinstance(rule.declared, WaitFor)
    flags = rows.IS_SHADOW * ask.is_shadow | rows.IS_OUT_OF_TURN * (cause == rows.OUT_OF_TURN)
    return Block(
        rule.name,
        waited.reason,
        queue_name(rule.name, flags),
        page_key=PageKey(rule.name, ask.need.kind),
        page_after_s=rule.declared.pages_after_s,
        moved_at=waited.last_ending,
    )


def other_block(rule: KindRule, ask: Ask, cause: int, mention: str, pool: str) -> Block:
    """`mention` is the service that the rule guards, or a barrier's whole reason."""
    name, declared, kind = rule.name, rule.declared, ask.need.kind
    queue, page_key = queue_name(name, rows.IS_SHADOW * ask.is_shadow), PageKey(name, kind)
    match declared:
        case Exclusive():
            reason = f"a {rival_of(declared, kind)} that touches {mention} is unfinished"
            return Block(name, reason, queue, math.inf, page_key, PAGE_AFTER_S, is_brief=True)
        case Keep():
            return Block(name, _WHY_KEPT[cause].format(mention), queue, math.inf, page_key, PAGE_AFTER_S)
        case Barrier("source"):
            return Block(name, mention, queue, math.inf, PageKey(name, detail=pool), PAGE_AFTER_S)
        case Barrier("doubt"):
            return Block(name, mention, "", DOUBT_LOOKS_AGAIN_S, page_key, 0)
    return Block(name, mention, queue, math.inf, page_key, 0)
