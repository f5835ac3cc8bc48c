"""A slice's first state, which is picked from the fleet's columns without making a `Service` of any."""

from collections.abc import Container, Iterable, Iterator, Mapping, Sequence
from typing import TypeVar, cast

import msgspec
import numpy as np
import zstandard

from galewatch.errors import Malformed
from galewatch.policy.catalog import SUBJECTS, Catalog, Numbers, SeriesBlock, TextColumn, encode_stored
from galewatch.policy.schema import Policy, Subject, Target
from galewatch.policy.slots import stored_retirements
from galewatch.policy.topology import COLUMNS, StoredTopology, Topology
from galewatch.policy.world import World

PIECE_BYTES = 1_000_000
"""Before compression."""

Key = TypeVar("Key")
Value = TypeVar("Value")


class SliceOpening(msgspec.Struct, frozen=True):
    policy: Policy
    topology: StoredTopology
    """In the slice's own slots. Its catalog has no series yet."""
    fleet_slots: dict[Subject, bytes]
    """Of each of its services and instances."""
    fleet_sizes: dict[Subject, int]
    fleet_blocks: list[SeriesBlock]


def write(world: World, services: Numbers, instances: Numbers) -> Iterator[bytes]:
    """The world may change as soon as this returns."""
    opening = SliceOpening(
        world.policy,
        _restricted(world.topology, services, instances),
        {"service": services.astype("<i4").tobytes(), "instance": instances.astype("<i4").tobytes()},
        {of: world.catalog.subjects(of) for of in SUBJECTS},
        world.catalog.blocks,
    )
    encoded = encode_stored(opening)
    return (
        zstandard.compress(encoded[at : at + PIECE_BYTES], 1) for at in range(0, len(encoded), PIECE_BYTES)
    )


def read(pieces: Iterable[bytes]) -> SliceOpening:
    try:
        return msgspec.msgpack.decode(b"".join(map(zstandard.decompress, pieces)), type=SliceOpening)
    except (msgspec.DecodeError, zstandard.ZstdError) as error:
        raise Malformed(f"a slice's opening cannot be read: {error}") from None


def _restricted(whole: Topology, services: Numbers, instances: Numbers) -> StoredTopology:
    """With only these services and instances, numbered in the same order. Both are sorted."""
    fleet, kept = whole.catalog, {"service": services, "instance": instances}
    service_slots, instance_slots = services.tolist(), instances.tolist()
    names, own_services = fleet.services.picked(services), np.zeros(len(fleet.services), np.int64)
    own_services[services] = np.arange(len(services))
    catalog = Catalog(
        hosts=fleet.hosts,
        tenants=fleet.tenants,
        services=names,
        instance_services=own_services[fleet.instances["service"][instances]].data,
        instance_hosts=fleet.instances["host"][instances].data,
        instance_ids=fleet.instance_ids.picked(instances),
    )

    def by_service(table: Mapping[int, Value]) -> dict[int, Value]:
        return {own: table[slot] for own, slot in _among(service_slots, table)}

    def by_name(tables: dict[Target, dict[str, Value]]) -> dict[Target, dict[str, Value]]:
        return tables | {
            "service": {name: tables["service"][name] for _, name in _among(names, tables["service"])}
        }

    retired_at = {of: whole.slots.retired_at[of][kept.get(of, slice(None))] for of in SUBJECTS}
    held = whole.aliases.of_services.held
    aliases: dict[str | int, dict[str, str]] = {name: held[name] for _, name in _among(names, held)}
    aliases.update((own, held[slot]) for own, slot in _among(instance_slots, held))
    return StoredTopology(
        catalog=catalog,
        retired=stored_retirements(retired_at),
        racks=whole.racks,
        versions=whole.versions.picked(services),
        depends_on=by_service(whole.depends_on),
        groups=whole.groups,
        columns={
            name: whole.columns[name][kept.get(of, slice(None))].astype("<i4").tobytes()
            for name, of in COLUMNS.items()
        },
        host_aliases=whole.aliases.of_hosts.held,
        service_aliases=aliases,
        gone=by_service(whole.gone),
        tenants_by_label=whole.tenants_by_label,
        instance_versions=cast(TextColumn, whole.instance_versions.picked(instances)),
        listing=np.flatnonzero(whole.listed.flags.take(services)).tolist(),
        unready_hosts=whole.unready_hosts,
        protected=by_name(whole.protected),
        rollouts=by_service(whole.rollouts),
        templates=by_service(whole.templates),
        version_by_label=by_service(whole.version_by_label),
        namespaces=by_service(whole.namespaces),
        unconfirmed=by_service(whole.unconfirmed),
        unlisted=by_name(whole.unlisted),
        redundant=by_service(whole.redundant),
        pools=by_service(whole.pools),
        labels=by_name(whole.labels),
    )


def _among(keys: Sequence[Key], table: Container[object]) -> list[tuple[int, Key]]:
    """The keys that are in the table, each with its place in the list."""
    return [(place, key) for place, key in enumerate(keys) if key in table] if table else []
