"""Cuts the slices of a record.

A slice judges its *own* subjects. Rules join subjects, so it also follows the changes and actions of their
*neighbours*: the services on its hosts, the hosts of those services and of its own, and its hosts' racks.
A budget of the whole fleet joins all subjects of one type. If too few actions were taken to use it up, the
slice is given its limit as a number. Otherwise it lists every subject of that type.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from itertools import chain
from typing import Any

import msgspec
from msgspec.structs import replace

from galewatch.errors import InvalidInput
from galewatch_lab.check.api import (
    Change,
    Claim,
    Host,
    Inventory,
    Patch,
    Removed,
    Report,
    Result,
    Service,
    Steps,
    Tenant,
)
from galewatch_lab.check.clocks import Clock
from galewatch_lab.check.fleet import as_patch
from galewatch_lab.check.policy import Budget, Exclusive, Policy, Target, share_of
from galewatch_lab.check.reading.history import History
from galewatch_lab.check.reading.log import Log
from galewatch_lab.check.record import (
    DecisionsRead,
    Excuse,
    Execute,
    Fault,
    Observation,
    Patched,
    Record,
    Restore,
    Run,
    SetAside,
)
from galewatch_lab.check.replay.independence import is_divisible
from galewatch_lab.check.sent import SentSet

_PRODUCER = "slice"
"""A slice's changes are numbered afresh, as if one producer had sent them."""


class Slice(msgspec.Struct, frozen=True):
    run: Run
    clocks: list[Clock]
    own: frozenset[str]
    producers: list[str]
    seen: list[Observation]
    """All that it needs but its producers' batches, which are beside their events."""
    notes: list[tuple[int, bytes]]
    """The log's entries that bear on it, each a position and a line, in order."""
    stamps: list[tuple[int, float]]
    """Each position at which log time moves, and the time from there on."""
    head: int
    last_event: int
    horizon: int


def cut(record: Record, log: Log, history: History, sets: list[SentSet]) -> Iterator[Slice]:
    """Gives one slice for each set. The first also owns each subject of a decision that no set has."""
    has_marked_batches = history.telemetry or history.undated
    first, *later = log.edits.policies_in_force
    has_caps = first.rules.keys() != record.run.policy.rules.keys()
    is_steered = any(
        [
            log.orders.all,
            log.orders.scoped,
            log.orders.retries,
            log.retractions,
            log.edits.sites.are_named,
            later,
            has_caps,
        ]
    )
    if (
        is_steered
        or not is_divisible(log)
        or log.has_routed_signals
        or record.all(Restore)
        or has_marked_batches
    ):
        raise InvalidInput(
            "a run with orders, sites, restores, edits of the policy, implied caps, scrapes, "
            "undated notices, or rules that read other subjects' samples must be read back whole"
        )
    _check_sets(history, sets)
    owned = [set(each.subjects) for each in sets]
    decided = {decision.about for decision in history.decisions if decision.about}
    owned[0] |= decided.difference(*owned)
    cutter = _Cutter(record, log, history)
    for sent, own in zip(sets, owned, strict=True):
        yield cutter.slice(own, sent.producers)


def _check_sets(history: History, sets: list[SentSet]) -> None:
    """Refuses sets that lack some evidence, since an action that it calls for would not be missed."""
    listed = {producer for sent in sets for producer in sent.producers}
    if unlisted := {batch.producer for _, batch in history.acknowledged} - listed:
        raise InvalidInput(f"no sender's set has the events of {', '.join(sorted(unlisted))}")
    owners = Counter(subject for sent in sets for subject in set(sent.subjects))
    if shared := [subject for subject, count in owners.items() if count > 1]:
        raise InvalidInput(f"several senders' sets have {min(shared)}, so none has all its events")


class _Cutter:
    def __init__(self, record: Record, log: Log, history: History) -> None:
        self._record, self._log, self._history = record, log, history
        self._patches = [(edit.position, edit.patch) for edit in log.edits.all if edit.patch]
        self._places = _Places(record.run.inventory, [patch for _, patch in self._patches])
        self._policy, self._contested = _with_limits(log.edits.policy_at(0), self._places, history)
        self._decisions = _by_key((decision.about, decision) for decision in history.decisions)
        self._calls = _by_key((call.id, call) for call in record.all(Execute))
        self._steps = _by_key(
            (step.action, (position, step))
            for position, note in log.notes
            for step in (note.steps if isinstance(note, Steps) else [note])
            if isinstance(step, Claim | Result)
        )
        recoveries = (pair for pair in log.notes if isinstance(pair[1], Report) and pair[1].recoveries)
        self._common = [self._line(position, note) for position, note in recoveries]
        self._common += [self._line(position, {"type": "round"}) for position in log.round_ends]
        self._staged: list[Observation] = [*record.all(Fault), *record.all(Excuse), *record.all(SetAside)]

    def slice(self, own: set[str], producers: list[str]) -> Slice:
        places, history = self._places, self._history
        placed = places.services_around(own, self._policy)
        listed = places.ids_around(own, placed, self._contested)
        changes = [
            (position, _narrowed(patch, listed, placed))
            for position, patch in map(self._patches.__getitem__, places.patches_naming(listed))
        ]
        decisions = [decision for id_ in listed & self._decisions.keys() for decision in self._decisions[id_]]
        actions = {decision.action.id for decision in decisions if decision.action}

        seen: list[Observation] = [*self._staged]
        seen += [Patched(_PRODUCER, seq, 0.0, patch, []) for seq, (_, patch) in enumerate(changes, 1)]
        for decision in decisions:
            time = history.first_seen[decision.number]
            seen.append(DecisionsRead("", time, time, 200, decision.number - 1, 1, [decision]))
        seen += [history.last_read[id_] for id_ in actions & history.last_read.keys()]
        seen += chain.from_iterable(self._calls.get(id_, ()) for id_ in actions)

        notes = [self._line(at, Change(patch, _PRODUCER, seq)) for seq, (at, patch) in enumerate(changes, 1)]
        steps = _by_key(pair for id_ in sorted(actions) for pair in self._steps.get(id_, ()))
        notes += [self._line(position, Steps(some)) for position, some in steps.items()]
        first = _narrowed(places.first_among(listed), listed, placed)
        inventory = Inventory(first.hosts, first.tenants, first.services)
        return Slice(
            replace(self._record.run, inventory=inventory, policy=self._policy, log="slice"),
            list(self._record.clocks),
            frozenset(own),
            producers,
            seen,
            sorted([*notes, *self._common]),
            self._log.stamps,
            self._log.head,
            max((answer.first for answer, _ in history.acknowledged[-1:]), default=0),
            history.horizon,
        )

    def _line(self, position: int, note: object) -> tuple[int, bytes]:
        fields = {"position": position, "time": self._log.time_at(position), **msgspec.to_builtins(note)}
        return position, msgspec.json.encode(fields) + b"\n"


class _Places:
    """Where each subject has been at any time in the run."""

    def __init__(self, first: Inventory, patches: list[Patch]) -> None:
        self._first = {item.id: item for item in _items(as_patch(first))}
        self._later = _by_key((service.id, service) for patch in patches for service in patch.services)
        self._patches = _by_key((id_, number) for number, patch in enumerate(patches) for id_ in _ids(patch))
        everything = [as_patch(first), *patches]
        self._services_at = _by_key(
            (place, service.id)
            for patch in everything
            for service in patch.services
            for place in (*service.hosts, service.tenant)
        )
        """For each host and tenant, the services that it has had. One may be listed several times."""
        hosts = [host for patch in everything for host in patch.hosts]
        self._racks = _by_key((host.id, host.rack) for host in hosts)
        self._hosts_in = _by_key((host.rack, host.id) for host in hosts)
        self._pooled = {service.id for patch in everything for service in patch.services if service.pool}
        self.ids: dict[Target, set[str]] = {
            "host": set(self._racks),
            "tenant": {tenant.id for patch in everything for tenant in patch.tenants},
            "service": {service.id for patch in everything for service in patch.services},
        }
        if sum(map(len, self.ids.values())) != len(set().union(*self.ids.values())):
            raise InvalidInput("a run in which subjects of two types share an id must be read back whole")
        absent = {id_ for patch in patches for of in self.ids for id_ in patch.remove.of(of)}
        absent |= {host.id for host in hosts if not host.ready}
        self.always_counted = {of: len((ids & self._first.keys()) - absent) for of, ids in self.ids.items()}
        """How many subjects of each type were listed and ready throughout."""

    def _forms(self, service: str) -> list[Service]:
        first = self._first.get(service)
        return [*([first] if isinstance(first, Service) else []), *self._later.get(service, ())]

    def services_around(self, own: set[str], policy: Policy) -> set[str]:
        """Returns the services whose hosts a rule may ask about, for an action on one of these subjects."""
        exclusions = (rule for rule in policy.rules.values() if isinstance(rule, Exclusive))
        joins_tenants = any(
            policy.actions[kind].target == "tenant" for rule in exclusions for kind in rule.actions
        )
        places = own if joins_tenants else own & self.ids["host"]
        near = chain.from_iterable(self._services_at.get(place, ()) for place in places)
        return {*(own & self.ids["service"]), *near, *self._pooled}

    def ids_around(self, own: set[str], placed: set[str], contested: set[Target]) -> set[str]:
        ids = own.union(placed, *(self.ids[of] for of in contested))
        if "service" in contested:
            ids |= self.ids["tenant"]
        ids.update(
            place for id_ in placed for form in self._forms(id_) for place in (*form.hosts, form.tenant)
        )
        racks = {rack for host in own for rack in self._racks.get(host, ())}
        ids.update(host for rack in racks for host in self._hosts_in[rack])
        return ids

    def first_among(self, ids: set[str]) -> Patch:
        """Returns those of these subjects that the run began with, as they then were."""
        patch = Patch()
        lists: dict[str, list[Any]] = {
            "Host": patch.hosts,
            "Tenant": patch.tenants,
            "Service": patch.services,
        }
        for item in map(self._first.__getitem__, sorted(ids & self._first.keys())):
            lists[type(item).__name__].append(item)
        return patch

    def patches_naming(self, ids: set[str]) -> list[int]:
        return sorted({number for id_ in ids & self._patches.keys() for number in self._patches[id_]})


def _with_limits(policy: Policy, places: _Places, history: History) -> tuple[Policy, set[Target]]:
    """Returns the slices' policy, and the types of subject on which a fleet's budget may have run out."""
    kinds, rules, contested = policy.actions, dict(policy.rules), set[Target]()
    taken = Counter(kinds[a.kind].target for _, a in history.acts.values() if not kinds[a.kind].undoes)
    for name, rule in policy.rules.items():
        if isinstance(rule, Budget) and rule.per not in ("fleet", "rack"):
            raise InvalidInput(
                f"a run with a budget for each site or label, as {name} is, must be read back whole"
            )
        if isinstance(rule, Budget) and rule.per == "fleet":
            target = kinds[rule.action].target
            limit = max(rule.at_least, share_of(rule.share, places.always_counted[target]))
            rules[name] = replace(rule, at_least=limit)
            if taken[target] >= limit:
                contested.add(target)
    return replace(policy, rules=rules), contested


def _narrowed(patch: Patch, listed: set[str], placed: set[str]) -> Patch:
    """Keeps what the patch says of the `listed` subjects. Only the `placed` services keep their hosts."""
    services = (service for service in patch.services if service.id in listed)
    return Patch(
        [host for host in patch.hosts if host.id in listed],
        [tenant for tenant in patch.tenants if tenant.id in listed],
        [each if each.id in placed else replace(each, hosts=[], instances=None) for each in services],
        Removed(*([id_ for id_ in ids if id_ in listed] for ids in msgspec.structs.astuple(patch.remove))),
    )


def _items(patch: Patch) -> Iterator[Host | Tenant | Service]:
    return chain(patch.hosts, patch.tenants, patch.services)


def _ids(patch: Patch) -> Iterator[str]:
    return chain((item.id for item in _items(patch)), *msgspec.structs.astuple(patch.remove))


def _by_key(pairs: Iterable[tuple[Any, Any]]) -> dict[Any, list[Any]]:
    grouped = defaultdict(list)
    for key, value in pairs:
        grouped[key].append(value)
    return dict(grouped)
