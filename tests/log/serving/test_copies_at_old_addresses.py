"""A copy of the cluster at a replaced member's address gets none of the original's writes."""

import asyncio
import contextlib
import random
from types import SimpleNamespace

import pytest

from galewatch.cluster import roster
from galewatch.cluster.config import Cluster, LocalMachine, Machine
from galewatch.errors import Unavailable
from galewatch.log import api, routing
from galewatch.log.entries import Appended, Kind
from galewatch.log.ledger.ledger import Members
from galewatch.wire.rpc import NotSent
from tests.log.serving.test_routing import MACHINES, Loop

WORKER = Machine("w", "127.0.0.1", 9, 0, False)


@pytest.mark.parametrize("seed", range(100))
def test_a_write_goes_to_the_original_whoever_answers_first(tmp_path, seed):
    dice = random.Random(seed)
    replaced = dice.sample(MACHINES, dice.randint(1, 2))
    members = [
        Machine(f"new{m.zone}", m.host, 20 + m.zone, m.zone, True) if m in replaced else m for m in MACHINES
    ]
    local_machine = LocalMachine(
        tmp_path, Cluster(1, "test", [*MACHINES, WORKER], "token", "secret", False), WORKER, tmp_path
    )
    # A worker that slept through the replacements needs the original's members to outnumber the copy's.
    if has_roster := dice.random() < 0.5:
        local_machine.roster.parent.mkdir(exist_ok=True)
        roster.write(local_machine, roster.RosterFile(9, [*members, WORKER], retired=replaced))
    down = dice.sample(members, dice.choice([0, 1, 2, 5]) if has_roster else 2 - len(replaced))
    up, of_copy, written = (
        [one.name for one in members if one not in down],
        [one.name for one in replaced],
        [],
    )

    def link(name, _):
        async def view(*_):
            await asyncio.sleep(dice.uniform(0, 0.001 if name in of_copy else 0.4))
            if name in of_copy:
                return api.LeaderView(7, of_copy[0], Members(MACHINES), None)
            if name not in up:
                raise Unavailable("down")
            return api.LeaderView(3, up[0], Members(members), None)

        def write(*_):
            if name not in up + of_copy:
                raise NotSent("down")
            written.append(name)
            return asyncio.ensure_future(asyncio.sleep(0, api.FromLeader(appended=Appended(1, []))))

        return SimpleNamespace(call=view, start=write)

    router = routing.Router(local_machine)
    router.link = link
    with asyncio.Runner(loop_factory=Loop) as runner, contextlib.suppress(Unavailable):
        runner.run(router.call(api.Write(Kind.STOP, b"x", []), True, api.PATIENCE_S))
    assert written == up[:1]


@pytest.mark.parametrize("seed", range(40))
def test_replaced_members_that_return_outvote_no_present_one(tmp_path, seed):
    dice = random.Random(seed)
    members = [Machine(f"new{m.zone}", m.host, 20 + m.zone, m.zone, True) for m in MACHINES]
    cluster = Cluster(1, "test", [*MACHINES, WORKER], "token", "secret", False)
    local_machine = LocalMachine(tmp_path, cluster, WORKER, tmp_path)
    roster.write(local_machine, roster.RosterFile(9, [*members, WORKER], retired=MACHINES))
    up, written = [one.name for one in dice.sample(members, dice.randint(3, 5))], []
    old_view = api.LeaderView(7, dice.choice([None, MACHINES[0].name]), Members(MACHINES), None)

    def link(name, _):
        async def view(*_):
            await asyncio.sleep(dice.uniform(0, 0.4))
            if not name.startswith("new"):
                return old_view
            if name not in up:
                raise Unavailable("down")
            return api.LeaderView(3, up[0], Members(members), None)

        def write(*_):
            written.append(name)
            return asyncio.ensure_future(asyncio.sleep(0, api.FromLeader(appended=Appended(1, []))))

        return SimpleNamespace(call=view, start=write)

    router = routing.Router(local_machine)
    router.link = link
    with asyncio.Runner(loop_factory=Loop) as runner:
        runner.run(router.call(api.Write(Kind.STOP, b"x", []), True, api.PATIENCE_S))
    assert written == up[:1]
