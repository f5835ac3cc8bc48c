"""0.9.0 inferred a scraper's interval. A state that it reached so stands, although 0.10.0 would wait."""

import msgspec

from galewatch.evidence.observations import Observations, Observed
from galewatch_compat.from_0_9.rows import forget_inferences
from tests.evidence.stage import Stage, edited
from tests.evidence.test_debts import SDA, scrape

OLD_NAMES = {"base_discovered_s": "base_pair_interval_s", "base_window": "base_has_copies"}
DOUBLED = 4096


def upgraded(stage):
    """Its rows, stored under 0.9.0's names, in a fold whose policy declares no interval."""
    observed = msgspec.msgpack.decode(stage.saved())
    for table in observed["tables"]:
        table["rows"]["columns"] = [
            [OLD_NAMES.get(name, name), *rest] for name, *rest in table["rows"]["columns"]
        ]
    forget_inferences({"partition 0": {"observed": observed}})
    new = Stage(edited(scrape_s=None))
    new.time, new.head, new.observations = stage.time, stage.head, Observations(new.world, new.notes)
    new.observations.restore(msgspec.msgpack.decode(msgspec.msgpack.encode(observed), type=Observed))
    return new


def test_a_host_that_has_just_fired_goes_on_firing_and_then_waits_to_clear():
    stage = Stage()
    assert scrape(stage, {SDA: 50}, times=3, gap_s=15) == "firing"
    stage = upgraded(stage)
    assert scrape(stage, {SDA: 5}, gap_s=15) == "firing"
    scrape(stage, {SDA: 50}, times=4, gap_s=15)
    assert [scrape(stage, {SDA: 0}, gap_s=15) for _ in range(9)] == ["firing"] * 8 + ["clear"]


def test_the_mark_of_a_second_exporter_goes():
    scrape(stage := Stage(), {SDA: 50}, times=3)
    stage.observations.tables.by_condition["host_faulty"].rows["flags"][1] |= DOUBLED
    assert not (upgraded(stage).observations.tables.by_condition["host_faulty"].rows["flags"] & DOUBLED).any()
