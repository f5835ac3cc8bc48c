"""When a client asks the members who leads. Time is the loop's own, and passes only when all is idle."""

import asyncio
import selectors

import pytest

from galewatch.cluster.config import Cluster, LocalMachine, Machine
from galewatch.log import api, routing
from galewatch.log.entries import Appended, Kind
from galewatch.log.ledger.ledger import Members

MACHINES = [Machine(f"n{number}", "127.0.0.1", number, number, True) for number in range(5)]


class Loop(asyncio.SelectorEventLoop):
    now = 0.0

    def __init__(self):
        selector = selectors.SelectSelector()
        selector.select = self._skip
        super().__init__(selector)

    def _skip(self, timeout):
        self.now += timeout
        return []

    def time(self):
        return self.now


class Scene:
    """Five members that all hear one leader, and a client of theirs."""

    def __init__(self, folder):
        self.term, self.leader, self.takes_s, self.views = 1, "n0", {"n0": 0.01, "n1": 0.0}, 0
        cluster = Cluster(1, "test", MACHINES, "token", "secret", False)
        self.router = routing.Router(LocalMachine(folder, cluster, MACHINES[0], folder))
        self.router.link = lambda name, _: Member(self, name)

    async def write(self, after_s=0.0):
        await asyncio.sleep(after_s)
        deadline = asyncio.get_running_loop().time() + api.PATIENCE_S
        await self.router.call(api.Write(Kind.RECORD, b"x", []), True, deadline)

    async def settle(self):
        await self.write()
        await asyncio.sleep(1)
        self.views = 0


class Member:
    def __init__(self, scene, name):
        self._scene, self._name = scene, name

    async def call(self, *_):
        self._scene.views += 1
        return api.LeaderView(self._scene.term, self._scene.leader, Members(MACHINES), None)

    def start(self, *_):
        loop, reply = asyncio.get_running_loop(), api.FromLeader(appended=Appended(1, []))
        answer = loop.create_future()
        loop.call_later(self._scene.takes_s[self._name], lambda: answer.done() or answer.set_result(reply))
        return answer


@pytest.fixture
def play(tmp_path):
    with asyncio.Runner(loop_factory=Loop) as runner:
        runner.run((scene := Scene(tmp_path)).settle())
        yield lambda script: runner.run(script(scene))


def test_a_slow_leader_that_keeps_answering_is_not_asked_about(play):
    async def script(scene):
        scene.takes_s["n0"] = 0.15
        first = asyncio.create_task(scene.write())
        await asyncio.sleep(0.01)
        scene.takes_s["n0"] = 0.3
        await asyncio.gather(first, *(scene.write(number / 20) for number in range(100)))
        assert scene.views == 0

    play(script)


@pytest.mark.parametrize("election_s", [0.3, 0.34, 0.41, 0.9])
def test_a_frozen_leaders_successor_is_found_as_soon_as_it_is_elected(play, election_s):
    async def script(scene):
        scene.takes_s["n0"] = 1000
        write = asyncio.create_task(scene.write())
        await asyncio.sleep(0.25)
        scene.leader = None
        await asyncio.sleep(election_s - 0.25)
        scene.term, scene.leader = 2, "n1"
        await asyncio.wait_for(write, 0.03)

    play(script)


def test_a_write_that_has_waited_elsewhere_does_not_spin_behind_a_fresh_one(play):
    async def script(scene):
        def on_slow(*arguments):
            looks.append(arguments)
            if len(looks) < 100:
                real_on_slow(*arguments)

        looks, real_on_slow, scene.router._on_slow = [], scene.router._on_slow, on_slow
        scene.takes_s["n0"], deadline = 0.1, asyncio.get_running_loop().time() + api.PATIENCE_S
        late = scene.router.call(api.Write(Kind.RECORD, b"y", []), True, deadline, waited_s=0.5)
        fresh = asyncio.create_task(scene.write())
        await asyncio.sleep(0.01)
        await asyncio.gather(fresh, late)
        assert len(looks) == 1

    play(script)
