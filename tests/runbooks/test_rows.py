"""A table's rows hold only what its condition and its readers need."""

import numpy as np

from galewatch.native.table import ConditionTable
from galewatch.native.table_layout import Rule
from galewatch_compat.from_0_7 import move_traces
from tests.evidence.stage import Stage
from tests.runbooks.gateway import Gateway
from tests.runbooks.site import DRAINS, policy_of

HOT = "signals: {heat: {of: host}}\nconditions: {bad: {signal: heat, fires: {above: 10}, clears: {below: 1}}}"


def row_bytes(tables):
    return {name: table.row_type.itemsize for name, table in tables.by_condition.items()}


def test_a_condition_keeps_its_state_as_actions_begin_and_cease_to_read_it():
    gateway = Gateway(HOT)
    for value in [50] * 3 + [5] * 9:
        gateway.sample("lines", "heat", value)
    before = gateway.reading(condition="bad")
    for text, size in (HOT + DRAINS, 616), (HOT, 456):
        gateway.edit(policy_of(text))
        gateway.restart()
        assert (gateway.reading(condition="bad"), row_bytes(gateway.observations.tables)) == (
            before,
            {"bad": size},
        )


def test_the_rows_that_0_7_0_kept_of_a_departed_instance_are_read_as_they_were():
    stage = Stage()
    stage.errors(*[0] * 5, *[1] * 9, hosts=["h0"])
    now = stage.observations.tables.by_condition["service_errors"].parted_rows(0)
    stay = {"rows": {"service_errors": now[:184] + now[360:] + now[184:360]}}
    move_traces(stay, stage.world.policy)
    assert np.frombuffer(now[360:], np.uint8).any() and stay["rows"]["service_errors"] == now


def test_only_a_series_with_something_to_remember_has_a_record_and_the_next_gets_it_blank():
    table, every = ConditionTable(Rule(is_reset_by_deploy=True), 100), np.arange(100)
    for first in range(0, 90, 3):
        table.add_reset(slots := every[first : first + 3], (1e9 + first, first + 1), False, first + 1)
        table.grow(len(table.first) + 50)
        records = table.records(table.remembered())
        assert table.remembered().tolist() == slots.tolist()
        assert records[["reset_position", "older_position", "recovered"]].tolist() == [(first + 1, 0, 0)] * 3
        table.forget(slots.tolist())
    assert table.native.records_used == 1 + 3


def test_rows_that_are_loaded_take_the_places_of_dropped_ones():
    """A worker drops and loads series whenever groups move."""
    stage = Stage()
    for variant in 1 << 16, 2 << 16:
        stage.hardware(0, 50, 50, 50, variant=variant)
    before, table = stage.saved(), stage.observations.tables.by_condition["host_faulty"]
    for _ in range(3):
        saved = stage.observations.save()
        stage.observations.drop(np.array([stage.series()]))
        stage.observations.restore(saved)
    assert (stage.saved(), table.native.used) == (before, 1 + 2)
