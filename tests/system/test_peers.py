"""Whose word makes a supervisor stand down: that of every machine that the log lists, and of no other."""

import asyncio
import contextlib
from dataclasses import replace
from types import SimpleNamespace

import msgspec
import pytest

from galewatch.cluster import roster
from galewatch.cluster.config import PORTS_PER_MACHINE, Cluster, LocalMachine, Machine, Port
from galewatch.cluster.roster import RosterFile
from galewatch.gateway.api import machines
from galewatch.node.peers import ANSWER_S, REVIEW_EVERY_S, PeerMachines
from galewatch.wire import machine
from galewatch.wire.fanout import Fanout
from galewatch.wire.rpc import Link, Server
from galewatch_lab.bench.ports import free_ports
from tests.cluster import running_cluster
from tests.programs import PATIENCE_S, eventually
from tests.system.repairs import kill_all, new_ports

RECOVERED = 1000
FOUNDERS = "n1", "n2", "n3", "n4", "n5"
AFTER_REPLACING_N2 = "n1", "n7", "n3", "n4", "n5"


class Scene:
    """n1 is the one that asks. Its folder lists the founders and the worker n6."""

    def __init__(self, folder):
        first, names = free_ports(7 * PORTS_PER_MACHINE), [*FOUNDERS, "n6", "n7"]
        self.machines = {
            name: Machine(name, "127.0.0.1", first + n * PORTS_PER_MACHINE, n % 5, name != "n6")
            for n, name in enumerate(names)
        }
        cluster = Cluster(1, "c", self.listing(*FOUNDERS, "n6").machines, "token", "secret", False)
        self.local_machines = {
            name: LocalMachine(folder, cluster, one, folder) for name, one in self.machines.items()
        }
        roster.write(self.local_machines["n1"], self.listing(*FOUNDERS, "n6"))

    def listing(self, *names, index=1):
        return RosterFile(index, [self.machines[name] for name in names])

    def answer(self, tasks, name, generation=0, listed=None, sighting=None, called=None):
        local_machine = self.local_machines[name]
        server = Server(
            replace(
                local_machine, machine=msgspec.structs.replace(local_machine.machine, name=called or name)
            )
        )
        server.generation = generation
        server.on(
            machine.STATUS,
            lambda _: asyncio.sleep(0, machine.MachineStatus(roster=listed, sighting=sighting)),
        )
        tasks.append(asyncio.create_task(server.serve(Port.SUPERVISOR)))

    def hears(self, *, recovered, others=(), listed=None, meanwhile=None, called=None, within_s):
        """The generation for which n1 stands down, or None."""

        async def run():
            tasks = []
            for name in others:
                self.answer(tasks, name, listed=listed)
            peers = PeerMachines(self.local_machines["n1"])
            tasks.append(asyncio.create_task(peers.watch()))
            if meanwhile:
                await asyncio.sleep(0.3)
                roster.write(self.local_machines["n1"], meanwhile)
                await asyncio.sleep(0.3)
            self.answer(tasks, recovered, RECOVERED, called=called)
            with contextlib.suppress(TimeoutError):
                await until(lambda: peers.superseded_by, within_s)
            return peers.superseded_by or None

        return asyncio.run(run())


async def until(holds, within_s=60):
    async with asyncio.timeout(within_s):
        while not holds():
            await asyncio.sleep(0.02)


@pytest.fixture
def scene(tmp_path):
    return Scene(tmp_path)


@pytest.mark.parametrize("others", [(), ("n3", "n4")])
def test_a_recovery_onto_a_worker_is_noticed(scene, others):
    assert scene.hears(recovered="n6", others=others, within_s=60) == RECOVERED


def test_a_recovery_onto_a_machine_that_joined_after_the_start_is_noticed(scene):
    later = scene.listing(*AFTER_REPLACING_N2, index=2)
    assert scene.hears(recovered="n7", others=["n3", "n4"], meanwhile=later, within_s=60) == RECOVERED


@pytest.mark.parametrize("retired", ["n2", "n6"])
def test_a_copy_at_a_retired_address_is_not_believed(scene, retired):
    later = scene.listing(*AFTER_REPLACING_N2, index=2)
    assert scene.hears(recovered=retired, others=["n3", "n4"], meanwhile=later, within_s=3) is None


def test_nor_by_a_member_that_was_away_when_it_was_retired(scene):
    later = scene.listing(*AFTER_REPLACING_N2, index=2)
    heard = scene.hears(recovered="n2", called="d0", others=["n3", "n4"], listed=later, within_s=ANSWER_S + 2)
    assert heard is None


def test_nor_on_the_folders_list_which_is_all_that_an_upgraded_member_has(scene):
    scene.local_machines["n1"].roster.unlink()
    assert scene.hears(recovered="n6", others=["n3", "n4"], within_s=ANSWER_S + 1) is None


def test_another_name_at_a_listed_address_counts_once_a_majority_lists_it_too(scene):
    assert scene.hears(recovered="n6", called="d0", within_s=ANSWER_S + 1) is None
    listed = scene.listing(*FOUNDERS, "n6")
    heard = scene.hears(recovered="n6", called="d0", others=["n3", "n4"], listed=listed, within_s=60)
    assert heard == RECOVERED


def test_standing_down_outlasts_a_restart_and_ends_only_when_a_newer_list_refutes_it(scene):
    assert scene.hears(recovered="n6", within_s=60) == RECOVERED
    peers = PeerMachines(scene.local_machines["n1"])
    assert peers.superseded_by == RECOVERED

    async def run():
        tasks = [asyncio.create_task(peers.watch())]
        scene.answer(tasks, "n3", listed=scene.listing(*FOUNDERS, index=2))
        await until(lambda: not peers.superseded_by)

    asyncio.run(run())
    assert PeerMachines(scene.local_machines["n1"]).sighting is None


@pytest.mark.parametrize(("own", "wanted"), [(FOUNDERS, 0), ((*FOUNDERS, "n6"), RECOVERED)])
def test_a_peers_sighting_is_judged_by_the_newest_list(scene, own, wanted):
    roster.write(scene.local_machines["n1"], scene.listing(*own, index=2))
    peers = PeerMachines(scene.local_machines["n1"])
    seen = machine.LaterGeneration(RECOVERED, scene.machines["n6"], 1, is_borne_out=True)

    async def run():
        tasks = [asyncio.create_task(peers.watch())]
        scene.answer(tasks, "n5", listed=scene.listing(*FOUNDERS, "n6"), sighting=seen)
        await until(lambda: peers._members_heard)
        await asyncio.sleep(3 * REVIEW_EVERY_S)

    asyncio.run(run())
    assert peers.superseded_by == wanted


def test_while_all_peers_answer_alike_it_rests_until_one_has_seen_a_recovery(scene, monkeypatch):
    peers, listed = PeerMachines(scene.local_machines["n1"]), scene.listing(*FOUNDERS, "n6")
    seen = machine.LaterGeneration(RECOVERED, scene.machines["n6"], 1, is_borne_out=True)
    status, rests, wait = [machine.MachineStatus(roster=listed)], [], peers.notifier.wait
    monkeypatch.setattr(Link, "call", lambda *_: asyncio.sleep(0, status[-1]))
    monkeypatch.setattr(peers.notifier, "wait", lambda until, _: rests.append(until) or wait(until, 3600))

    async def run():
        watching = asyncio.create_task(peers.watch())
        await until(lambda: rests)
        status.append(machine.MachineStatus(roster=listed, sighting=seen))
        await until(lambda: peers.superseded_by == RECOVERED)
        assert len(rests) == 1 and not watching.done()

    asyncio.run(run())


def test_a_machine_that_was_added_counts_only_once_it_has_answered_as_this_clusters(scene, monkeypatch):
    local_machine, listed = scene.local_machines["n1"], scene.listing(*FOUNDERS, "n6").machines
    added = msgspec.structs.replace(scene.machines["n7"], holds_log=False)
    backend = SimpleNamespace(
        local_machine=local_machine, settings=SimpleNamespace(index=5, machines=[*listed, added])
    )
    monkeypatch.setattr(machines, "ROSTER_EVERY_S", 0.05)
    monkeypatch.setattr(machines, "settings_at_head", lambda _: asyncio.sleep(0, backend.settings))

    async def unmet_while_n7_is_in(generation, wanted):
        tasks = [asyncio.create_task(machines.keep_roster(backend))]
        scene.answer(tasks, "n7", generation)
        async with asyncio.timeout(60):
            while (found := roster.read(local_machine)).index != 5 or found.unmet != wanted:
                await asyncio.sleep(0.05)

    asyncio.run(unmet_while_n7_is_in(RECOVERED, [added]))
    assert scene.hears(recovered="n7", others=["n3", "n4"], within_s=3) is None
    asyncio.run(unmet_while_n7_is_in(0, []))
    assert scene.hears(recovered="n7", others=["n3", "n4"], within_s=60) == RECOVERED


def test_a_removal_is_acknowledged_only_once_a_majority_would_refute_a_drill_at_its_address(tmp_path):
    def listing_it():
        return [one for one in local_machines if any(m.name == "n6" for m in roster.read(one).machines)]

    async def supervisors_listing_it():
        """Each reads its roster a moment after that is written."""
        with contextlib.closing(Fanout(local_machines[0], Port.SUPERVISOR)) as supervisors:
            told = await supervisors.ask([one.machine for one in local_machines], machine.STATUS, None)
        return sum(any(m.name == "n6" for m in one.roster.machines) for one in told.values())

    with running_cluster(tmp_path) as cluster:
        local_machines = [LocalMachine.load(cluster.folder, name) for name in cluster.names]
        cluster.json(
            "POST", "/v1/machines", {"machine": f"n6=127.0.0.1:{new_ports(['n6'])['n6']}", "zone": 0}
        )
        eventually(lambda: asyncio.run(supervisors_listing_it()) == len(local_machines), "rosters with n6")
        with cluster.paused("gateway", "n3", "n4", "n5"):  # It is they that write the rosters.
            assert cluster.http("DELETE", "/v1/machines/n6", on="n1", timeout=PATIENCE_S)[0] == 503
        cluster.json("DELETE", "/v1/machines/n6")
        kill_all(cluster)
        assert len(listing_it()) <= 2


def test_a_removal_that_is_sent_again_gets_its_first_answer_though_the_machine_is_back(tmp_path):
    with running_cluster(tmp_path) as cluster:
        n6 = {"machine": f"n6=127.0.0.1:{new_ports(['n6'])['n6']}", "zone": 0}
        local_machines, key = (
            [LocalMachine.load(cluster.folder, name) for name in cluster.names],
            {"Idempotency-Key": "k"},
        )
        cluster.json("POST", "/v1/machines", n6)
        eventually(lambda: cluster.http("DELETE", "/v1/machines/n6", headers=key)[0] == 200, "the removal")
        cluster.json("POST", "/v1/machines", n6)
        eventually(
            lambda: all(len(roster.read(one).machines) == 6 for one in local_machines), "rosters with n6"
        )
        assert cluster.ask("DELETE", "/v1/machines/n6", headers=key)[0] == 200
        assert "n6" in str(cluster.json("GET", "/v1/machines"))


def test_a_newcomer_is_either_removed_or_not_said_to_be(tmp_path):
    def succeed(old, new):
        body = {"machine": f"{new}=127.0.0.1:{ports[new]}"}
        return cluster.http("POST", f"/v1/machines/{old}/successor", body)[0]

    ports = new_ports(["n7", "n8"])
    with running_cluster(tmp_path) as cluster:
        if succeed("n2", "n7") != 200:
            pytest.fail("no replacement began")
        is_refused = cluster.http("DELETE", "/v1/machines/n7")[0] >= 400
        assert is_refused or succeed("n3", "n8") == 200
