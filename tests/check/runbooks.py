"""Adds the constructs of runbooks to a random policy, and gives its inventory and events what those read."""

from collections import defaultdict
from datetime import datetime
from zoneinfo import ZoneInfo

from msgspec.structs import replace

from galewatch_lab.check import api
from galewatch_lab.check.caps import with_caps
from galewatch_lab.check.policy import (
    DAYS,
    SITE_LABEL,
    Brake,
    Budget,
    ByLabel,
    Condition,
    HoldDown,
    Kind,
    Override,
    Param,
    Premise,
    Rate,
    Signal,
    Threshold,
    WaitFor,
    Window,
)
from galewatch_lab.fleet import random_policy
from galewatch_lab.fleet.random_events import Arrival
from galewatch_lab.fleet.random_policy import LEVELS

SELECTS = (
    ["role=db"],
    ["role!=db"],
    ["role=~d.|web"],
    ['role!~"w.*"', "id!=h1"],
    ["role="],
    ["rack!=r0", "group!=g0"],
)
ZONES = "UTC", "Europe/Oslo", "Asia/Kathmandu", "Europe/Athens"
"""Midnight comes to the last of these in the course of a run."""


def _select(random):
    return tuple(random.choice(SELECTS))


def _changed(policy, section, change):
    return replace(policy, **{section: {name: change(one) for name, one in getattr(policy, section).items()}})


def edited(random, policy):
    """An edit that leaves each `any`, silence and brake as it is."""
    kept = {name: one for name, one in policy.conditions.items() if one.any or one.silent_for_s}
    others = {name: one for name, one in policy.conditions.items() if name not in kept}
    brakes = {name: rule for name, rule in policy.rules.items() if isinstance(rule, Brake)}
    new = random_policy.edited(random, replace(policy, conditions=others))
    waits = {
        random.choice([name, name, name, f"{name}_"]): replace(rule, actions=_waiting_kinds(random, policy))
        for name, rule in policy.waits.items()
    }
    rules = {name: rule for name, rule in new.rules.items() if name not in policy.waits}
    return replace(new, conditions=new.conditions | kept, rules=rules | brakes | waits)


def without_caps(policy):
    """Lifts the implied budgets, which would let so small a fleet have one action at a time."""
    implied = (rule for name, rule in with_caps(policy).rules.items() if name not in policy.rules)
    lifted = {f"any_{rule.action}": Budget(rule.action, "fleet", 1, at_least=1000) for rule in implied}
    return replace(policy, rules=policy.rules | lifted)


def with_runs(random, policy):
    """`for_s`, `out_of`, and a run of its own for clearing."""

    def change(one):
        clears = replace(
            one.clears, samples=random.choice([None, None, 1, 2, 5]), for_s=random.choice([None, None, 0, 12])
        )
        if random.random() < 0.5:
            return replace(one, clears=clears, for_s=random.choice([0, 5, 20]))
        return replace(one, clears=clears, out_of=one.samples + random.choice([0, 2, 7]))

    return _changed(policy, "conditions", change)


def with_selects(random, policy):
    """`overrides`, and kinds with `select`. An override may turn a condition off, or the other way round."""

    def override(one, select):
        never = Threshold(above=LEVELS + 1) if one.fires.above is not None else Threshold(below=-1)
        return Override(tuple(select), *random.choice([(never, None), (_bare(one.clears), one.fires)]))

    policy = _changed(
        policy,
        "conditions",
        lambda one: replace(
            one, overrides=tuple(override(one, its) for its in random.sample(SELECTS, random.randrange(4)))
        ),
    )
    return _changed(
        policy,
        "actions",
        lambda one: one if one.undoes or random.random() < 0.5 else replace(one, select=_select(random)),
    )


def _bare(threshold):
    return Threshold(threshold.above, threshold.below)


def _labelled(random, item):
    return replace(
        item, labels=random.choice([{}, {"role": "db"}, {"role": "web"}, {"role": "dbs", "id": "h1"}])
    )


def with_roles(random, inventory):
    parts = inventory.hosts, inventory.tenants, inventory.services
    return api.Inventory(*([_labelled(random, item) for item in items] for items in parts))


def relabelling(random, inventory):
    part = random.choice([part for part in ("hosts", "tenants", "services") if getattr(inventory, part)])
    return api.Patch(**{part: [_labelled(random, random.choice(getattr(inventory, part)))]})


def with_unions(random, policy):
    """Kinds other than rollbacks rest on an `any` of their condition and others about the same subjects."""
    of = {name: policy.signals[one.signal].of for name, one in policy.conditions.items()}
    unions = {
        f"{name}_or": Condition(any=(name, *random.sample(others, random.randint(1, min(2, len(others))))))
        for name in of
        if (others := [other for other in of if other != name and of[other] == of[name]])
    }

    def change(kind):
        when = [
            replace(one, condition=name) if (name := f"{one.condition}_or") in unions else one
            for one in kind.when
        ]
        return kind if kind.reverts_deploy_within_s else replace(kind, when=when)

    return _changed(replace(policy, conditions=policy.conditions | unions), "actions", change)


def with_windows(random, policy, start):
    """Windows that open or close during the run, and hold-downs and rates that name kinds."""

    def kinds():
        return tuple(random.sample(list(policy.actions), random.randint(1, len(policy.actions))))

    def window():
        zone = random.choice(ZONES)
        edges = (datetime.fromtimestamp(start + 60 * random.randrange(8), ZoneInfo(zone)) for _ in range(2))
        days = random.choice([DAYS, ("mon",), ("tue", "sun")])
        select = random.choice([(), _select(random)])
        return Window(
            kinds(), zone, days, *(f"{edge:%H:%M}" for edge in edges), random.random() < 0.5, select
        )

    rules = {
        "window": window(),
        "rest": HoldDown(random.choice([15, 60]), kinds()),
        "seldom": Rate(random.randint(1, 2), 150, actions=kinds()),
    }
    return replace(policy, rules=policy.rules | rules)


def with_brakes(random, policy):
    kinds = [name for name, kind in policy.actions.items() if not kind.undoes]
    brake = Brake(
        tuple(random.sample(kinds, random.randint(1, len(kinds)))),
        random.choice(list(policy.conditions)),
        random.choice([0.3, 0.5, 0.7]),
        random.choice([(), (), _select(random)]),
        random.choice([0, 10, 30]),
    )
    return replace(policy, rules=policy.rules | {"storm": brake})


def with_waits(random, policy):
    """Some kinds wait for one or two conditions of their site. Add it after whatever draws conditions."""
    conditions = {
        name: Condition(
            name,
            Threshold(above=6),
            Threshold(below=3, for_s=random.choice([None, None, 8])),
            random.choice([1, 2, 3, 6]),
        )
        for name in ("store", "network")
    }
    conditions["either"] = Condition(any=("store", "network"))
    rule = WaitFor(
        _waiting_kinds(random, policy), random.choice(["store", "store", "either"]), random.choice([5, 20])
    )
    return replace(
        policy,
        signals=policy.signals | dict.fromkeys(["store", "network"], Signal("site")),
        conditions=policy.conditions | conditions,
        rules=policy.rules | {"site_ok": rule},
    )


def _waiting_kinds(random, policy):
    target = random.choice(["host", *(kind.target for kind in policy.actions.values())])
    kinds = [name for name, kind in policy.actions.items() if kind.aimed_at == target and not kind.undoes]
    kinds = kinds or [name for name in policy.kinds_on("host") if not policy.actions[name].undoes]
    return tuple(random.sample(kinds, random.randint(1, len(kinds))))


def with_a_twin_site(inventory):
    """Adds the site east, which has the same names as the site with no name."""

    def moved(item):
        links = (
            {"hosts": [f"east/{host}" for host in item.hosts], "tenant": f"east/{item.tenant}"}
            if hasattr(item, "hosts")
            else {}
        )
        return replace(item, id=f"east/{item.id}", **links)

    parts = inventory.hosts, inventory.tenants, inventory.services
    return within_sites(api.Inventory(*(items + [moved(item) for item in items] for items in parts)))


def within_sites(listing):
    """Gives the subjects at east that site's labels, and its prefix in their racks, groups and pools."""

    def labelled(item):
        if not item.id.startswith("east/"):
            return item
        names = {field: name for field in ("rack", "group", "pool") if (name := getattr(item, field, None))}
        prefixed = {field: f"east/{name.removeprefix('east/')}" for field, name in names.items()}
        return replace(item, labels=item.labels | {"site": "east", SITE_LABEL: "east"}, **prefixed)

    parts = "hosts", "tenants", "services"
    return replace(listing, **{part: [*map(labelled, getattr(listing, part))] for part in parts})


def with_large_racks(random, inventory):
    """Adds hosts, so that racks lie on both sides of the size from which they can be braked."""
    added = [api.Host(f"more{number}", f"r{random.randrange(2)}") for number in range(8)]
    return replace(inventory, hosts=inventory.hosts + added)


def with_rack_brakes(random, policy):
    kinds = tuple(name for name in policy.kinds_on("host") if not policy.actions[name].undoes)
    of_hosts = [name for name, each in policy.conditions.items() if each.signal == "metric0"]
    brake = Brake(
        kinds,
        random.choice(of_hosts),
        random.choice([0.5, 0.7]),
        random.choice([(), (), _select(random)]),
        random.choice([0, 10, 30]),
        per="rack",
    )
    return replace(policy, rules=policy.rules | {"rack_storm": brake})


def with_pools(random, policy):
    """Most budgets and brakes hold for each role, which patches change, and some for the only site."""

    def change(rule):
        per = random.choice([ByLabel("role")] * 3 + ["site", None])
        return replace(rule, per=per) if per and isinstance(rule, Budget | Brake) else rule

    return _changed(policy, "rules", change)


def with_silences(random, policy):
    """A host that falls silent is fenced, unless too many have."""
    mute = Condition("metric0", samples=random.choice([1, 3]), silent_for_s=random.choice([20, 40]))
    actions = {
        "fence": Kind("host", [Premise("mute", "firing")], settles_s=random.choice([None, 5])),
        "unfence": Kind("host", [Premise("mute", "clear")], undoes="fence"),
    }
    brake = Brake(("fence",), "mute", random.choice([0.3, 0.6]), lifts_after_s=5)
    return replace(
        policy,
        conditions=policy.conditions | {"mute": mute},
        actions=policy.actions | actions,
        rules=policy.rules | {"quorum": brake},
    )


def with_gaps(random, arrivals):
    """Now and then a host sends no `metric0` for 80 s, and at times none does."""
    is_mute = defaultdict(lambda: random.random() < 0.15)
    return [
        one
        for one in arrivals
        if one.event.signal != "metric0"
        or not (is_mute[one.event.host, one.time // 80] or is_mute[one.time // 50])
    ]


def with_backlogs(random, arrivals, start):
    """Some hosts' senders are always late. Others are cut off for a while, and then catch up in order."""

    def sender():
        cut_off, speed = start + random.uniform(0, 250), random.choice([2, 5, 50])
        back = cut_off + random.choice([20, 50, 100])
        late_s = random.choice([0, 0, 0, 22])
        return lambda time: max(time + late_s, back + (time - cut_off) / speed if time >= cut_off else 0)

    senders = defaultdict(sender)
    delayed = [
        Arrival(senders[event.host](time) if event.host and not event.text else time, event)
        for time, event in arrivals
    ]
    return sorted((one for one in delayed if one.time <= arrivals[-1].time), key=lambda arrival: arrival.time)


def with_ladders(random, policy):
    """Most kinds get a `settles_s`, and up to two further steps."""
    actions = dict(policy.actions)
    for name, kind in policy.actions.items():
        if kind.undoes:
            continue
        actions[last := name] = replace(kind, settles_s=random.choice([None, 0, 5, 5, 20]))
        others = [one.when for one in policy.actions.values() if one.target == kind.target and not one.undoes]
        for step in range(random.randrange(3)):
            when = random.choice([kind.when, kind.when, random.choice(others)])
            actions[f"{name}_{step}"] = Kind(
                kind.target, when, settles_s=random.choice([None, 5, 10]), after=last
            )
            last = f"{name}_{step}"
            if random.random() < 0.3:
                actions[f"un{last}"] = Kind(kind.target, [Premise(when[0].condition, "clear")], undoes=last)
    return replace(policy, actions=actions)


def with_items(random, policy, instances):
    """Kinds take a parameter from a label, or are aimed at instances if services list those."""

    def change(kind):
        if kind.undoes or kind.reverts_deploy_within_s or random.random() < 0.25:
            return kind
        of = policy.signals[policy.conditions[kind.when[0].condition].signal].of
        name = next(name for name, each in policy.actions.items() if each is kind)
        if instances and (kind.target, of) == ("service", "instance") and not policy.undo_of(name):
            return replace(
                kind, aimed_at="instance", when=[replace(one, on_more_than=0.5) for one in kind.when]
            )
        return replace(kind, params=kind.params | {"unit": Param(label="name")})

    if instances:
        condition = next(
            name for name, one in policy.conditions.items() if policy.signals[one.signal].of == "instance"
        )
        policy = replace(
            policy,
            actions=policy.actions
            | {"replace": Kind("service", [Premise(condition, "firing")], settles_s=10)},
        )
    return _changed(policy, "actions", change)


def with_undos(random, policy):
    """After `with_items`: actions on instances get undos, and most undos of units read another signal."""
    signals, conditions, actions = dict(policy.signals), dict(policy.conditions), dict(policy.actions)
    for name, kind in policy.actions.items():
        first, undo = kind.when[0].condition, policy.undo_of(name) or f"un{name}"
        if kind.aimed_at == "instance" and not kind.undoes:
            actions[undo] = Kind("instance", [Premise(first, "clear")], undoes=name)
        elif "unit" in kind.params and random.random() < 0.8:
            signal = conditions[first].signal
            signals[f"{signal}_probe"] = signals[signal]
            conditions[f"{first}_probe"] = replace(conditions[first], signal=f"{signal}_probe")
            actions[undo] = Kind(kind.target, [Premise(f"{first}_probe", "clear")], undoes=name)
    return replace(policy, signals=signals, conditions=conditions, actions=actions)


def of_probes(random, arrivals, others):
    """Each subject has up to two probes: of either unit, of a third, or of the whole subject."""
    units = defaultdict(lambda: random.sample(["a", "b", "c", "whole", None, None], 2))
    kept = [one for one in arrivals if not one.event.signal.endswith("_probe")]
    probes = [
        Arrival(time, replace(one, labels=None if unit == "whole" else {"name": unit}))
        for place, drawn in enumerate((arrivals, others))
        for time, one in drawn
        if one.signal.endswith("_probe") and (unit := units[_series(one)][place])
    ]
    return sorted(kept + probes, key=lambda arrival: arrival.time)


def of_units(random, policy, arrivals, others):
    """Each subject's samples become those of one unit, and half have a second, at times unlabelled."""
    labels = defaultdict(lambda: random.choice([None] * 5 + [{"name": "b"}] * 4 + [{"disk": "b"}]))
    read = {
        policy.conditions[member].signal
        for kind in policy.actions.values()
        if "unit" in kind.params
        for member in policy.members(kind.when[0].condition)
    }
    first = [
        Arrival(time, replace(one, labels={"name": "a"}) if one.signal in read else one)
        for time, one in arrivals
    ]
    second = [
        Arrival(time, replace(one, labels=its))
        for time, one in others
        if one.signal in read and (its := labels[_series(one)])
    ]
    return sorted(first + second, key=lambda arrival: arrival.time)


def with_readers(random, policy):
    """Signals about the same subjects share a metric, or have a `where` under their own name."""
    signals = {
        name: replace(
            one, metric=random.choice([None, f"of_{one.of}"]), where=(f"part=~{name}|all", "mode!=test")
        )
        for name, one in policy.signals.items()
        if one.role != "deploy" and random.random() < 0.7
    }
    return replace(policy, signals=policy.signals | signals)


def with_meters(random, policy):
    def change(one):
        is_rising = all(
            each.fires.below is None
            for each in policy.conditions.values()
            if policy.signals.get(each.signal) is one
        )
        if one.role == "sample" and is_rising and random.random() < 0.5:
            return replace(one, pattern="out of (memory|room)", within_s=random.choice([20, 45]))
        return replace(one, rate_s=random.choice([1, 5, 20])) if one.role == "sample" else one

    return _changed(policy, "signals", change)


def as_sent(random, policy, arrivals):
    """Turns levels into the counters and texts that signals read, under their metrics, among decoys."""
    totals, last, readings = defaultdict(float), {}, {}
    for _, event in sorted(arrivals, key=lambda one: min(one.time, one.event.ts)):
        series = _series(event)
        if (
            policy.signals[event.signal].rate_s
            and event.value is not None
            and (series, event.ts) not in readings
        ):
            step = (event.value + 0.01) * min(10, abs(event.ts - last.get(series, event.ts)))
            totals[series] = readings[series, event.ts] = step + totals[series] * (random.random() > 0.03)
            last[series] = event.ts
    for time, event in arrivals:
        name, signal = event.signal, policy.signals[event.signal]
        if signal.rate_s and event.value is not None:
            event = replace(event, value=readings[_series(event), event.ts])
        elif signal.pattern and event.value is not None:
            event = replace(
                event, value=None, text="it ran out of room" if event.value > LEVELS / 2 else "fine"
            )
        if signal.where:
            event = replace(event, signal=signal.metric or name, labels=(event.labels or {}) | {"part": name})
            if random.random() < 0.3:
                decoy = random.choice([{"mode": "test"}, {"part": f"{name}x"}])
                yield Arrival(time, replace(event, value=float(LEVELS), labels=event.labels | decoy))
        yield Arrival(time, event)


def _series(event):
    return event.signal, event.service, event.host, event.tenant, str(event.labels)
