"""Until a replacement is complete, the sound members decide without the newcomer."""

import itertools
import random

import pytest

from galewatch.log.entries import Kind
from galewatch.log.ledger.ledger import members_in
from galewatch.log.messages import Append, Install, Piece
from tests.log.stage import Stage, machine, records


def with_two_dead(dice):
    stage = Stage.running()
    for number in range(dice.choice([1, 120])):
        stage.write(b"%d" % number)
    stage.run(6)
    stage.kill(*(dead := dice.sample(stage.names, 2)))
    stage.run(dice.choice([1, 5]))
    stage.write(b"before")
    return stage, dead[0]


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("step", range(3))
def test_three_sound_members_go_on_if_the_newcomer_dies_at_any_step(seed, step):
    stage, leaver = with_two_dead(dice := random.Random(seed))
    seen = []

    def hold(_, message):
        """The newcomer falls silent as that step's entry leaves the leader."""
        for entry in message.entries if isinstance(message, Append) else ():
            if entry.kind == Kind.MEMBERS and entry.index > began and members_in(entry) not in seen:
                seen.append(members_in(entry))
        return len(seen) > step and "f" in (_, message.sender)

    stage.hold, began = hold, stage.members[stage.leader].store.commit_index
    stage.start("f")
    stage.members[stage.leader].replace(leaver, machine("f"))
    stage.until(lambda: len(seen) > step)
    stage.kill("f")
    if dice.random() < 0.5:
        stage.lose_power(leader := stage.leader)
        stage.start(leader)
    stage.run(3)
    stage.write(b"without it")

    stage.held, stage.hold = [], lambda *_: False
    stage.start("f")
    stage.until(lambda: stage.leader and stage.members[stage.leader].replace(leaver, machine("f")) is True)
    log = stage.converge()
    assert {b"before", b"without it"} <= set(records(log))
    voters = [{one.name for one in members_in(entry).voters} for entry in log if entry.kind == Kind.MEMBERS]
    assert all(len(one ^ other) <= 1 for one, other in itertools.pairwise(voters)) and len(voters[-1]) == 5


@pytest.mark.parametrize("lacks", [(Append, Install), (Piece,)])
def test_a_learner_that_is_heard_but_gets_nowhere_is_missed(lacks):
    stage = Stage.running()
    for _ in range(120):
        stage.write()
    stage.hold = lambda to, message: to == "f" and isinstance(message, lacks)
    stage.start("f")
    stage.members[stage.leader].replace(stage.cast[1], machine("f"))
    stage.run(12)
    assert all(stage.members[name]._absences.seconds["f"] > 8 for name in stage.names)
