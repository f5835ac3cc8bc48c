"""What a list lacks is not trusted to serve, and a person's acceptance removes what it names and no more."""

import asyncio
import random
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.json import encode

from galewatch.discovery.api import LossAcceptance
from galewatch.discovery.follower import SourceFollower
from galewatch.discovery.guard import LossGuard
from galewatch.discovery.reports import ReadReports
from galewatch.discovery.source import Found
from galewatch.discovery.table import InventoryTable
from galewatch.policy.inventory import parse_inventory
from tests.discovery.test_guard import admit, fleet
from tests.discovery.test_partial_targets import Following, nodes, target
from tests.ingest.decoding import POLICY

APPS = [target("app", f"10.0.0.{n}:80", service=f"app{n}") for n in range(8)]


class Accepting:
    """A follower, whose gate takes every patch."""

    def __init__(self, monkeypatch, acted_on=()):
        self.source, self.logged = Following(monkeypatch).source, InventoryTable()
        self.follower = SourceFollower("session", b"", AsyncMock(), gates := AsyncMock(), ReadReports(gates))
        self.reports = gates.append
        self.follower._acted_on = AsyncMock(return_value=acted_on)
        self.follower._logged = SimpleNamespace(
            fleet=self.logged, policy=POLICY, version=0, read_at=time.monotonic()
        )

    def read(self, targets):
        found = Found(self.source._parse(encode({"data": {"activeTargets": targets}}), self.logged, POLICY))
        asyncio.run(self.follower._step(AsyncMock(read=AsyncMock(return_value=found)), 0))
        self.follower.is_current = True

    def accept(self):
        acceptance = LossAcceptance(author="admin", key="once", loss=self.follower.guard.loss_name)
        said = asyncio.run(self.follower.accept(acceptance))
        parse_inventory(encode(self.logged.inventory()))
        return said


@pytest.mark.parametrize("seed", range(10))
def test_accepting_a_loss_of_hosts_removes_no_service_that_was_missing_before(monkeypatch, seed):
    hosts = {f"10.0.0.{n}" for n in random.Random(seed).sample(range(20), 1 + seed % 2)}
    rig, left = Accepting(monkeypatch), {f"10.0.0.{n}" for n in range(12)}
    rig.read(
        [*nodes(), *APPS, *(target("db", f"{host}:9187", service="db", tenant="data") for host in hosts)]
    )
    rig.read([*nodes(), *APPS])
    rig.read([*nodes(12), *APPS])
    assert rig.accept() == "8 of 20 hosts"
    for _ in range(2):
        db = rig.logged.services["db"]
        assert (rig.logged.hosts.keys(), set(db.hosts), db.unconfirmed) == (left, hosts & left, True)
        rig.read([*nodes(12), *APPS])
        assert rig.follower.guard.held is None


def test_a_host_that_is_acted_on_keeps_its_id_through_an_acceptance(monkeypatch):
    rig = Accepting(monkeypatch, {("host", "10.0.0.0")})
    rig.read(nodes())
    rig.read([*nodes(12), target("disks", "10.0.0.0:9633", host="box0")])
    assert (rig.accept(), rig.logged.hosts["10.0.0.0"].aliases) == ("8 of 20 hosts", ("box0",))


def test_the_next_follower_is_told_at_once_of_a_job_that_has_grown(monkeypatch):
    rig = Accepting(monkeypatch)
    rig.read(nodes(12))
    rig.read(nodes())
    assert LossGuard(rig.reports.await_args.args[0].notes).handover.job_sizes == {"node": 20}


def test_a_service_that_is_lost_with_many_others_is_unconfirmed_until_it_returns(monkeypatch):
    following = Following(monkeypatch)
    lists = nodes() + APPS, nodes(), nodes() + APPS
    assert [following.read(one).services["app0"].unconfirmed for one in lists] == [False, True, False]


def test_that_holds_for_a_source_that_lists_an_inventory():
    services = admit(LossGuard(), fleet(range(2)), fleet(range(8))).services
    assert [one.unconfirmed for one in services.values()] == [False] * 2 + [True] * 6
