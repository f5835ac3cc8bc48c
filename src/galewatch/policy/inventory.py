"""The fleet: hosts in racks, tenants, and services with instances on hosts. A patch changes some of it."""

import codecs
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from typing import Annotated, TypeVar

import msgspec
from msgspec import UNSET, Meta, UnsetType

from galewatch.errors import InvalidInput
from galewatch.json_text import decode_written
from galewatch.policy.schema import Policy, Target

INVENTORY_BYTES_MAX = 256 << 20
"""Of one that is sent or fetched. A cluster may be founded with a file of any size."""
PATCH_SUBJECTS_MAX, PATCH_SERVICES_MAX, PATCH_INSTANCES_MAX = 60_000, 20_000, 60_000
"""A patch takes effect at one position, and nothing is decided meanwhile. So many take a few seconds."""
REPLACEMENT_TIMES_MAX = 2.5
"""The difference that a whole new inventory makes may be so many times as large: a fleet of 40,000 fits."""
LABELS_MAX, TEXT_MAX = 1000, 1024

Id = Annotated[str, Meta(min_length=1, max_length=TEXT_MAX)]
Version = Annotated[str, Meta(max_length=TEXT_MAX)]
Aliases = Annotated[tuple[Id, ...], Meta(max_length=64)]
GivenLabels = Annotated[dict[Id, Version], Meta(max_length=LABELS_MAX)]
"""What a `select` matches, beside a target's id, rack, tenant and group."""
Templates = Annotated[dict[Version, Id], Meta(max_length=1000)]


class _Item(msgspec.Struct, frozen=True, gc=False, omit_defaults=True, forbid_unknown_fields=True):
    pass


class Host(_Item, frozen=True):
    id: Id
    rack: Id
    aliases: Aliases = ()
    """Other names and addresses that telemetry may give it."""
    ready: bool = True
    """If not, it is out of service, with all that runs on it."""
    protected: bool = False
    """A person is paged in place of the agent's action."""
    unlisted: bool = False
    """It is kept although its source lacks it. It may be gone, so it widens no budget."""
    labels: GivenLabels = {}


class Tenant(_Item, frozen=True):
    id: Id
    by_label: bool = False
    """A label gave it to Kubernetes namespaces, so its id need not be a namespace's name."""
    protected: bool = False
    unlisted: bool = False
    labels: GivenLabels = {}


class Instance(_Item, frozen=True):
    id: Id
    """Unique within its service. The same id on another host is a new instance."""
    host: Id
    version: Version | None = None
    ready: bool = True
    aliases: Aliases = ()
    """Its addresses. They are soon reused, so the instance that claimed one last has it."""


class Rollout(_Item, frozen=True):
    """How far the service's present version has come."""

    progress: Annotated[float, Meta(ge=0, lt=1e11)]
    """The Unix time of its latest progress, until it first completes."""
    complete: bool = False
    stalled: bool = False
    """It is past its progress deadline."""


# `hosts` may be left out, and comes before `version`, which may not. So both have a stand-in as a default.
class _NoHosts(tuple[str, ...]):
    pass


class _NoVersion(str):
    pass


class Service(_Item, frozen=True):
    id: Id
    group: Id
    tenant: Id
    hosts: tuple[Id, ...] = msgspec.field(default_factory=_NoHosts)
    """Each is one instance with no name or version. With `instances`, it only sums up where they run."""
    version: Version = msgspec.field(default_factory=_NoVersion)
    depends_on: Annotated[tuple[Id, ...], Meta(max_length=1000)] = ()
    aliases: dict[Id, Id] = {}
    """What telemetry may call its instances (`namespace/pod`, or `address:port`), each with its host."""
    gone: tuple[Id, ...] = ()
    """Those of its `hosts` where its instance is not ready."""
    instances: tuple[Instance, ...] | None = None
    protected: bool = False
    rollout: Rollout | None = None
    templates: Templates = {}
    """For each recent version: a digest of the pod template that has that name."""
    version_by_label: bool = False
    """Its `version` is only a label of its targets, which a dated notice outranks."""
    namespace: Id | None = None
    """Of its targets, if its id is a bare name. A namesake in another namespace then takes a longer id."""
    unconfirmed: bool = False
    """Its source sees none of its instances serve. Any of them may, whichever are `ready`."""
    unlisted: bool = False
    redundant: bool = False
    """The fleet can do without it, so `keep` rules skip it."""
    labels: GivenLabels = {}
    """Its instances have them too."""
    pool: Id | None = None
    """The services of one pool stand in for one another, so `keep` rules count their hosts together."""

    def __post_init__(self) -> None:
        if type(self.version) is _NoVersion:
            raise ValueError("Object missing required field `version`")
        if type(self.hosts) is _NoHosts:
            if self.instances is None:
                raise ValueError("a service needs `hosts` or `instances`")
            msgspec.structs.force_setattr(self, "hosts", hosts_of(self.instances))


def hosts_of(instances: Iterable[Instance]) -> tuple[str, ...]:
    return tuple(dict.fromkeys(instance.host for instance in instances))


class Update(_Item, frozen=True):
    """Changes part of a service that lists `instances`, at a cost that does not grow with their number."""

    service: Id
    instances: tuple[Instance, ...] = ()
    """Each adds or replaces the one with its id."""
    remove: tuple[Id, ...] = ()
    """The ids of instances."""
    version: Version | UnsetType = UNSET
    rollout: Rollout | UnsetType | None = UNSET
    templates: Templates | UnsetType = UNSET


class Inventory(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    hosts: list[Host]
    tenants: list[Tenant]
    services: list[Service]

    def series_under(self, policy: Policy) -> int:
        whole = Patch(self.hosts, self.tenants, self.services)
        instances, targets = whole.instance_count(), whole.items()
        return sum(
            instances if one.of == "instance" else len(targets[one.of]) for one in policy.signals.values()
        )


class Removed(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    hosts: list[Id] = []
    tenants: list[Id] = []
    services: list[Id] = []


class Patch(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """Each item adds or replaces the one with its id. Removing what is not there does nothing."""

    hosts: list[Host] = []
    tenants: list[Tenant] = []
    services: list[Service] = []
    remove: Removed = msgspec.field(default_factory=Removed)
    updates: list[Update] = []
    """Of services that the rest of the patch does not name."""

    def items(self) -> dict[Target, Sequence[Host | Tenant | Service]]:
        return {"host": self.hosts, "tenant": self.tenants, "service": self.services}

    def removed(self) -> dict[Target, dict[str, None]]:
        """Services first, since they refer to the others."""
        remove = self.remove
        return {
            "service": dict.fromkeys(remove.services),
            "host": dict.fromkeys(remove.hosts),
            "tenant": dict.fromkeys(remove.tenants),
        }

    def instance_count(self) -> int:
        count = 0
        for service in self.services:
            count += len(service.instances or service.hosts)
        for update in self.updates:
            count += len(update.instances) + len(update.remove)
        return count

    def check_size(self, times: float = 1) -> None:
        """Refuses one that names more than so many times the limits."""
        subjects = sum(map(len, (*self.items().values(), *self.removed().values(), self.updates)))
        for count, limit, what in (
            (subjects, PATCH_SUBJECTS_MAX, "hosts, tenants and services"),
            (
                len(self.services) + len(self.updates) + len(self.remove.services),
                PATCH_SERVICES_MAX,
                "services",
            ),
            (self.instance_count(), PATCH_INSTANCES_MAX, "instances"),
        ):
            if count > times * limit:
                raise InvalidInput(
                    f"inventory: one change may name {times * limit:,.0f} {what}, not {count:,}: "
                    "make it in steps"
                )

    @classmethod
    def between(cls, old: Inventory, new: Inventory) -> "Patch":
        (hosts, no_hosts), (tenants, no_tenants) = (
            _differ(old.hosts, new.hosts),
            _differ(old.tenants, new.tenants),
        )
        services, no_services = _differ(old.services, new.services)
        return cls(hosts, tenants, services, Removed(no_hosts, no_tenants, no_services))


decode_patch = msgspec.msgpack.Decoder(Patch).decode

Item = TypeVar("Item", Host, Tenant, Service)
Parsed = TypeVar("Parsed", Inventory, Patch)


def _differ(old: list[Item], new: list[Item]) -> tuple[list[Item], list[str]]:
    left = {item.id: item for item in old}
    return [item for item in new if left.pop(item.id, None) != item], list(left)


def parse_inventory(text: bytes) -> Inventory:
    inventory = _decode(text, Inventory)
    ids = _checked_ids(Patch(inventory.hosts, inventory.tenants, inventory.services))
    for number, service in enumerate(inventory.services):
        cause = None
        if service.tenant not in ids["tenant"]:
            cause = f"tenant {service.tenant!r} is not listed under tenants"
        elif not ids["host"].issuperset(service.hosts):
            cause = f"host {min(set(service.hosts) - ids['host'])!r} is not listed under hosts"
        if cause:
            raise InvalidInput(f"inventory: services[{number}] ({service.id}): {cause}")
    return inventory


def parse_patch(text: bytes, *, of_any_size: bool = False) -> Patch:
    """Finds whatever is wrong with it that does not depend on the inventory."""
    patch = _decode(text, Patch)
    if not of_any_size:
        patch.check_size()
    ids = _checked_ids(patch)
    for of, removed in patch.removed().items():
        if both := ids[of].intersection(removed):
            raise InvalidInput(f"inventory: the {of} {min(both)!r} is both given and removed")
    named = ids["service"].union(patch.remove.services)
    for number, update in enumerate(patch.updates):
        place = f"inventory: updates[{number}] ({update.service})"
        if update.service in named:
            raise InvalidInput(f"{place}: the patch names this service twice")
        if twice := _repeated([*(instance.id for instance in update.instances), *set(update.remove)]):
            raise InvalidInput(f"{place}: it names the instance {twice!r} twice")
        named.add(update.service)
    return patch


def _decode(text: bytes, shape: type[Parsed]) -> Parsed:
    """No unknown field is skipped, so the decoder never goes deeper than the shape does."""
    if not text.strip():
        raise InvalidInput("inventory: the file is empty")
    try:
        return decode_written(text, shape)
    except msgspec.DecodeError as error:
        is_object = text.removeprefix(codecs.BOM_UTF8).lstrip().startswith(b"{")
        advice = "" if is_object else ". It must be one JSON object in UTF-8, and not CSV, YAML or Markdown"
        raise InvalidInput(f"inventory: {error}{advice}") from None


def _checked_ids(patch: Patch) -> dict[Target, set[str]]:
    ids: dict[Target, set[str]] = {}
    for of, items in patch.items().items():
        seen = ids[of] = set()
        for number, item in enumerate(items):
            if item.id in seen:
                raise InvalidInput(f"inventory: {of}s[{number}]: the id {item.id!r} is used twice")
            seen.add(item.id)
        owners: dict[str, str] = {}
        for item in items:
            for alias in () if isinstance(item, Tenant) else item.aliases:
                if (owner := owners.setdefault(alias, item.id)) != item.id:
                    raise InvalidInput(
                        f"inventory: the {of}s {owner!r} and {item.id!r} share the alias {alias!r}"
                    )
    for number, host in enumerate(patch.hosts):
        if host.rack != host.rack.strip():  # It would look like another rack, and have a budget of its own.
            raise InvalidInput(f"inventory: hosts[{number}]: the rack {host.rack!r} has a space at one end")
    for number, service in enumerate(patch.services):
        for cause in _problems(service):
            raise InvalidInput(f"inventory: services[{number}] ({service.id}): {cause}")
    return ids


def _problems(service: Service) -> Iterator[str]:
    hosts = set(service.hosts)
    if len(hosts) < len(service.hosts):
        yield "it lists a host twice"
    if service.aliases and (away := set(service.aliases.values()) - hosts):
        yield f"an alias is on {min(away)!r}, which is not one of its hosts"
    if service.gone and (away := set(service.gone) - hosts):
        yield f"it is gone from {min(away)!r}, which is not one of its hosts"
    if service.instances is not None:
        if twice := _repeated([instance.id for instance in service.instances]):
            yield f"it lists the instance {twice!r} twice"
        if odd := hosts.symmetric_difference(instance.host for instance in service.instances):
            yield f"`hosts` and `instances` disagree about {min(odd)!r}. With `instances`, leave `hosts` out"
        if service.gone:
            yield "`gone` is for `hosts`. With `instances`, give each its `ready`"


def _repeated(ids: list[str]) -> str | None:
    return Counter(ids).most_common(1)[0][0] if len(set(ids)) < len(ids) else None
