"""Works out which series some rows are of now, from the names that they had when they were sent.

It is `World.series_named` for many rows at once. Names are numbers here: the slots that they have in the
present inventory, and the hash of an instance's id.
"""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from galewatch.evidence.event import NO_HOST, NO_INSTANCE, pod_number
from galewatch.evidence.frames.samples import Samples
from galewatch.native import forward
from galewatch.native.forward import HOST, ID, NO_SLOT, NOT_GIVEN, SERVICE, SIGNAL, TENANT
from galewatch.native.library import Integers
from galewatch.native.texts import hash_of
from galewatch.policy.catalog import BLANK, STRAY, Catalog, Key, Names
from galewatch.policy.schema import Target
from galewatch.policy.world import World

Choice = NDArray[np.bool_]
"""It has an item for each of the rows."""

_COLUMNS: dict[Target, int] = {"service": SERVICE, "host": HOST, "tenant": TENANT}


def _slots_of(series: Integers, catalog: Catalog) -> Integers:
    blocks = catalog.starts.searchsorted(series, side="right") - 1
    first_slots = np.array([block.start for block in catalog.blocks])
    slots: Integers = series - catalog.starts.take(blocks) + first_slots.take(blocks)
    return slots


class OvertakenRows:
    def __init__(self, sent: Samples, rows: Integers, was_freed: Choice, version: int, world: World) -> None:
        """Takes some rows of a run as it was sent, in order, from frames that used the catalog's `version`.
        A row `was_freed` if its number has lost the meaning that it had then."""
        self._sent, self._rows, self._was_freed, self._version, self._world = (
            sent,
            rows,
            was_freed,
            version,
            world,
        )
        self._signals = [("", None), *world.policy.signals.items()]
        """By number, as in `World.series_signal`."""
        self.series = sent.series.take(rows)
        self._names = names = forward.no_names(len(rows))
        if len(keyed := np.flatnonzero((self.series == STRAY) | was_freed)):
            names[keyed] = self._keys_at(rows.take(keyed))
        self._has_key = names[:, SIGNAL] != 0
        np.copyto(names[:, SIGNAL], world.series_signal.take(self.series), where=~self._has_key)
        self.is_declared: Choice = names[:, SIGNAL] != 0
        are_of_instances = [bool(signal and signal.of == "instance") for _, signal in self._signals]
        self._is_of_instance: Choice = np.array(are_of_instances).take(names[:, SIGNAL])

    # Names

    def _keys_at(self, rows: Integers) -> Integers:
        indexes = [self._world.topology.targets[of] for of in _COLUMNS]
        reader = forward.KeyReader(self._sent.positions.take(rows), self._world.policy.signals, indexes)
        for located in self._sent.located_details_of(rows):
            reader.read(*located)
        return reader.names

    def _name_by_numbers(self) -> None:
        """Names the rows that have no key. A target's number that was not freed can mean nothing else."""
        world, names, is_numbered = self._world, self._names, self.is_declared & ~self._has_key
        if len(places := np.flatnonzero(is_numbered & self._is_of_instance & ~self._was_freed)):
            slots = _slots_of(self.series.take(places), world.catalog)
            owners = world.catalog.instances
            services = owners["service"].take(slots)
            names[places, SERVICE] = np.where(services == BLANK, NO_SLOT, services)
            names[places, HOST] = owners["host"].take(slots)
            names[places, ID] = world.catalog.instance_ids.picked(slots).hashes()
        if len(places := np.flatnonzero(is_numbered & self._was_freed)):
            distinct, which = np.unique(self.series.take(places), return_inverse=True)
            former = [self._as_numbers(world.names_at(one, self._version, True)) for one in distinct.tolist()]
            names[places, SERVICE:] = np.array(former, np.int64).take(which, axis=0)

    def _as_numbers(self, names: Names | None) -> list[int]:
        *targets, id_ = names or (None, None, None, None)
        slots = self._world.targets
        pairs = zip(_COLUMNS, targets, strict=True)
        return [
            *(slots[of].get(name, NO_SLOT) if name else NOT_GIVEN for of, name in pairs),
            hash_of(id_ or ""),
        ]

    def _texts(self, place: int) -> Names | None:
        """Returns one row's names as they were written, or None if they are no longer known."""
        if self._has_key[place]:
            (detail,) = self._sent.details_at(self._rows[place : place + 1])
            return detail.key and (*detail.key[1:], detail.instance)
        return self._world.names_at(self.series.item(place), self._version, self._was_freed.item(place))

    def _follow_pods(self) -> Integers:
        """A row's pod says how the event's names differed from those of the series that its gateway chose.
        It returns the pods that are numbers of instances which the inventory did not list."""
        names, topology = self._names, self._world.topology
        if self._sent.pods is None:
            return np.zeros(len(names), np.int64)
        pods: Integers = self._sent.pods.take(self._rows) * ~self._has_key
        names[pods == NO_HOST, HOST] = NOT_GIVEN
        names[(pods != NO_HOST) & (pods != 0), ID] = 0
        pods[pods <= NO_HOST] = 0
        for place in np.flatnonzero(pods).tolist():
            if names.item(place, SERVICE) in topology.listed and (texts := self._texts(place)):
                ids = topology.ids_at(texts[0] or "", texts[1] or "")
                names[place, ID] = hash_of(next((id_ for id_ in ids if pod_number(id_) == pods[place]), ""))
        return pods

    # Series

    def series_and_pods(self) -> tuple[Integers, Integers]:
        """Returns `STRAY` and 0 for a row whose names stand for no one subject of the inventory."""
        self._name_by_numbers()
        instances, pods = self._instances_and_pods(self._follow_pods())
        names, series = self._names, np.full(len(pods), STRAY)
        for number in set(names[:, SIGNAL].tolist()):
            name, signal = self._signals[number]
            if signal:
                slots = instances if signal.of == "instance" else names[:, _COLUMNS[signal.of]]
                places = np.flatnonzero((names[:, SIGNAL] == number) & (slots >= 0))
                series[places] = self._world.series[name].take(slots.take(places))
        return series, pods * (self._is_of_instance & (series != STRAY))

    def _instances_and_pods(self, pods: Integers) -> tuple[Integers, Integers]:
        """An id picks among listed instances, and must agree with any host. Otherwise the host picks."""
        names, topology, catalog = self._names, self._world.topology, self._world.catalog
        with_id, alone = forward.instances_named(names, topology.slots.instances)
        if not catalog.subjects("instance"):
            return alone, pods
        hosts, has_id = names[:, HOST], names[:, ID] != 0
        is_found_by_id = (with_id >= 0) & (
            (hosts == NOT_GIVEN) | (hosts == catalog.instances["host"][with_id])
        )
        is_listed = catalog.instance_ids.spans[alone] != 0
        is_found_by_host = (alone >= 0) & ~(is_listed & (has_id | (pods != 0)))
        slots = np.where(is_found_by_id, with_id, np.where(is_found_by_host, alone, NO_SLOT))
        pods = np.where(is_found_by_id, 0, np.where(is_listed, NO_INSTANCE, pods))
        if len(places := np.flatnonzero(is_found_by_host & has_id & self._is_of_instance)):
            pods[places] = self._pod_numbers(places)
        return slots, pods

    def _pod_numbers(self, places: Integers) -> list[int]:
        """These rows name an instance, and their services list none."""
        has_key = self._has_key.take(places)
        details = iter(self._sent.details_at(self._rows.take(places[has_key])))
        ids = (
            next(details).instance if is_keyed else (texts := self._texts(place)) and texts[3]
            for place, is_keyed in zip(places.tolist(), has_key.tolist(), strict=True)
        )
        return [pod_number(id_ or "") for id_ in ids]

    # Rows that are left with no series

    def statements_among(self, chosen: Choice) -> Iterator[tuple[int, Key]]:
        """Yields each of these rows that is a fact or a deploy notice, with its names if they are known."""
        are_stated = np.array([bool(signal and signal.role != "sample") for _, signal in self._signals])
        for place in np.flatnonzero(chosen & are_stated.take(self._names[:, SIGNAL])).tolist():
            if texts := self._texts(place):
                yield self._rows.item(place), (self._signals[self._names.item(place, SIGNAL)][0], *texts[:3])

    def of_unlisted_instances(self, chosen: Choice) -> tuple[Integers, Integers]:
        """Returns those of these rows whose key names an instance of a known service, and the services."""
        names = self._names
        is_named = self._has_key & self._is_of_instance & (names[:, ID] != 0) & (names[:, SERVICE] >= 0)
        places = np.flatnonzero(chosen & is_named)
        return self._rows.take(places), names[places, SERVICE]
