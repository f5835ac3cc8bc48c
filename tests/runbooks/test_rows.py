"""A table's rows hold only what its condition and its readers need."""

import numpy as np

from galewatch.gate.upgrade.from_0_7 import move_traces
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
    for text, size in (HOT + DRAINS, 520), (HOT, 360):
        gateway.edit(policy_of(text))
        gateway.restart()
        assert (gateway.reading(condition="bad"), row_bytes(gateway.seen.tables)) == (before, {"bad": size})


def test_the_rows_that_0_7_0_kept_of_a_departed_instance_are_read_as_they_were():
    stage = Stage()
    stage.errors(*[0] * 5, *[1] * 9, hosts=["h0"])
    now = stage.seen.tables.by_condition["service_errors"].parted_rows(0)
    stay = {"rows": {"service_errors": now[:184] + now[360:] + now[184:360]}}
    move_traces(stay, stage.world.policy)
    assert np.frombuffer(now[360:], np.uint8).any() and stay["rows"]["service_errors"] == now
