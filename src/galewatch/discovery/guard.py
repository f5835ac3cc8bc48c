"""Keeps a list that lacks things from taking them out of the inventory too soon. No IO.

When a list lacks much of the fleet, nothing shrinks until the source shows it again or a person accepts the
loss. And a subject with an action in force, which would be forgotten with it, stays until it has been missing
for a minute. Additions always pass. A subject that is kept is `unlisted`, and widens no budget.

A list of scrape targets says less still: a service has none while it is recreated, and a host may be given a
name long after it was listed by its address. So whatever it lacks stays for ten minutes, and a host that is
acted on or held keeps its id.
"""

import copy
from collections.abc import Collection, Container, Iterable
from typing import NamedTuple

import msgspec
import xxhash
from msgspec.structs import replace

from galewatch.discovery.handover import HandoverNotes
from galewatch.discovery.source import ALIASES_MAX, UNLISTED_S, Subject
from galewatch.discovery.table import InventoryTable
from galewatch.errors import InvalidInput
from galewatch.policy.inventory import Inventory, Service, hosts_of
from galewatch.policy.schema import Target
from galewatch.policy.source_labels import with_ready_in_doubt

LOSS_SHARE_MAX = 0.25
SMALL_LOSS = 2
"""So many may always go, unless they are the last."""
REMEMBERED_S = 600.0
"""A loss is measured from the largest size in this time, so that it cannot pass in small steps."""
REMEMBERED_STEP_S = 10.0
MISSING_S = 60.0
LOSS_NAME_CHARACTERS = 10
_UNNAMED = "unnamed"
"""Stands for a loss that an earlier release may have paged."""


class Size(NamedTuple):
    hosts: int
    tenants: int
    services: int
    instances: int


_NOTHING = Size(0, 0, 0, 0)


class _Notes(NamedTuple):
    sizes: dict[int, Size]
    unlisted_since: dict[Subject, float]
    losses: tuple[str, ...] | None = None
    """None in the notes of 0.7.0 and earlier, which named no loss."""
    handover: HandoverNotes | None = None


class LossGuard:
    def __init__(self, notes: bytes = b"", site: str = "") -> None:
        """`notes` are those of the follower before."""
        self._site = site
        self.held: str | None = None
        """The loss that is being held back, in words."""
        self.loss_name = ""
        """A digest of what that loss would remove, by which a person accepts it and no other."""
        saved = msgspec.msgpack.decode(notes, type=_Notes | dict[int, Size]) if notes else {}
        self._sizes = saved.sizes if isinstance(saved, _Notes) else saved  # 0.6.0 noted only these.
        """The largest size before a loss, in each step of Unix time."""
        self._unlisted_since = saved.unlisted_since if isinstance(saved, _Notes) else {}
        """The subjects whose loss has passed, and that stay only in case their targets return."""
        self._missing_since = dict(self._unlisted_since)
        losses = saved.losses if isinstance(saved, _Notes) else None
        self.losses = losses if losses is not None else (_UNNAMED,) if self._sizes else ()
        """The names of the first two losses that it has ever held back."""
        self.handover = saved.handover if isinstance(saved, _Notes) else None
        """That of the last list, by which the next follower can tell that its first is partial."""
        self._kept_ids: dict[str, str] = {}
        """For the new name of each host that is acted on: the id that it keeps."""

    @property
    def notes(self) -> bytes:
        saved = _Notes(self._sizes, self._unlisted_since, self.losses, self.handover)
        return msgspec.msgpack.encode(saved) if any(saved) else b""

    @property
    def peak(self) -> Size:
        return _largest(self._sizes.values())

    @property
    def is_keeping(self) -> bool:
        """The inventory has something that the source lacks, so the next finding must be admitted too."""
        return bool(self.held or self._missing_since)

    def admit(
        self, found: InventoryTable, logged: InventoryTable, acted_on: Collection[Subject], now: float
    ) -> InventoryTable:
        """The inventory to log. `acted_on` includes those under a hold, and `now` is Unix time."""
        is_inferred, self.handover = found.is_inferred, found.handover
        renamed = _renamed(found, logged) if is_inferred else {}
        followed = _respelt(found, logged) | renamed if is_inferred else {}
        self._kept_ids = {new: old for old, new in followed.items() if ("host", old) in acted_on}
        found = _with_ids(found, self._kept_ids)
        missing, waits_s = missing_from(found, logged), dict[Subject, float]()
        passed = {one: self._unlisted_since[one] for one in missing if one in self._unlisted_since}
        old_ids = {one for one in missing if one[0] == "host" and one[1] in renamed}
        self.held = self._suspect_loss(counted := _without(old_ids.union(passed), logged), found, now)
        if self.held:
            self.loss_name = _name_of_loss(counted, found)
            self.losses = tuple(dict.fromkeys([*self.losses, self.loss_name]))[:2]
        for of, name in missing:
            if is_inferred and (of, name) not in old_ids:
                waits_s[of, name] = UNLISTED_S
            elif (of, name) in acted_on:
                waits_s[of, name] = MISSING_S
        self._missing_since = {one: self._missing_since.get(one, now) for one in waits_s}
        unlisted = {one: since for one, since in self._missing_since.items() if waits_s[one] == UNLISTED_S}
        self._unlisted_since = passed if self.held else unlisted
        if self.held:
            lacking = [one for one in missing if one not in old_ids]
            return _with_instances_kept(_with_kept(lacking, found, logged), logged, found.vouched_for)
        kept = [one for one, since in self._missing_since.items() if now - since < waits_s[one]]
        return _with_kept(kept, found, logged) if kept else found

    def without_loss(self, found: InventoryTable, logged: InventoryTable) -> InventoryTable:
        """The inventory to log if the held loss is accepted. `found` is the list that was last admitted.

        What the list lacked before that loss is no part of it, and stays for the rest of its ten minutes.
        """
        found, kept = _with_ids(found, self._kept_ids), self._unlisted_since
        hosts = found.hosts.keys() | {name for of, name in kept if of == "host"}
        old = logged.inventory()
        left = InventoryTable(replace(old, services=[_only_on(hosts, one) for one in old.services]))
        return _with_kept([one for one in missing_from(found, logged) if one in kept], found, left)

    def check_acceptance(self, name: str | None) -> str:
        """Returns the loss in words, if it is the one that the sender saw. Raises `InvalidInput` if not.

        An acceptance with no name will do only while no other loss has been shown that it could mean.
        """
        if not self.held:
            raise InvalidInput("no loss is being held back")
        if name == self.loss_name or (name is None and self.losses == (self.loss_name,)):
            return self.held
        cause = "more than one loss has been held back" if name is None else "that is not the loss held back"
        raise InvalidInput(
            f"{cause}, so nothing was removed. The source now lacks {self.held}. {self.advice}"
        )

    @property
    def advice(self) -> str:
        option = f" --site {self._site}" if self._site else ""
        return f"If they are really gone, run `galewatch inventory accept {self.loss_name}{option}`."

    def note_acceptance(self) -> None:
        self.held, self._sizes, self._missing_since = None, {}, dict(self._unlisted_since)

    def forget(self) -> None:
        """The losses so far were real, since the source announced each."""
        self.held, self._sizes, self._missing_since, self._unlisted_since = None, {}, {}, {}

    def _suspect_loss(self, logged: InventoryTable, new: InventoryTable, now: float) -> str | None:
        before, after = _surviving(logged, logged), _surviving(logged, new)
        step, first = int(now // REMEMBERED_STEP_S), (now - REMEMBERED_S) // REMEMBERED_STEP_S
        self._sizes = {at: size for at, size in self._sizes.items() if at >= first}
        if after == before:
            return None
        self._sizes[step] = _largest([before, self._sizes.get(step, before)])
        counts = list(zip(Size._fields, self.peak, before, after, strict=True))
        if not any(
            left < had and (not left or most - left > max(SMALL_LOSS, LOSS_SHARE_MAX * most))
            for _, most, had, left in counts
        ):
            return None
        return ", ".join(f"{had - left:,} of {had:,} {what}" for what, _, had, left in counts if left < had)


def missing_from(found: InventoryTable, logged: InventoryTable) -> list[Subject]:
    gaps: dict[Target, set[str]] = {
        "host": logged.hosts.keys() - found.hosts.keys(),
        "tenant": logged.tenants.keys() - found.tenants.keys(),
        "service": logged.services.keys() - found.services.keys(),
    }
    return [(of, name) for of, names in gaps.items() for name in sorted(names)]


def _name_of_loss(logged: InventoryTable, found: InventoryTable) -> str:
    """Instances go in by number, as the guard counts them, so one that is replaced changes no name."""
    doubted = sorted((logged.services.keys() & found.services.keys()) - found.vouched_for)
    narrowed = [(name, lost) for name in doubted if (lost := _lost(logged, found, name))]
    content = msgspec.json.encode([missing_from(found, logged), narrowed])
    return xxhash.xxh64_hexdigest(content)[:LOSS_NAME_CHARACTERS]


def _without(subjects: Container[Subject], table: InventoryTable) -> InventoryTable:
    """Only for counting: a service may be left without its host."""
    rest = copy.copy(table)
    rest.hosts = {name: one for name, one in table.hosts.items() if ("host", name) not in subjects}
    rest.tenants = {name: one for name, one in table.tenants.items() if ("tenant", name) not in subjects}
    rest.services = {name: one for name, one in table.services.items() if ("service", name) not in subjects}
    return rest


def _renamed(found: InventoryTable, logged: InventoryTable) -> dict[str, str]:
    """For each host whose id is now the alias of a new one: that one's id."""
    new = (host for host in found.hosts.values() if host.id not in logged.hosts)
    return {alias: host.id for host in new for alias in host.aliases if alias in logged.hosts}


def _respelt(found: InventoryTable, logged: InventoryTable) -> dict[str, str]:
    """For each missing host whose address a new one has: that one's id.

    The address may also have passed to another machine, so such a host still counts as lost.
    """
    new = (host for host in found.hosts.values() if host.id not in logged.hosts)
    called = {name: host.id for host in new for name in (host.id, *host.aliases)}
    missing = (logged.hosts[name] for name in sorted(logged.hosts.keys() - found.hosts.keys()))
    return {host.id: called[alias] for host in missing for alias in host.aliases if alias in called}


def _with_ids(found: InventoryTable, ids: dict[str, str]) -> InventoryTable:
    """Gives hosts other ids. Their names become aliases."""
    if not ids:
        return found

    def called(hosts: Iterable[str]) -> tuple[str, ...]:
        return tuple(sorted(ids.get(host, host) for host in hosts))

    new = found.inventory()
    for at, host in enumerate(new.hosts):
        if old := ids.get(host.id):
            aliases = host.id, *(alias for alias in host.aliases if alias != old)
            new.hosts[at] = replace(host, id=old, aliases=aliases[:ALIASES_MAX])
    for at, service in enumerate(new.services):
        instances = service.instances and tuple(
            replace(one, host=ids.get(one.host, one.host)) for one in service.instances
        )
        new.services[at] = replace(
            service, hosts=called(service.hosts), gone=called(service.gone), instances=instances
        )
    return InventoryTable(new)


def _only_on(hosts: Container[str], service: Service) -> Service:
    return replace(
        service,
        hosts=tuple(host for host in service.hosts if host in hosts),
        gone=tuple(host for host in service.gone if host in hosts),
        aliases={alias: host for alias, host in service.aliases.items() if host in hosts},
        instances=service.instances and tuple(one for one in service.instances if one.host in hosts),
    )


def _largest(sizes: Iterable[Size]) -> Size:
    return Size(*map(max, zip(_NOTHING, _NOTHING, *sizes, strict=True)))


def _width(table: InventoryTable, service: str) -> int:
    return len(table.instances.get(service) or table.services[service].hosts)


def _lost(old: InventoryTable, new: InventoryTable, service: str) -> int:
    return max(0, _width(old, service) - _width(new, service)) if service in old.services else 0


def _surviving(old: InventoryTable, new: InventoryTable) -> Size:
    """Newcomers make up for nothing, or another fleet's list could pass. But an instance may be replaced."""
    services = old.services.keys() & new.services.keys()
    return Size(
        len(old.hosts.keys() & new.hosts.keys()),
        len(old.tenants.keys() & new.tenants.keys()),
        len(services),
        sum(_width(old, name) - (name not in new.vouched_for) * _lost(old, new, name) for name in services),
    )


def _with_kept(kept: list[Subject], found: InventoryTable, logged: InventoryTable) -> InventoryTable:
    """A service keeps its hosts and its tenant, and is unconfirmed, since nobody sees its instances any more.

    What is kept gives up the aliases that others now have.
    """
    services = [logged.whole_service(name) for of, name in kept if of == "service"]
    hosts = {name for of, name in kept if of == "host"}.union(*(service.hosts for service in services))
    tenants = {name for of, name in kept if of == "tenant"}.union(service.tenant for service in services)
    new = found.inventory()
    taken = {alias for host in new.hosts for alias in host.aliases}
    for name in sorted(hosts - found.hosts.keys()):
        host = logged.hosts[name]
        aliases = tuple(alias for alias in host.aliases if alias not in taken)
        new.hosts.append(replace(host, aliases=aliases, unlisted=True))
    new.tenants.extend(
        replace(logged.tenants[name], unlisted=True) for name in sorted(tenants - found.tenants.keys())
    )
    taken = _instance_aliases(new)
    new.services.extend(
        replace(_without_aliases(service, taken), unlisted=True, unconfirmed=True) for service in services
    )
    return InventoryTable(new)


def _with_instances_kept(
    found: InventoryTable, logged: InventoryTable, vouched_for: set[str]
) -> InventoryTable:
    new = found.inventory()
    taken = _instance_aliases(new)
    for at, service in enumerate(new.services):
        if service.id not in vouched_for and (lost := _lost(logged, found, service.id)):
            was = _without_aliases(logged.whole_service(service.id), taken)
            new.services[at] = _widened(service, was, lost)
    return InventoryTable(new)


def _widened(new: Service, old: Service, lost: int) -> Service:
    """The loss may be real, so the rule on the last instance must guard those that the source does list.

    It may not be, so the service is in doubt, and that rule guards the kept ones too.
    """
    if not new.hosts:
        return replace(
            new,
            hosts=old.hosts,
            aliases=old.aliases,
            gone=old.gone,
            instances=old.instances,
            unconfirmed=True,
        )
    new = replace(new, labels=with_ready_in_doubt(new.labels))
    if new.instances is None:
        gone = sorted(set(old.hosts).difference(new.hosts))[:lost]
        return replace(new, hosts=(*new.hosts, *gone), gone=(*new.gone, *gone))
    listed = {instance.id for instance in new.instances}
    kept = [replace(one, ready=False) for one in old.instances or () if one.id not in listed][:lost]
    return replace(new, hosts=hosts_of([*new.instances, *kept]), instances=(*new.instances, *kept))


def _instance_aliases(inventory: Inventory) -> set[str]:
    aliases = {alias for service in inventory.services for alias in service.aliases}
    return aliases.union(*(one.aliases for service in inventory.services for one in service.instances or ()))


def _without_aliases(service: Service, taken: set[str]) -> Service:
    instances = service.instances and tuple(
        replace(one, aliases=tuple(alias for alias in one.aliases if alias not in taken))
        for one in service.instances
    )
    aliases = {alias: host for alias, host in service.aliases.items() if alias not in taken}
    return replace(service, aliases=aliases, instances=instances)
