"""Takes facts and deploy notices to their series, or keeps them for subjects that the inventory lacks."""

import math
from collections.abc import Container, Iterator

import msgspec
import numpy as np

from galewatch.evidence.answers import FAILED, Answered, site_spoken_for
from galewatch.evidence.changes import Changes
from galewatch.evidence.deploys.releases import UNKNOWN, DeployNotice
from galewatch.evidence.deploys.storage.holes import Hole
from galewatch.evidence.deploys.updates import backlog
from galewatch.evidence.deploys.updates.deploys import Deploys
from galewatch.evidence.facts import facts, renames
from galewatch.evidence.facts.absent import ABSENT_S_MAX, Absent, Absentees
from galewatch.evidence.facts.book import FactBook
from galewatch.evidence.facts.early import (
    EARLY_S_MAX,
    Early,
    WaitingRoom,
    key_of_copy,
    may_be_short_name,
    partition_of_key,
    spellings,
)
from galewatch.evidence.facts.facts import Facts
from galewatch.evidence.frames.provenance import CLUSTER_MARK, SCRAPE, UNDATED
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.frames.variants import EARLY, UNLABELLED, Origin, origin_of
from galewatch.evidence.readings import Readings
from galewatch.native.library import Integers
from galewatch.policy.catalog import STRAY, Key, needed_names
from galewatch.policy.schema import Subject
from galewatch.policy.sites.names import entry_at, prefix_of
from galewatch.policy.topology import Touched
from galewatch.policy.world import World


def by_signal(world: World, slots: dict[Subject, list[int]]) -> list[tuple[str, list[int]]]:
    return [(signal, its) for signal, one in world.policy.signals.items() if (its := slots.get(one.of))]


class Statements:
    def __init__(
        self,
        observations: Readings,
        changes: Changes,
        book: FactBook,
        deploys: Deploys,
        waiting: WaitingRoom,
        absent: Absentees,
        partitions: Container[int],
    ) -> None:
        self._partitions = partitions
        self._observations, self._changes, self._book, self._deploys = observations, changes, book, deploys
        self._world, self._waiting, self._absent = observations.world, waiting, absent
        signals = observations.world.policy.signals.items()
        self._fact_signals = [
            (signal, declared.of) for signal, declared in signals if declared.role == "fact"
        ]

    def set_facts(self, series: int, new: Facts, position: int) -> None:
        if self._book.put(series, new):
            self._changes.note(series, position)

    def hear(self, samples: Samples, at: int, time: float) -> None:
        world, series, position = self._world, samples.series.item(at), samples.positions.item(at)
        if series == STRAY or world.is_deploy[series]:
            samples.annotate([at], world.policy.signals)
            variant = 0 if samples.variants is None else samples.variants.item(at)
        else:
            variant = samples.variant_of_statement(at)
        sent_ts, value, version = samples.ts.item(at), samples.value.item(at), samples.version_at(at)
        kinship = 0 if samples.kinships is None else samples.kinships.item(at) & ~(CLUSTER_MARK | SCRAPE)
        variant = UNLABELLED if variant == EARLY else variant
        event = Early(position, time, sent_ts, value, version, variant, kinship, samples.target_at(at))
        if world.present[series]:
            return self._state(series, event, position)
        key: Key | None = samples.strays.get(position) if series == STRAY else self._key_of(series)
        if not (key and (declared := world.policy.signals.get(key[0]))):
            return None
        if declared.role != "sample" and (service := (needed := needed_names(key, declared.of))[1]):
            if series == STRAY and may_be_short_name(service):
                self._keep_copy(key_of_copy(needed, service), key[0], event)
            if partition_of_key(needed) not in self._partitions:
                return None
        if declared.role == "fact" and (renamed := renames.series_by_alias(key, world)) != STRAY:
            self._state(renamed, event, position)
        elif declared.role == "deploy":
            self._waiting.add_notice(needed_names(key, declared.of), event)
        elif away := self._absent.get(needed_names(key, declared.of), None, time):
            said, _ = event.added_to(away.facts, self._book.rules[key[0]])
            self._absent.put(
                msgspec.structs.replace(away, facts=said, until=max(away.until, time + EARLY_S_MAX))
            )
        elif declared.role == "fact":
            self._waiting.add(needed_names(key, declared.of), event, self._book.holding.get(key[0], ()))
        elif origin_of(variant) == Origin.ALERT and math.isnan(value):
            # A rule that cannot be evaluated has no series, and so no subject. All its alerts are unknown.
            slots = world.topology.sites.slots_at(
                declared.of, site_spoken_for(samples.stray_instances.get(position))
            )
            self._changes.change_all(
                key[0], lambda table: table.unjudge_alerts(slots, time, position), position
            )
        elif declared.query and not any(key[1:]):  # This is the end of an answer. See `ingest/queries.py`.
            self._end_answer(key[0], site_spoken_for(samples.stray_instances.get(position)), event)
        return None

    def _keep_copy(self, copy: Key, signal: str, event: Early) -> None:
        if signal == self._world.deploy_signal:
            self._waiting.add_notice(copy, event)
        elif holding := self._book.holding.get(signal):
            self._waiting.add(copy, event, holding)

    def _end_answer(self, signal: str, site: str, end: Early) -> None:
        observations, position, spared_from = self._observations, end.position, end.sent_ts
        was = now = observations.answers.get(entry := entry_at(signal, site), Answered())
        if not math.isnan(end.value):
            now = (
                Answered(was.ts, was.failing_since or position)
                if end.value == FAILED
                else Answered(end.sent_ts)
            )
            answers = observations.answers | {entry: now}  # A capture may still be encoding the old ones.
            observations.answers = answers if entry in observations.answers else dict(sorted(answers.items()))
            spared_from = math.inf
        numbers, changed = self._world.series[signal], set[int]()
        slots = self._world.topology.sites.slots_at(self._world.policy.signals[signal].of, site)
        members = {name for one in self._world.policy.conditions.values() for name in one.any}
        for name, table in observations.tables.by_signal[signal].items():
            changed.update(numbers[table.end_unanswered(slots, spared_from, end.time, position)].tolist())
            if name in members and was.failing_since != now.failing_since:  # See `Readings._as_member`.
                own = numbers[slots]
                present = own[self._world.present[own]].tolist()
                changed.update(one for one in present if math.isnan(observations.newest(one)))
        self._changes.note_all(changed, position)

    def _key_of(self, series: int) -> Key | None:
        return self._world.catalog.keys_of(np.array([series]))[0]

    def _state(self, series: int, event: Early, position: int) -> None:
        """Takes a fact or a deploy when the log is at `position`."""
        policy, signal = self._world.policy, self._world.signal_of(series) or ""
        declared = policy.signals[signal]
        if declared.role == "deploy" and event.is_notice and event.kinship & UNDATED:
            named = (event.version,) if event.version else ()
            self._deploys.hole(series, Hole(event.ts, event.position, is_undated=True, named=named), position)
        elif declared.role == "deploy" and event.version in (None, UNKNOWN):
            if event.is_notice:
                self._deploys.hole(series, Hole(event.ts, event.position, event.sent_ts), position)
        elif declared.role == "deploy" and event.version:
            notice = DeployNotice(event.version, event.ts, event.position, event.sent_ts)
            self._observations.histories.write_calm_moves(series)
            review_at = self._observations.histories.ledgers.outline(series).review_at
            if not self._deploys.take_if_idle(series, notice, position):
                self._deploys.notice(series, notice, position)
                backlog.put_off(series, review_at, self._observations)
        elif declared.role == "fact" and self._book.hear(series, signal, event):
            self._changes.note(series, position)

    # Entries that are set aside

    def lose_notice(self, series: int | None, partition: int, hole: Hole) -> None:
        """Of one series of deploys, or with None of any."""
        if not (signal := self._world.deploy_signal):
            return
        if series is None or not self._world.present[series]:
            self._waiting.lose_notice(partition, signal, hole.position, hole.ts)
        numbers = self._world.series[signal] if series is None else np.array([series])
        self._deploys.append_hole(numbers[self._world.present[numbers]].tolist(), hole)

    def doubt(self, samples: Samples, at: int, time: float) -> None:
        series, value, position = samples.series.item(at), samples.value.item(at), samples.positions.item(at)
        key = samples.strays[position] if series == STRAY else self._key_of(series)
        if key and key[0] == self._world.deploy_signal:
            self.lose_notice(series, partition_of_key(key), Hole(time, position, samples.ts.item(at)))
        elif self._world.present[series] and value in self._book.holding.get(
            self._world.signal_of(series), ()
        ):
            self.set_facts(series, facts.unkept(self._book.facts.get(series, ()), position), position)

    # Patches

    def follow_departures(self, touched: Touched, position: int, time: float) -> None:
        """Call it before the subjects that left are forgotten."""
        world, book = self._world, self._book
        if not (book.facts and (touched.realiased or self._has_facts_among(touched.left))):
            return
        renamed = dict(renames.series_of_facts(touched, world))
        for old, new in renamed.items():
            if old in book.facts:
                self.set_facts(new, facts.merged(book.facts.get(new, ()), book.facts[old]), position)
        for signal, slots in by_signal(world, touched.left):
            if book.holding.get(signal):
                leavers = [one for one in world.series[signal][slots].tolist() if one not in renamed]
                self._keep_for_return(signal, leavers, time)

    def _has_facts_among(self, slots: dict[Subject, list[int]]) -> bool:
        for signal, of in self._fact_signals:
            for slot in slots[of]:
                if self._world.series[signal].item(slot) in self._book.facts:
                    return True
        return False

    def follow_arrivals(self, touched: Touched, position: int, time: float) -> None:
        world = self._world
        if not (self._waiting or self._absent):
            return
        for signal, slots in by_signal(world, touched.joined):
            if signal not in self._observations.tables.by_signal:
                self._admit(world.series[signal][slots], True, position, time)
        hosts = sorted(renames.realiased_hosts(touched, world))
        for signal in (name for name, rules in self._book.rules.items() if hosts and rules.of_host):
            self._admit(world.series[signal][hosts], False, position, time)

    def _named(self, numbers: Integers) -> Iterator[tuple[int, Key, str | None]]:
        """Each series with its key, and the id of its instance."""
        catalog = self._world.catalog
        named = zip(numbers.tolist(), catalog.keys_of(numbers), catalog.instance_ids_of(numbers), strict=True)
        return ((series, key, instance) for series, key, instance in named if key)

    def _keep_for_return(self, signal: str, leavers: list[int], time: float) -> None:
        holding = self._book.holding[signal]
        held = [one for one in leavers if facts.holders(self._book.facts.get(one, ()), holding)]
        partitions = set[int]()
        for series, key, instance in self._named(np.array(held, np.int64)) if held else ():
            its = facts.out_of_touch(self._book.facts[series])
            self._absent.put(Absent(key, instance, its, time, time + ABSENT_S_MAX))
            partitions.add(partition_of_key(key))
        for partition in partitions:
            for gone in self._absent.trim(partition, signal, time):
                if time <= gone.since + EARLY_S_MAX:  # Its source may well have lacked it only for a moment.
                    self._waiting.doubt_all(partition, signal, facts.holders(gone.facts, holding), time)

    def _admit(self, numbers: Integers, are_new: bool, position: int, time: float) -> None:
        """Gives these series what was kept for their subjects. What was lost may have been of new ones."""
        for series, key, instance in self._named(numbers):
            is_fact = key[0] in self._book.rules
            doubts = self._waiting.doubts(key, time) if are_new and is_fact else ()
            if are_new and not is_fact and (hole := self._waiting.lost_notice(key, time)):
                self._deploys.hole(series, hole, position)
            names, own = spellings(key, self._world), self._book.facts.get(series, ())
            kept = self._absent.take(names, instance, time) + self._absent.take(names, None, time)
            unkept, events = self._waiting.admit(key, self._world, time)
            if more := (*kept, *unkept, *(() if own else doubts)):
                self.set_facts(series, facts.merged(own, more), position)
            if are_new and key[1]:
                self._doubt_short_name(series, key, key[1], position, time)
            for event in events:
                self._state(series, event, position)

    def _doubt_short_name(self, series: int, key: Key, service: str, position: int, time: float) -> None:
        """What was said of `cart` before `shop/cart` joined may have been about it, or about a namesake."""
        topology = self._world.topology
        prefix = prefix_of(topology.sites.name_at("service", topology.targets["service"][service]))
        namespace, _, name = service.removeprefix(prefix).rpartition("/")
        if not namespace:
            return
        copy, holding = key_of_copy(key, prefix + name), self._book.holding.get(key[0], ())
        if key[0] == self._world.deploy_signal:
            for hole in self._waiting.holes_by_short_name(copy, topology.version_of(service), time):
                self._deploys.hole(series, hole, position)
        elif doubts := self._waiting.doubts_by_short_name(copy, self._world, holding, time):
            self.set_facts(series, facts.merged(self._book.facts.get(series, ()), doubts), position)
