"""Reads each event as its names would be read at its position, whatever its gateway knew.

A patch can always overtake a frame. Then a stray may have a series by now, a number may have gone to another
subject, and a service and a host may stand for another instance. The further a gate lags, the more rows that
befalls, so they must be cheap: Python works out an answer once for each set of names, and `native/forward.c`
repeats it until a patch bears on those names.

Invariant: no result depends on which answers were remembered.
"""

from bisect import bisect_left
from collections import defaultdict
from dataclasses import replace

import numpy as np

from galewatch.errors import Malformed
from galewatch.evidence.event import NO_HOST, NO_INSTANCE, pod_number
from galewatch.evidence.frames.frame import Frame
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.frames.variants import mark_early
from galewatch.native.forward import BEYOND, CURRENT, WANTS_DETAILS, ForwardAnswers
from galewatch.native.library import Integers, address
from galewatch.policy.catalog import STRAY, Key, Names
from galewatch.policy.topology import Touched
from galewatch.policy.world import World

_NO_SERVICE = -1
_AGE_MAX = 2**32 - 1


class _Memo(ForwardAnswers):
    """One world's answers. Each rests on one host, one tenant, or one service and its instances."""

    def __init__(self, world: World) -> None:
        super().__init__(world.policy.signals)
        self._catalog, self._by_name = world.catalog, defaultdict[str, list[int]](list)
        self.keys, self.ids = dict[int, Key](), dict[int, str]()
        """For each answer that has a service: the names and the instance that its rows give."""
        self.user: object = None
        """Stands for the resolver whose columns the cursor has."""
        self._present = np.zeros(0, np.bool_)
        self.ages, self._ages_of = np.zeros(0, np.uint32), (0, 0)

    def follow(self, touched: Touched) -> None:
        if touched.grew:  # A dropped signal's numbers may have gone to another.
            self.is_known.fill(False)
            self._by_name.clear()
        if not self._by_name:
            return
        catalog, names = self._catalog, list[str]()
        for changed in touched.joined, touched.left:
            for of, slots in changed.items():
                if of == "instance":
                    for slot in slots:
                        names.append(catalog.services[catalog.instance_services[slot]])
                elif slots:
                    names += map(catalog.names(of).__getitem__, slots)
        for name in names:
            for number in self._by_name.pop(name, ()):
                self.is_known[number] = False

    def rests_on(self, name: str | None) -> None:
        """Call it for each answer that is asked for."""
        cursor = self.cursor
        if cursor.asked == 1 and cursor.answer_count == 2:  # It is the first since all were forgotten.
            self._by_name.clear()
            self.keys.clear()
            self.ids.clear()
        if name and cursor.asked:
            self._by_name[name].append(cursor.asked)

    def aim(self, world: World, version: int) -> None:
        """Prepares for a frame with the numbers of that version."""
        cursor, catalog = self.cursor, world.catalog
        if self._present is not world.present:
            self._present = world.present
            cursor.present, cursor.series_count = address(world.present, np.bool_, 0), len(world.present)
        cursor.places, cursor.age, cursor.unlisted_count = None, 0, 0
        cursor.epoch = catalog.epoch_start if version < catalog.version else CURRENT
        if version >= catalog.epoch_start:
            return
        if self._ages_of != (shape := (catalog.epoch_start, catalog.size)):
            self.ages, self._ages_of = np.full(len(world.present), _AGE_MAX, np.uint32), shape
            for first, versions in zip(catalog.starts, catalog.freed_by_block(), strict=False):
                slots = np.flatnonzero(versions)
                self.ages[first + slots] = np.minimum(catalog.epoch_start - versions.take(slots), _AGE_MAX)
            cursor.ages = address(self.ages, np.uint32, 0)
        cursor.age = min(catalog.epoch_start - version, _AGE_MAX)
        starts = (one.first_version for one in world.topology.former.epochs)
        cursor.former_epoch = max((one for one in starts if one <= version), default=-1)


def resolved(samples: Samples, world: World) -> Samples:
    """For a reader that does not fold, of a run with no edit in it. Deploys are annotated."""
    resolver = Resolver(samples)
    resolver.resolve_before(2**63 - 1, world)
    resolver.samples.annotate(world.deploys_among(resolver.samples.series).tolist(), world.policy.signals)
    return resolver.samples


class Resolver:
    def __init__(self, samples: Samples) -> None:
        self._sent, self._done, self._token = samples, 0, object()
        self.samples = samples
        """Right as far as they have been resolved. The original's columns stay as they were sent."""
        self.unlisted: list[tuple[Integers, Integers]] = []
        """The strays that name an instance which a known service lacks, and those services' slots. Such rows
        have been annotated. There are none unless the inventory lists some instances."""
        if samples.is_resolved:
            return
        count, firsts = len(samples.series), [first for first, _ in samples.spans]
        self._first_rows = [*samples.positions.searchsorted(firsts).tolist(), count]
        self._variants = np.zeros(count, np.int64) if samples.variants is None else samples.variants.copy()
        self._pods = np.zeros(count, np.int64)
        if samples.pods is not None:
            np.copyto(self._pods, samples.pods, where=samples.pods != NO_HOST)
            self._are_doubted = np.zeros(count, np.bool_)
        longest = max([frame.entry.count for frame in samples.frames])
        self._found = np.empty((longest, 3), np.int64)
        self.samples = replace(
            samples, series=samples.series.copy(), variants=self._variants, pods=self._pods, is_resolved=True
        )

    def resolve_before(self, end: int, world: World) -> None:
        """The world must not have changed among the events since the last call."""
        if (sent := self._sent).is_resolved:
            return
        start, self._done = self._done, bisect_left(sent.spans, (end,), self._done)
        for span in range(start, self._done):
            frame = sent.frames[span]
            if frame.catalog_version < world.catalog.version or world.topology.listed:
                self._put_right(frame, self._first_rows[span], self._first_rows[span + 1], world)

    def _put_right(self, frame: Frame, first: int, stop: int, world: World) -> None:
        sent, memo = self._sent, self._memo_of(world)
        memo.aim(world, frame.catalog_version)
        cursor = memo.cursor
        cursor.next, cursor.stop = first, stop
        if sent.pods is not None and frame.catalog_version < world.catalog.version:
            unnamed = first + np.flatnonzero(sent.pods[first:stop] == NO_INSTANCE)
            unnamed = unnamed[world.present.take(sent.series.take(unnamed), mode="clip")]
            if cursor.age:  # A freed number may now be of another sort of subject.
                unnamed = unnamed[memo.ages.take(sent.series.take(unnamed)) >= cursor.age]
            self._are_doubted[unnamed] = world.share_a_host(sent.series.take(unnamed))
        why = memo.go_on()
        while why:
            if why == BEYOND:
                raise Malformed(f"a sample names a series beyond the catalog's {len(world.present)}")
            if why == WANTS_DETAILS:
                details, places = frame.located_details()
                cursor.details, cursor.places = details, places
                cursor.first_position, cursor.place_count = frame.entry.first, len(places) // 8
                why = memo.go_on()
            else:
                if cursor.asked <= 1:  # Answer 0 is about to be written again, and after 1 all the others.
                    self._note_unlisted(memo, world)
                why = self._answer(frame, memo, world)
        self._note_unlisted(memo, world)

    def _memo_of(self, world: World) -> _Memo:
        if not isinstance(memo := world.memo, _Memo):
            memo = world.memo = _Memo(world)
        if memo.user is not self._token:
            memo.user, cursor, sent, count = self._token, memo.cursor, self._sent, len(self._pods)
            columns = sent.positions, sent.series, self.samples.series, self._pods
            cursor.positions, cursor.sent, cursor.series, cursor.pods = (
                address(one, np.int64, count) for one in columns
            )
            cursor.unlisted = address(self._found, np.int64, 0)
            cursor.sent_pods = cursor.are_doubted = None
            if sent.pods is not None:
                cursor.sent_pods = address(sent.pods, np.int64, count)
                cursor.are_doubted = address(self._are_doubted, np.bool_, count)
        return memo

    def _note_unlisted(self, memo: _Memo, world: World) -> None:
        if (count := memo.cursor.unlisted_count) and world.topology.listed:
            found, memo.cursor.unlisted_count = self._found[:count].T.copy(), 0
            self.unlisted.append((found[0], found[1]))
            sent, numbers = self._sent, found[2].tolist()
            positions = sent.positions.take(found[0]).tolist()
            sent.strays.update(zip(positions, map(memo.keys.__getitem__, numbers), strict=True))
            sent.stray_instances.update(zip(positions, map(memo.ids.__getitem__, numbers), strict=True))

    def _answer(self, frame: Frame, memo: _Memo, world: World) -> int:
        """Works out the row at which the cursor has stopped, and goes on."""
        sent, signals, cursor = self._sent, world.policy.signals, memo.cursor
        row, was_freed = cursor.next, cursor.was_freed
        position, series = sent.positions.item(row), sent.series.item(row)
        as_sent, pod = (series, self._pods.item(row)), 0 if sent.pods is None else sent.pods.item(row)
        own = frame.detail(position - frame.entry.first) if was_freed or series == STRAY else None
        names: Names | None = None
        if own and own.key and not own.is_unread and own.key[0] in signals:
            signal, names, pod = own.key[0], (*own.key[1:], own.instance or None), 0
        elif signal := world.signal_of(series) or "":
            names, own = world.names_at(series, frame.catalog_version, was_freed), None
        if not names:
            memo.rests_on(None)
            return memo.answer_and_go_on(*((STRAY, 0) if signal else as_sent), _NO_SERVICE, True)
        declared, (service, host, tenant, id_) = signals[signal], names
        answer = as_sent if cursor.epoch == CURRENT else _series_and_pod(signal, names, pod, world)
        is_lost, slot = answer[0] == STRAY, _NO_SERVICE
        if is_lost and not (was_freed or world.present[series]):
            answer = as_sent  # Its number still has its names, by which a fact can wait for its subject.
        if is_early := is_lost and was_freed and declared.role != "sample":
            sent.strays[position] = signal, service, host, tenant
            self._variants[row] = mark_early(self._variants.item(row))
        subject = host if declared.of == "host" else tenant if declared.of == "tenant" else service
        memo.rests_on(None if is_early else subject)
        if is_lost and own and id_ and declared.of == "instance":
            slot = world.targets["service"].get(service or "", _NO_SERVICE)
            memo.keys[cursor.asked], memo.ids[cursor.asked] = (signal, service, host, tenant), id_
        return memo.answer_and_go_on(*answer, slot, not is_early)


def _series_and_pod(signal: str, names: Names, pod: int, world: World) -> tuple[int, int]:
    """`names` are those of the series that a gateway chose, and `pod` says how the event's differed."""
    (service, host, tenant, id_), topology = names, world.topology
    if pod == NO_INSTANCE:
        id_, pod = None, 0
    elif pod == NO_HOST:
        host, pod = None, 0
    elif pod:
        id_ = next(
            (one for one in topology.ids_at(service or "", host or "") if pod_number(one) == pod), None
        )
    series = world.series_named(signal, service, host, tenant, id_)
    if series == STRAY or world.policy.signals[signal].of != "instance":
        return series, 0
    if topology.is_listed(world.instance_of(series)):
        return (series, 0) if id_ else (STRAY, 0) if pod else (series, NO_INSTANCE)
    return series, pod_number(id_) if id_ else pod
