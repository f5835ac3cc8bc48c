"""Runs the real gate and replicas in process on a random policy, and writes down what a client would see.

`python -m tests.check.rehearsed FIRST LAST [OPTION...]` tries a range of seeds, with options of `rehearse`.
The option `mixed` draws a few others for each seed, from those before the `*`. Each log is also played
through a gate of several shards and deciders, which must decide the same.
"""

import inspect
import math
import sys
from collections import defaultdict
from functools import partial
from itertools import groupby
from random import Random

import msgspec
import numpy as np
from msgspec.structs import replace

from galewatch.backtest.rehearsal import ACTION_S, NAME, Rehearsal
from galewatch.cluster.config import ReasonerSettings
from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import Frame
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.evidence.frames.provenance import UNDATED
from galewatch.evidence.retraction import Retraction
from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.gate.state.incident_views import IncidentsWanted
from galewatch.policy.inventory import parse_inventory
from galewatch.policy.parse import parse_policy
from galewatch.policy.sites.stand_ins import adding_stand_ins
from galewatch.policy.world import World
from galewatch_lab.check import api, record
from galewatch_lab.check.fleet import Fleet, is_stand_in
from galewatch_lab.check.judge import judge
from galewatch_lab.check.policy import REFERENCE, Threshold
from galewatch_lab.check.reading.controls import as_sent
from galewatch_lab.fleet.random_events import Arrival, random_events, with_holes
from galewatch_lab.fleet.random_policy import (
    LEVELS,
    part_of,
    random_inventory,
    random_patch,
    random_policy,
    with_redundant_services,
    with_rival_causes,
    with_second_groups,
)
from galewatch_lab.fleet.random_rollouts import from_instances, random_flag, rollout_step, with_instances
from tests.check import incidents as incident_orders
from tests.check import runbooks
from tests.check import teams as team_orders

START = 1_799_100_000.0
encode = msgspec.json.encode


class Recorded(Rehearsal):
    lifts_bare = False
    prefixes = ()
    """Those of the named sites."""
    incidents = None
    """If they are read after each round: the last read of each."""
    undated_share = 0.0
    """Of the deploy notices. Those come as OTLP log records with no time do."""

    def __init__(self, policy, inventory, random):
        self.run = record.Run(1, inventory, "settles", [], pager=True, policy=policy)
        self.policy, self.fleet, self.changes = policy, Fleet(inventory), 0
        self.lines, self.seen, self.random, self.entries = {}, [], random, []
        reasoner = ReasonerSettings(error=random.choice([0, 0.05, 0.2]), seed=random.randrange(1000))
        super().__init__(parse_policy(encode(policy)), parse_inventory(encode(inventory)), START, reasoner)

    def _append(self, *fields):
        super()._append(*fields)
        self.entries.append(self._unapplied[-1])

    def _apply(self):
        super()._apply()
        if self.incidents is not None:
            self._read_incidents()

    def _read_incidents(self):
        """Writes down each read that shows a change, and the one before it."""
        view = self._gate.view
        now = view.memory.controls, view.clock.position
        for listed in view.incidents.show(IncidentsWanted(0), *now):
            [shown] = view.incidents.show(IncidentsWanted(0, id=listed.id, with_members=True), *now)
            new = msgspec.json.decode(encode(shown), type=api.Incident)
            before = self.incidents.get(new.id)
            read = self.incidents[new.id] = record.IncidentRead("n1", self.time, self.time, 200, new)
            if before is None or replace(before.view, prefix=new.prefix) != new:
                self.seen += filter(None, [before, read])

    def is_the_same_when_divided(self, random):
        """Says whether a gate of several shards and deciders, with shuffled messages, agrees."""
        world = World.of(parse_policy(encode(self.run.policy)), parse_inventory(encode(self.run.inventory)))
        gate = Gate(world=world, shards=random.randint(2, 4), deciders=random.randint(2, 4), shuffle=random)
        output = gate.apply(self.entries[: len(self.entries) - len(self._unapplied)])
        decisions = [decision for decision, _, _ in output.decisions]
        return (decisions, gate.digest) == (self.decisions, self._gate.digest)

    def _show(self, position, **fields):
        self.lines[position] = encode({"position": position, "time": self.time, **fields}) + b"\n"

    def send(self, events):
        first = self.position + 1
        deploys = {name for name, signal in self.policy.signals.items() if signal.role == "deploy"}
        undated = [
            row
            for row, event in enumerate(events if self.undated_share else ())
            if event.signal in deploys and self.random.random() < self.undated_share
        ]
        events = [
            replace(event, ts=self.time) if row in undated else event for row, event in enumerate(events)
        ]
        rows = self.series.rows([Event(**msgspec.structs.asdict(event)) for event in events])
        if undated:
            kinships = np.zeros(len(rows.series), np.int64) if rows.kinships is None else rows.kinships.copy()
            kinships[undated] |= UNDATED
            rows = replace(rows, kinships=kinships)
            self.seen += [record.Undated(first + row) for row in undated]
        self.send_rows(rows)
        self._acknowledge(first, events)
        if self.position >= first + len(events):
            copies = Frame(self._unapplied[-1]).events(
                self.series.catalog, len(events), self.position + 1 - first
            )
            for position, copy in enumerate(copies, first + len(events)):
                self._show(position, type="event", event=copy)

    def _acknowledge(self, first, events):
        for position, event in enumerate(events, first):
            self._show(position, type="event", event=event)
        sent = [replace(event, tenant=None) if is_stand_in(event.tenant or "") else event for event in events]
        digest = api.digest(api.event_hashes(sent))
        answer = record.Answer("n1", self.time, self.time, 200, first, len(events))
        self.seen.append(record.Batch("p", first, self.time, len(events), digest, [answer]))

    def _record(self, logged):
        if isinstance(logged, records.Result):
            logged = replace(logged, outcome=self._outcome())
            self._call_target(self.actions[logged.action], logged.outcome)
        super()._record(logged)
        self._show(self.position, **msgspec.to_builtins(logged))

    def _tick(self):
        super()._tick()
        self._show(self.position, type="tick")

    def _outcome(self):
        return self.random.choice(["done"] * 12 + ["failed", "refused"])

    def _call_target(self, act, outcome):
        answer = (409, None) if outcome == "refused" else (202, self.time)
        what = act.id, act.attempt, act.fence, act.kind, act.target, act.params
        site = act.target.partition("/")[0] if act.target.startswith(self.prefixes) else ""
        self.seen.append(record.Execute(self.time - ACTION_S, *what, *answer, site))
        if outcome != "refused":
            self.seen.append(record.Settle(self.time, act.id, act.attempt, 200, outcome))

    def lift(self, order):
        """One that names no prefix may be refused. Its sender then looks, and tries again."""
        if not self.lifts_bare:
            self.order(order)
        elif self.order(replace(order, prefix=self.position, saw="nothing")).error:
            self._after(10, lambda: self.order(replace(order, prefix=self.position)))

    def give(self, order):
        """Gives an order as `order` does, and writes down its answer if it has a scope."""
        order = replace(order, reason=f"order at {self.position + 1}")
        answer = self.order(order)
        if order.scope is not None:
            status = {None: 200, "forbidden": 403}.get(answer.error, 409)
            sent = as_sent(msgspec.json.decode(encode(order), type=api.Order))
            self.seen.append(record.OrderSent("n1", self.time, self.time, status, sent))

    def request(self, kind, target, author="ada", scope=None):
        params = {name: param.value for name, param in self.policy.actions[kind].params.items()}
        if labels := self.policy.item_names(kind):
            acts = [
                act for act in self.actions.values() if act.target == target and labels <= act.params.keys()
            ]
            if not acts:
                return
            params |= {name: acts[-1].params[name] for name in labels}
        asked = {
            "key": str(self.position),
            "kind": kind,
            "target": target,
            "params": params,
            "prefix": self.position,
        }
        if number := self.order(records.Request(**asked, author=author, scope=scope)).decision:
            decision = msgspec.json.decode(encode(self.decisions[number - 1]), type=api.Decision)
            self.seen.append(
                record.OperatorRequest("n1", self.time, self.time, 200, **asked, decision=decision)
            )

    def retract(self, signal, subject, first, last, **signature):
        """With the log time at `last`, which a gateway fills in."""
        last_time = msgspec.json.decode(self.lines[last])["time"]
        self.order(records.Retract(signal, subject, Retraction([], first, last, last_time), **signature))

    def add_east(self, whole):
        """Names the site east, and lists what the whole inventory has there."""
        self.prefixes = ("east/",)
        self.order(records.Setting("site.east", "{}"))
        self.change(api.Patch.between(self.fleet.inventory(), whole))

    def add_stand_ins(self):
        """As a gateway does, soon after a policy first has a signal of sites."""
        patch = adding_stand_ins({"", *(prefix[:-1] for prefix in self.prefixes)})
        position = self.position + 1
        self.order(records.Change(records.pack_patch(patch), author="agent")).raise_if_refused()
        self._show(position, type="change", patch=patch, author="agent")
        self._follow(api.Patch())

    def edit(self, policy=None, inventory=None):
        inventory = runbooks.within_sites(inventory) if inventory and self.prefixes else inventory
        version, patch = (
            self._gate.world.version,
            inventory and api.Patch.between(self.fleet.inventory(), inventory),
        )
        packed = records.pack_patch(patch) if patch else b""
        self.order(records.Configure(version, NAME, policy and parse_policy(encode(policy)), "", packed))
        assert self._gate.world.version > version
        self.seen.append(record.Reconfigured(self.time, self.time, version, policy, inventory))
        self.policy = policy or self.policy
        self._follow(patch or api.Patch())

    def change(self, patch):
        patch = runbooks.within_sites(patch) if self.prefixes else patch
        change = records.Change(records.pack_patch(patch), "churn", self.changes + 1)
        position, refused = self.position + 1, self.order(change).error
        self._show(position, type="change", patch=patch, producer=change.producer, seq=change.seq)
        answer = record.Answer("n1", self.time, self.time, 409 if refused else 200, position, 1)
        self.seen.append(record.Patched(change.producer, change.seq, self.time, patch, [answer]))
        assert self.fleet.fits(patch) != bool(refused)
        if not refused:
            self.changes += 1
            self._follow(patch)

    def _follow(self, patch):
        self.fleet.apply(patch)
        world = self._gate.world
        self.series = SeriesIndex(world.catalog, world.policy.signals)
        self.series.follow(world.catalog.version, [], world.present)

    def record(self):
        call = "n1", self.time + 1, self.time + 1, 200
        for decision in msgspec.json.decode(encode(self.decisions), type=list[api.Decision]):
            self.seen.append(
                record.DecisionsRead(
                    "n1", decision.time, decision.time, 200, decision.number - 1, 1, [decision]
                )
            )
        self.seen.append(record.DecisionsRead(*call, len(self.decisions), 1))
        for act in self.actions.values():
            view = api.ActionState(
                act.id,
                act.state,
                act.attempt,
                act.finished,
                act.finished_position,
                act.claimed_position,
                self.outcomes.get(act.number),
            )
            self.seen.append(record.ActionRead(*call, act.id, view))
        self.seen += [record.PagerCall.of(page.time, page.key, True, "", page.details) for page in self.pages]
        lines = [self.lines.get(at) for at in range(1, self.position + 1)]
        pages = [b"".join(lines[start : start + 500]) for start in range(0, len(lines), 500)]
        return record.Record(self.run, self.seen, pages)


def meddle(cluster, random):
    """One order from a person, mostly about what the agent has just been doing."""
    if not cluster.decisions:
        return
    decision = random.choice(cluster.decisions[-5:])
    kind, target = cluster.policy.actions[decision.kind], decision.subject
    waiting = [act.id for act in cluster.actions.values() if act.approve_by and act.state == "pending"]
    later = partial(cluster._after, random.uniform(1, 30))
    match random.choice(["stop", "hold", "approve mode", "answer", "answer", "act", "undo", "release"]):
        case "stop":
            cluster.order(records.Stop(stopped=True))
            later(partial(cluster.lift, records.Stop(stopped=False)))
        case "hold":
            cluster.order(records.Hold(kind.target, target, True))
            later(partial(cluster.lift, records.Hold(kind.target, target, False)))
        case "approve mode":
            cluster.order(records.SetMode(decision.kind, "approve", random.choice([5, 60])))
            later(partial(cluster.lift, records.SetMode(decision.kind, "live")))
        case "answer" if waiting:
            cluster.order(records.Approve(random.choice(waiting), random.random() < 0.5))
        case "act" if not kind.reverts_deploy_within_s:
            cluster.request(decision.kind, target)
        case "undo" if undo := cluster.policy.undo_of(decision.kind):
            cluster.request(undo, target)
        case "release":
            cluster.order(records.Hold(kind.target, target, False, decision.kind))


def hold_for_a_while(cluster, random):
    """By a selector or on one target. It expires, is released, or both, and may replace an earlier one."""
    kind = random.choice(list(cluster.policy.actions))
    of = random.choice([cluster.policy.actions[kind].target] * 5 + ["host"])
    select = random.choice([None, None, *(tuple(sorted(each)) for each in runbooks.SELECTS)])
    target = "" if select else random.choice([*cluster.fleet.ids[of], "nobody"])
    release = records.Hold(of, target, False, random.choice([None, kind]), select=select)
    expires_s = random.choice([5.0, 20.0, 40.0] + [None] * bool(select))
    cluster.order(replace(release, held=True, expires_s=expires_s))
    if not expires_s or random.random() < 0.3:
        cluster._after(random.uniform(1, 40), partial(cluster.lift, release))


def restrain_together(cluster, random):
    """One of three people stops or holds. Their resume names what they saw, and may come much later."""
    author, seen = random.choice(["ada", "bob", "cy"]), cluster.position
    if random.random() < 0.5:
        cluster.order(records.Stop(stopped=True, author=author))
        resume = records.Stop(stopped=False, author=author, prefix=cluster.position)
        cluster._after(random.uniform(1, 25), partial(cluster.order, resume))
    elif cluster.decisions:
        decision = random.choice(cluster.decisions[-3:])
        hold = records.Hold(
            cluster.policy.actions[decision.kind].target, decision.subject, True, author=author
        )
        cluster.order(replace(hold, expires_s=random.choice([10.0, 40.0]), prefix=seen))
        late = replace(hold, expires_s=random.choice([2.0, 20.0]), prefix=random.choice([seen, seen + 1]))
        cluster._after(random.uniform(0, 5), partial(cluster.order, late))


class Rollouts:
    """Moves listed instances towards the version that was last deployed or restored, and speaks for them."""

    def __init__(self, cluster, drawn_for, random):
        self.cluster, self.random = cluster, random
        self.drawn_for = {service.id: service for service in drawn_for.services}
        self.wanted, self.pace, self.followed = {}, {}, set()

    def want(self, service, version):
        self.wanted[service], self.pace[service] = version, self.random.choice([0, 0.03, 0.2, 0.5])

    def events(self, drawn):
        for event in drawn:
            if event.text:
                self.want(event.service, event.text)
            now = self.cluster.fleet.services.get(event.service)
            yield from from_instances(self.random, event, self.drawn_for[now.id], now) if now else [event]

    def step(self):
        cluster, random = self.cluster, self.random
        for act in cluster.actions.values():
            if "to" in act.params and act.state == "claimed" and act.id not in self.followed:
                self.followed.add(act.id)
                self.want(act.target, act.params["to"])
        for service in [each for each in cluster.fleet.services.values() if each.instances is not None]:
            version = self.wanted.get(service.id, service.version)
            is_behind = any(each.version not in (None, version) for each in service.instances)
            if random.random() < 0.01 + self.pace.get(service.id, 0) * is_behind:
                step = rollout_step(random, service, version, list(cluster.fleet.hosts), cluster.time)
                cluster.change(api.Patch(services=[step]))
        if random.random() < 0.02:
            cluster.change(random_flag(random, cluster.fleet.inventory()))


def with_short_windows(random):
    """The reference policy, with a rollback's window short enough to end within a run."""
    rollback = replace(REFERENCE.actions["rollback_deploy"], reverts_deploy_within_s=random.choice([60, 900]))
    conditions = {
        name: replace(each, fires=Threshold(above=6), clears=Threshold(below=3))
        for name, each in REFERENCE.conditions.items()
    }
    return replace(
        REFERENCE, conditions=conditions, actions=REFERENCE.actions | {"rollback_deploy": rollback}
    )


def labelled(random, policy, inventory, span):
    """A second series, under a label, for about half of the subjects of each signal but the deploys."""
    chosen = defaultdict(lambda: random.random() < 0.5)
    return [
        Arrival(time, replace(event, labels={"disk": "b"}))
        for time, event in random_events(random, policy, inventory, span)
        if not event.text and chosen[event.signal, event.service, event.host, event.tenant]
    ]


def retract(cluster, random, events, **signature):
    """Some of what was lately said of one of these events' subjects."""
    event = random.choice(events)
    subject = {of: getattr(event, of) for of in ("service", "host", "tenant") if getattr(event, of)}
    last = cluster.position - random.choice([0, 0, random.randrange(min(500, cluster.position))])
    first = max(1, last - random.choice([30, 300, 3000]))
    if not event.text:
        cluster.retract(event.signal, subject, first, last, **signature)


def blink(cluster, random):
    """A host that runs nothing leaves the inventory for a while."""
    if idle := [host for id_, host in cluster.fleet.hosts.items() if not cluster.fleet.services_on[id_]]:
        host = random.choice(idle)
        cluster.change(api.Patch(remove=api.Removed(hosts=[host.id])))
        return cluster.time + random.uniform(1, 40), host
    return None


def overrule(cluster, random, vetoes):
    """A person undoes an action on a host, or retracts what that host has said since."""
    done = [
        (undo, act.target)
        for act in cluster.actions.values()
        if (undo := cluster.policy.undo_of(act.kind)) and cluster.policy.actions[undo].target == "host"
    ]
    if vetoes and random.random() < 0.5:
        undo, host, position = random.choice(vetoes[-3:])
        condition = next(cluster.policy.conditions_of(cluster.policy.actions[undo].when[0]))
        signal, first = (
            condition.signal,
            random.choice([position, random.randint(position, cluster.position)]),
        )
        if cluster.policy.signals[signal].of == "host" and random.random() < 0.7:  # A false recovery.
            well, first = float(LEVELS * (condition.clears.above is not None)), cluster.position + 1
            dates = [cluster.time - 1e-3 * n for n in range(condition.samples)][::-1]
            cluster.send([api.Event(ts, signal, host=host, value=well) for ts in dates])
        cluster.retract(signal, {"host": host}, first, cluster.position)
    elif done:
        cluster.request(*(chosen := random.choice(done[-3:])))
        vetoes.append((*chosen, cluster.position))


def rehearse(
    seed,
    seconds=400,
    instances=False,
    labels=False,
    rivals=False,
    holes=False,
    blinks=False,
    bare=False,
    redundant=False,
    runs=False,
    selects=False,
    unions=False,
    windows=False,
    ladders=False,
    readers=False,
    meters=False,
    items=False,
    brakes=False,
    silences=False,
    holds=False,
    undos=False,
    caps=False,
    racks=False,
    pools=False,
    people=False,
    shadows=False,
    undated=False,
    backlogs=False,
    second_groups=False,
    *,
    teams=False,
    sites=False,
    waits=False,
    retries=False,
    incidents=False,
):
    """Every other seed has a person's orders, every third has edits, and two in five have small changes.

    With `instances`, services list theirs and roll out, and four seeds in seven have the reference policy.
    With `labels`, subjects have several series of a signal, and evidence is retracted.
    With `rivals`, several kinds take a host out. People undo them, and retract the recoveries that follow.
    With `holes`, some deploy notices name no version. With `blinks`, hosts leave the inventory and return.
    With `bare`, people lift their orders without a prefix at first.
    With `redundant`, some services need keep no host. With `holds`, holds have selectors and expire.
    With `caps`, the implied budgets are not lifted. With `racks`, racks are larger, and each has a brake.
    With `people`, several stop, resume and hold, and their orders come late. With `shadows`, a kind is in
    shadow from the start. With `undated`, some deploy notices come with no time.
    With `second_groups`, kinds for services have them too. With `teams`, people give scoped orders.
    With `sites`, a second site has the same names, and no service lists its instances.
    With `retries`, people retry steps. With `incidents`, large racks fail, and orders name their incidents.
    The other options each add what `runbooks.py` has under that name.
    """
    random, instances = Random(seed), instances and not sites
    policy, inventory = random_policy(random), random_inventory(random)
    if (instances or holes or undated) and seed % 7 < 4:
        policy = with_short_windows(random)
    if rivals or blinks:
        policy = with_rival_causes(random, policy)
    if blinks:
        inventory = replace(inventory, hosts=inventory.hosts + [api.Host(f"idle{n}", "r0") for n in range(4)])
    if incidents:
        inventory = incident_orders.with_distinct_ids(inventory)
    if racks or incidents:
        inventory = runbooks.with_large_racks(random, inventory)
    for is_wanted, add in (
        (meters, runbooks.with_meters),
        (readers, runbooks.with_readers),
        (runs, runbooks.with_runs),
        (ladders, runbooks.with_ladders),
        (items, partial(runbooks.with_items, instances=instances)),
        (undos, runbooks.with_undos),
        (selects, runbooks.with_selects),
        (unions, runbooks.with_unions),
        (brakes, runbooks.with_brakes),
        (racks, runbooks.with_rack_brakes),
        (pools, runbooks.with_pools),
        (second_groups, with_second_groups),
        (silences, runbooks.with_silences),
        (windows, partial(runbooks.with_windows, start=START)),
        (waits, runbooks.with_waits),
    ):
        policy = add(random, policy) if is_wanted else policy
    declared = (lambda policy: policy) if caps else runbooks.without_caps
    policy = declared(policy)
    if selects or windows or brakes or holds or racks or pools or teams:
        inventory = runbooks.with_roles(random, inventory)
    inventory = runbooks.with_a_twin_site(inventory) if sites else inventory
    arrivals = random_events(random, policy, drawn_for := inventory, (START, START + seconds))
    if incidents:
        arrivals = incident_orders.with_failing_racks(random, policy, inventory, arrivals)
    if holes:
        arrivals = with_holes(random, arrivals)
    if labels:
        more = labelled(random, policy, inventory, (START, START + seconds))
        arrivals = sorted(arrivals + more, key=lambda arrival: arrival.time)
    if items:
        arrivals = runbooks.of_units(
            random, policy, arrivals, random_events(random, policy, inventory, (START, START + seconds))
        )
    if undos:
        others = random_events(random, policy, inventory, (START, START + seconds))
        arrivals = runbooks.of_probes(random, arrivals, others)
    if silences:
        arrivals = runbooks.with_gaps(random, arrivals)
    if backlogs:
        arrivals = runbooks.with_backlogs(random, arrivals, START)
    if readers or meters:
        arrivals = list(runbooks.as_sent(random, policy, arrivals))
    inventory = with_instances(random, inventory) if instances else inventory
    inventory = with_redundant_services(random, inventory) if redundant else inventory
    parts = ([item for item in items if "/" not in item.id] for items in msgspec.structs.astuple(inventory))
    cluster = Recorded(policy, api.Inventory(*parts), random)
    if sites:
        cluster.add_east(inventory)
    adds_stand_ins_at = START + 5 * (seed % 2) if waits else math.inf
    cluster.lifts_bare, cluster.undated_share = bare, 0.25 * undated
    cluster.incidents = {} if incidents else None
    if shadows:
        cluster.order(records.SetMode(random.choice(list(policy.actions)), "shadow"))
    rollouts, vetoes, absence = Rollouts(cluster, drawn_for, random), [], None
    for half_second, batch in groupby(arrivals, lambda arrival: int(2 * arrival.time) + 1):
        cluster.run_until(half_second / 2)
        if cluster.time >= adds_stand_ins_at:
            cluster.add_stand_ins()
            adds_stand_ins_at = math.inf
        events = [arrival.event for arrival in batch]
        if events := list(rollouts.events(events)) if instances else events:
            cluster.send(events)
        if labels and events and random.random() < 0.05:
            retract(cluster, random, events, **(team_orders.signed(random) if teams else {}))
        if instances:
            rollouts.step()
        if rivals and random.random() < 0.05:
            overrule(cluster, random, vetoes)
        if people and random.random() < 0.03:
            restrain_together(cluster, random)
        if teams and random.random() < 0.12:
            team_orders.give_an_order(cluster, random)
        if retries and random.random() < 0.2:
            incident_orders.retry_a_step(cluster, random, teams)
        if incidents and random.random() < 0.2:
            incident_orders.order_for_an_incident(cluster, random, teams)
        if holds and random.random() < 0.05:
            hold_for_a_while(cluster, random)
        if (selects and random.random() < 0.02) or ((holds or pools or teams) and random.random() < 0.1):
            cluster.change(runbooks.relabelling(random, cluster.fleet.inventory()))
        if absence and absence[0] < cluster.time:
            cluster.change(api.Patch(hosts=[absence[1]]))
            absence = None
        elif blinks and not absence:
            absence = blink(cluster, random)
        if (seed % 2 or bare) and random.random() < 0.04:
            meddle(cluster, random)
        if seed % 5 >= 3 and random.random() < 0.08:
            cluster.change(random_patch(random, cluster.fleet.inventory(), inventory))
        if seed % 3 == 2 and random.random() < 0.006:
            if random.random() < 0.5:
                cluster.edit(policy=declared(runbooks.edited(random, cluster.policy)))
            else:
                cluster.edit(inventory=part_of(random, inventory))
    cluster.run_until(cluster.time + 0.5)
    return cluster


def options_for(seed, named):
    if "mixed" not in named:
        return named
    parameters = inspect.signature(rehearse).parameters.values()
    _, _, *options = (each.name for each in parameters if each.kind is not each.KEYWORD_ONLY)
    drawn = {*named, *Random(seed).sample(options, 3)} - {"mixed"}
    if drawn & {"readers", "meters"}:  # Those rename signals.
        drawn -= {"silences"}
    if drawn & {"labels", "rivals", "selects"}:  # No rate is retracted, or compared with a negative number.
        drawn -= {"meters"}
    if drawn & {"instances", "holes", "undated"} and seed % 7 < 4:  # The reference policy has other names.
        drawn -= {"silences", "racks"}
    return sorted(drawn)


if __name__ == "__main__":
    for seed in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        options = options_for(seed, sys.argv[3:])
        cluster = rehearse(seed, **dict.fromkeys(options, True))
        verdict = judge(cluster.record())
        unexcused = [need for need in verdict.missed if not (need.excuse or need.declined or need.escalated)]
        counts = f"{len(verdict.required)} required, {len(verdict.missed)} missed, {len(unexcused)} unexcused"
        print(seed, *options, verdict.outcomes, counts, flush=True)
        if not cluster.is_the_same_when_divided(Random(seed)):
            print("   ", seed, "A divided gate decides otherwise.")
        for violation in verdict.violations[:3]:
            print("   ", seed, violation.check, violation.evidence[:400])
