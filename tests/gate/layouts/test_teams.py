"""No scope is overstepped in a life with edits, ladders and restarts, and every layout agrees on it."""

from galewatch.gate.gate import Gate
from galewatch.log.ledger.rounds import ends_round
from galewatch_lab.simulation.teams import live_with_teams
from galewatch_lab.simulation.timeline import Timeline
from tests.gate.layouts.test_layouts import DECIDERS, SHARDS, sections_of


def check_life(life, rng, stops=6):
    """Folds a simulated life in one process, and in a gate that restarts in another layout at each stop."""
    ends = [count for count, entry in enumerate(life.entries, 1) if ends_round(entry)]
    whole, saved, start = Gate(life.founded), life.founded, 0
    for stop in [*sorted(rng.sample(ends[:-1], stops)), ends[-1]]:
        spread = Gate(saved, shards=rng.choice(SHARDS[2:]), deciders=rng.choice(DECIDERS[1:]), shuffle=rng)
        expected, output = (gate.apply(life.entries[start:stop]) for gate in (whole, spread))
        assert (output.orders, spread.digest) == (expected.orders, whole.digest)
        assert sections_of(spread) == sections_of(whole)
        saved, start = spread.checkpoint(), stop


def test_scoped_orders_reach_only_their_own_targets_in_every_layout():
    life = live_with_teams(timeline := Timeline("teams 1", None))
    assert timeline.marks["a scoped order was done"] and timeline.marks["a scoped order was forbidden"]
    assert timeline.marks["a hold by selector spared another team"]
    check_life(life, timeline.rng)
