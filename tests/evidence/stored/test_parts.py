"""Parts of evidence: captured at one instant, the same from any numbering, and joined again."""

import msgspec
import numpy as np
import pytest

from galewatch.errors import Malformed
from galewatch.evidence.observations import Observations, Observed
from galewatch.evidence.stored.observed import COMMON
from galewatch.evidence.stored.split import by_partition
from galewatch.policy.catalog import BLANK, STRAY
from galewatch.policy.partitions import partition_of
from galewatch.policy.world import World
from tests.evidence.stage import Stage, edited, fleet

SERVICES = "ads", "cart", "mail"


class ByName:
    """The numbers of one stage's world in another's, found by the subjects' names."""

    def __init__(self, own, whole):
        self._own, self._whole = own, whole

    @staticmethod
    def _slots(of, slots, source, target):
        catalog = target.world.catalog
        known = {catalog.subject_names(of, one): one for one in np.flatnonzero(catalog.is_named(of))}
        theirs = source.world.catalog
        is_named = theirs.is_named(of)
        found = [known.get(theirs.subject_names(of, one), BLANK) if is_named[one] else BLANK for one in slots]
        return np.array(found, np.int64)

    def _series(self, series, source, target):
        table = np.full(source.world.catalog.size, STRAY)
        for signal, its in source.world.series.items():
            slots = self._slots(source.world.policy.signals[signal].of, range(len(its)), source, target)
            table[its] = np.append(target.world.series[signal], STRAY)[slots]
        return table[series]

    def fleet_slots(self, of, slots):
        return self._slots(of, slots, self._own, self._whole)

    def fleet_slot(self, of, slot):
        return self.fleet_slots(of, [slot]).item()

    def own_slots(self, of, slots):
        return self._slots(of, slots, self._whole, self._own)

    def fleet_numbers(self, series):
        return self._series(series, self._own, self._whole)

    def fleet_number(self, series):
        return int(self.fleet_numbers(series))

    def own_numbers(self, series):
        return self._series(series, self._whole, self._own)


def live(stage, services):
    """Leaves rows, resets, a fact, a verdict's proofs, departed and new instances, and a retraction."""
    stage.hardware(0, 9, 9)
    stage.send("burn_in", 1, host="h1")
    stage.errors(*[0.9] * 6)
    stage.deploy("v2")
    stage.edit(inventory=fleet(services=services, on=["h1", "h2", "h3"]))
    stage.errors(0.9, hosts=["h0"], ago_s=1.5)
    stage.errors(*[0.9] * 6, hosts=["h1", "h3"])
    stage.retract(
        [stage.observations.numbers.fleet_number(stage.series("error_rate", "h3"))], stage.head, stage.head
    )
    stage.expire(1)
    return stage


def busy():
    return live(Stage(inventory=fleet(services=SERVICES)), SERVICES)


def parts_of(capture, split):
    return {
        number: msgspec.msgpack.encode(capture.part(series, [number])) for number, series in split.items()
    }


def parts(stage):
    return parts_of(stage.observations.capture(), by_partition(stage.world))


def decoded(part):
    return msgspec.msgpack.decode(part, type=Observed)


def slice_of(whole):
    stage = Stage(inventory=fleet(services=["cart"], on=["h0", "h1", "h2"]))
    stage.observations = Observations(stage.world, stage.notes, numbers=ByName(stage, whole))
    return stage


@pytest.mark.parametrize(
    "change",
    [
        lambda stage: stage.errors(0.0, 0.0, hosts=["h1", "h2"]),
        lambda stage: stage.deploy("v3"),
        lambda stage: stage.expire(3600),
        lambda stage: stage.retract([stage.series()], 1, stage.head),
        lambda stage: stage.send("burn_in", 0, host="h1"),
        lambda stage: stage.edit(inventory=fleet(services=SERVICES, on=["h0", "h2"])),
        lambda stage: stage.edit(inventory=fleet(hosts=2000, services=["mail"])),
        lambda stage: stage.edit(edited(("above: 10", "above: 5"))),
        lambda stage: [stage.hardware(9, variant=number << 8) for number in range(1, 100)],
    ],
    ids=["samples", "deploy", "silence", "retraction", "fact", "move", "growth", "policy", "more rows"],
)
def test_a_capture_shows_nothing_of_what_follows(change):
    stage = busy()
    before, capture, split = parts(stage), stage.observations.capture(), by_partition(stage.world)
    change(stage)
    assert parts_of(capture, split) == before != parts(stage)


def test_a_dropped_capture_costs_the_fold_nothing():
    stage = busy()
    stage.observations.capture()
    stage.expire()
    assert not any(table.native.frozen for _, _, table in stage.observations.tables)


def test_parts_in_any_order_make_the_whole_again():
    stage = busy()
    joined = Observations(World.unpack(stage.world.pack()), stage.notes)
    joined.restore(*map(decoded, reversed(parts(stage).values())))
    assert msgspec.msgpack.encode(joined.save()) == stage.saved()


def test_a_slice_with_its_own_numbers_writes_the_same_part_as_the_whole():
    whole, number = busy(), partition_of("service", "cart")
    sliced = live(slice_of(whole), ["cart"])
    assert sliced.series("error_rate", "h1") != whole.series("error_rate", "h1")
    (ledger,), (notices,) = (its := decoded(parts(whole)[number])).ledgers.values(), its.notices.values()
    assert all([ledger.departed[0].parting, ledger.joined, ledger.retractions, notices[-1].before.proofs])
    assert parts(sliced)[number] == parts(whole)[number]


def test_a_slice_takes_its_own_from_the_whole_and_gives_it_back_unchanged():
    whole = busy()
    sliced = slice_of(whole)
    sliced.edit(inventory=fleet(services=["cart"], on=["h3", "h2", "h1"]))
    sliced.observations = Observations(sliced.world, sliced.notes, numbers=sliced.observations.numbers)
    sliced.observations.restore(decoded(whole.saved()))
    assert sliced.state("h1", "service_errors") == whole.state("h1", "service_errors")
    for number in COMMON, partition_of("service", "cart"):
        assert parts(sliced)[number] == parts(whole)[number]
    assert decoded(parts(sliced)[COMMON]).facts


def test_a_running_fold_takes_a_part_only_in_place_of_what_it_has_dropped():
    stage = busy()
    before, series = stage.saved(), by_partition(stage.world)[partition_of("service", "cart")]
    part = stage.observations.capture().part(series)
    with pytest.raises(Malformed, match="repeated"):
        stage.observations.restore(part)
    stage.observations.drop(series)
    assert stage.observations.capture().part(series) == Observed(time=stage.observations.time)
    stage.observations.restore(part)
    assert stage.saved() == before
