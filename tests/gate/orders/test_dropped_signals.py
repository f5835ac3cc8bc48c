"""The numbers of a signal that the policy drops are used again, and never read as another's."""

import random

import numpy as np
import pytest

from galewatch.errors import Refusal
from galewatch.gate.output import Edit
from galewatch.gateway.intake.columns import Columns, numbers_of
from galewatch.policy.slices.slice import Slice
from galewatch.policy.world import World
from galewatch.replica.beliefs.beliefs import Beliefs
from tests.gate.rig import Rig, policy_with
from tests.gate.upgrade.test_reopening import reopened


def trying(*outcome_checks):
    """The default policy, with a signal and a condition for each pair of a name and a subject."""
    thresholds = "fires: {above: 10}, clears: {below: 1}"
    return policy_with(
        signals=[f"{name}: {{of: {of}}}" for name, of in outcome_checks],
        conditions=[f"{name}_high: {{signal: {name}, {thresholds}}}" for name, _ in outcome_checks],
    )


def subject(rig, of):
    host = rig.gate.world.topology["s1"].hosts[0] if of == "instance" else "h2"
    return {"host": host} | ({"service": "s1"} if of == "instance" else {})


def state(rig, name, of):
    names = subject(rig, of)
    series = rig.gate.world.series_named(name, names.get("service"), names["host"], None)
    return rig.gate.shard.observations.reading(series, f"{name}_high").state


def test_edits_that_swap_a_signal_leave_the_number_of_series_bounded():
    rig, sizes = Rig(), []
    for number in range(60):
        rig.configure(trying((f"trial_{number}", "instance")))
        sizes.append(rig.gate.world.catalog.size)
    assert max(sizes[20:]) == max(sizes[:20]) < 3 * sizes[0]


@pytest.mark.parametrize("seed", range(6))
def test_a_reused_number_brings_nothing_of_its_old_meaning(seed):
    draw, rig, meanings, outcome_checks, indexes = random.Random(seed), Rig(), {}, [], []
    replica = Beliefs(Slice.whole(World.unpack(rig.gate.world.pack())), 0)
    take, edits = rig.take, list[Edit]()
    rig.take = lambda output: (take(output), edits.extend(output.edits))
    rig.fail("h1")
    for step in range(20):
        indexes = [*indexes[-2:], (rig.index(), outcome_checks)]
        if draw.random() < 0.1:
            rig.patch(hosts=[{"id": f"new-{step}-{number}", "rack": "x"} for number in range(300)])
        new = [(f"trial_{step}_{n}", draw.choice(["host", "instance"])) for n in range(draw.randrange(1, 5))]
        outcome_checks = [one for one in outcome_checks if draw.random() < 0.3] + new
        rig.configure(trying(*outcome_checks))
        for index, known in indexes:  # Frames that the edits overtook.
            for name, of in known:
                rig.send(name, 50, 50, 50, index=index, **subject(rig, of))

        assert "firing" not in [state(rig, *one) for one in new]
        for name, of in new:
            rig.send(name, 50, 50, 50, **subject(rig, of))
        assert {state(rig, *one) for one in outcome_checks} == {"firing"}
        catalog = rig.gate.world.catalog
        for series in catalog.named_series():
            numbers = (catalog.freed_at(series) << 32 | series).tolist()
            for number, key in zip(numbers, catalog.keys_of(series), strict=True):
                assert meanings.setdefault(number, key) == key

    for edit in edits:
        list(replica._change(edit))
    assert any(block.freed for block in catalog.blocks)
    assert replica.world.catalog == reopened(rig.entries)[0].world.catalog == catalog
    rig.do("drain_host", "h1")
    assert rig.last_act().state == "done"


def test_a_client_that_kept_a_freed_number_is_told_that_it_has_expired():
    rig = Rig(trying(("first", "host")))
    numbers = numbers_of([("first", None, "h1", None), ("hw_errors", None, "h1", None)], rig.index(), 64)
    for number in range(30):
        rig.configure(trying((f"trial_{number}", "instance")))
    dropped, kept = (Columns(np.array([rig.time, 50]).tobytes() + one.tobytes(), 64) for one in numbers)

    kept.rows(rig.index())
    with pytest.raises(Refusal, match="has expired"):
        dropped.rows(rig.index())
