"""No order of `add` and `replace` jams a zone, and neither leaves a folder that 0.5.0 refuses."""

import asyncio
from unittest import mock

import msgspec
import pytest

from galewatch.cli.machine import grow
from galewatch.cluster.bundle import write_bundle
from galewatch.cluster.config import LocalMachine, Machine, load_cluster
from galewatch.cluster.folder import write_cluster
from galewatch.errors import InvalidInput
from galewatch.gateway.api import machines
from galewatch_compat.release_0_5_0.cluster import config as config_of_0_5_0
from tests.executor.test_settings import local_machine_in

MEMBERS = [Machine(f"n{zone + 1}", "127.0.0.1", 5000 + 100 * zone, zone, True) for zone in range(5)]
SUCCESSOR = Machine("n6", "127.0.0.1", 5500, 1, True)


@pytest.fixture
def request_with(tmp_path, monkeypatch):
    def make(listed, in_log, body=None):
        backend = mock.AsyncMock(local_machine=local_machine_in(tmp_path))
        backend.log.membership.return_value.machines = in_log
        answers = {"read_json": body, "_enlisted": {one.name: one for one in listed}}
        for name in *answers, "obey", "refuse", "_wait_until_unlisted", "has_lost_its_learner":
            monkeypatch.setattr(machines, name, mock.AsyncMock(return_value=answers.get(name)))
        for name in "authorize", "key_of":
            monkeypatch.setattr(machines, name, lambda *_: "ann")
        return mock.Mock(app={machines.BACKEND: backend})

    return make


@pytest.mark.parametrize(
    ("address", "is_replacing", "is_added"),
    [
        ("n6=127.0.0.1:5500", False, True),
        ("n6=127.0.0.1:5500", True, False),
        ("n6=127.0.0.1:5560", True, False),
        ("n7=127.0.0.1:5510", True, False),
        ("n7=127.0.0.1:5560", True, True),
    ],
)
def test_a_successors_name_and_ports_are_taken(request_with, address, is_replacing, is_added):
    request = request_with(MEMBERS, MEMBERS + [SUCCESSOR] * is_replacing, machines.Addition(address, 0))
    asyncio.run(machines.add_machine(request))
    assert (machines.obey.called, machines.refuse.called) == (is_added, not is_added)


def test_a_replacement_finishes_although_an_add_crossed_with_it_but_none_begins_on_a_worker(request_with):
    def replace(in_log):
        request = request_with([*MEMBERS, Machine("n6", "127.0.0.1", 5500, 0, False)], in_log)
        asyncio.run(machines._replace_member(request, "ann", "n2", "n6=127.0.0.1:5500"))

    with pytest.raises(InvalidInput, match="two machines"):
        replace(MEMBERS)
    replace([*MEMBERS, SUCCESSOR])
    order = machines.obey.call_args.args[1]
    assert (order.machines, order.without) == ([SUCCESSOR], ["n2"])


def test_0_5_0_reads_the_folder_and_its_bundles_afterwards(tmp_path):
    write_cluster(tmp_path, local_machine_in(tmp_path, machines=MEMBERS).cluster)
    grow._rewrite(tmp_path, {one.name: one for one in MEMBERS})
    write_bundle(LocalMachine.load(tmp_path, "n1"), tmp_path / "bundle")
    for folder in tmp_path, tmp_path / "bundle":
        old = msgspec.json.decode((folder / "cluster.json").read_bytes(), type=config_of_0_5_0.Cluster)
        assert old.reasoner.error == load_cluster(folder).reasoner.error == 0
