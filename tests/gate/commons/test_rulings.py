"""The commons' rulings are those of the manual's rules, whatever the layout and whenever it is rebuilt."""

from collections import Counter

import pytest

from galewatch.gate.exchange import LAST, Ask, Delay, Verdict, Want
from tests.gate.commons.walk import KIND_ON, Layout, Walk

SEEDS = range(24)


def blocker(walk, ask):
    """Returns the first rule that blocks the ask. It counts everything afresh, one target at a time."""
    (kind, name), rules = ask.need, walk.summary.rules
    of = "host" if kind == "drain" else "service"
    hosts, services = walk.targets["host"], walk.targets["service"]

    def is_under(sort, target):
        state = walk.state(sort, target)
        effect = state.in_force.get(KIND_ON[sort])
        return bool(state.unfinished or (effect and (ask.is_shadow or not effect.shadow)))

    def is_full(rule, pool):
        others = [target for target in pool if target.name != name]
        size = 1 + sum(
            not {"unready", "unlisted"} & set(other.traits) or (of == "host" and is_under(of, other.name))
            for other in others
        )
        return sum(is_under(of, other.name) for other in others) >= rules[rule].limit(size)

    if of == "service":
        if is_full("restarts", services.values()):
            return "restarts"
        placed = (host for host in hosts if name in dict(walk.instances[host]))
        return "apart" if any(walk.state("host", host).unfinished for host in placed) else None
    if is_full("fleet", hosts.values()):
        return "fleet"
    if is_full("racks", [host for host in hosts.values() if host.rack == hosts[name].rack]):
        return "racks"
    if any(walk.state("service", service).unfinished for service, _ in walk.instances[name]):
        return "apart"
    in_service = [
        host.name
        for host in hosts.values()
        if not (host.name in {name, *walk.silent} or {"unready", "unsure"} & set(host.traits))
        and not is_under("host", host.name)
    ]

    def is_short(members):
        serving = (any((member, True) in walk.instances[host] for member in members) for host in in_service)
        return sum(serving) < rules["spare"].hosts

    for service in (services[service] for service, _ in walk.instances[name]):
        is_ready, traits = (service.name, True) in walk.instances[name], service.traits
        members = [other.name for other in services.values() if service.pool and other.pool == service.pool]
        is_in_doubt = "unconfirmed" in traits or (
            "unsure" in traits and not is_ready and is_short([service.name])
        )
        is_kept = (is_ready and is_short(members or [service.name])) or (is_in_doubt and not ask.by_person)
        if is_kept and "redundant" not in traits and "unready" not in hosts[name].traits:
            return "spare"
    return None


@pytest.mark.parametrize("seed", SEEDS)
def test_each_ruling_is_right_after_the_grants_before_it(seed):
    walk, seen = Walk(seed), Counter()
    for _ in range(250):
        walk.stir()
        needs = walk.random.sample(walk.idle_needs(), 4)
        asks = [
            walk.draw_ask(need, by_person=walk.random.random() < 0.2, want=walk.random.choice(list(Want)[:2]))
            for need in sorted(needs)
        ]
        # A real grant counts once more among shadows until the next exchange, so shadows ask apart.
        asks = [ask for ask in asks if ask.is_shadow == asks[0].is_shadow]
        rulings, others = (layout.exchange(asks) for layout in walk.layouts)
        assert rulings == others
        for ask, ruling in zip(asks, rulings, strict=True):
            seen[rule := blocker(walk, ask)] += 1
            assert (ruling.block and ruling.block.rule) == rule
            assert (ruling.verdict == Verdict.GRANTED) == (not rule and ask.want == Want.TAKE)
            if ruling.verdict == Verdict.GRANTED:
                walk.commit(ask)
        numbers = [ruling.number for ruling in rulings if ruling.verdict == Verdict.GRANTED]
        assert numbers == list(range(1, len(numbers) + 1))
    assert seen[None]
    assert seen["apart"]


def settle(walk, asks, position, waiting):
    """Plays the deciders until an exchange has no ruling. `waiting` has each waiter's last ask and ticket."""
    for _ in range(30):
        walk.layouts.append(Layout(walk, 2))
        rulings, *others = (layout.exchange(asks) for layout in walk.layouts)
        walk.layouts.pop()
        assert all(other == rulings for other in others)
        if not rulings:
            return
        asked, asks = {ask.need: ask for ask in asks}, []
        for ruling in rulings:
            need, ask = ruling.need, asked.get(ruling.need)
            if ruling.verdict == Verdict.WOKEN:
                asks.append(
                    Ask(need, waiting[need][0].is_shadow, False, waiting[need][1], {}, want=Want.TAKE)
                )
            elif ruling.verdict == Verdict.BLOCKED:
                waiting[need] = ask, position if ask.ticket == LAST else ask.ticket
                walk.place(need, waiting[need][1], {ruling.block.queue: ruling.block.rule})
            elif ruling.verdict == Verdict.GRANTED:
                walk.commit(ask)
                walk.place(need, 0, {})
                waiting.pop(need, None)
    pytest.fail("the exchanges do not end")


@pytest.mark.parametrize("seed", SEEDS)
def test_nobody_waits_for_nothing_and_a_rebuilt_commons_rules_alike(seed):
    walk, waiting, most = Walk(seed), {}, 0
    for position in range(1, 100):
        walk.stir()
        idle = walk.idle_needs()
        for need in sorted(waiting.keys() - idle):
            walk.place(need, 0, {})
            del waiting[need]
        new = [need for need in walk.random.sample(idle, 2) if need not in waiting]
        settle(walk, [walk.draw_ask(need, ticket=LAST, want=Want.TAKE) for need in new], position, waiting)
        assert all(blocker(walk, ask) for ask, _ in waiting.values())
        most = max(most, len(waiting))
    assert most > 3


def test_a_slow_need_calls_those_behind_it_and_a_wasted_turn_sends_them_ahead():
    walk = Walk(0)
    layout, (slow, called, third) = walk.layouts[1], [n for n in walk.idle_needs() if n.kind == "restart"][:3]
    for name in walk.targets["service"]:
        while walk.targets["service"][name].traits:
            walk.change_service(name)
    queues = {"restarts:": "restarts"}
    walk.place(slow, 1, queues, True)
    walk.place(called, 2, queues, True, True)
    walk.place(third, 3, queues)

    def verdicts(delay):
        rulings = layout.exchange([Ask(slow, ticket=1, params={}, delay=delay)])
        return [(ruling.need, ruling.verdict) for ruling in rulings if ruling.verdict > Verdict.WOKEN]

    assert verdicts(Delay.NONE) == []
    assert verdicts(Delay.SLOW) == [(third, Verdict.CALLED)]
    assert verdicts(Delay.WASTED) == [(called, Verdict.OVERDUE), (third, Verdict.AHEAD)]
