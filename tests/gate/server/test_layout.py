"""Members take turns to change their numbers of shards."""

import asyncio
import json
from types import SimpleNamespace

import pytest

from galewatch.cluster.config import Machine
from galewatch.gate.api import LayoutStatus
from galewatch.gate.parts import assembly
from galewatch.gate.server import layout
from galewatch.gate.server.layout import is_its_turn
from galewatch.gate.transport import Layout
from galewatch.wire.gate_parts import Capacity, installed_release
from tests.cluster import running_cluster, samples
from tests.gate.server.conftest import ALL, await_seal, planting
from tests.programs import eventually


@pytest.fixture(scope="module")
def shards():
    return 0


def outage_of(cluster, name):
    """When its gate left to change, and when it was current again."""
    lines = (cluster.plants / f"{name}.log").read_text().split("\n")[:-1]
    words = (
        "the fleet calls for 2 shards",
        f"current, with {1 + len(assembly.addresses(Layout(2)))} other processes",
    )
    times = [json.loads(line)["time"] for line in lines if any(one in line for one in words)]
    return len(times) > 1 and times[:2]


def test_a_fleet_that_grows_gets_shards_on_one_member_after_another(cluster):
    cluster.send(samples("hw_errors", 50, count=2, host="h1"))
    await_seal(cluster)
    (cluster.plants / "grown").touch()
    outages = sorted(eventually(lambda on=name: outage_of(cluster, on), "a change") for name in ALL)
    times = [time for outage in outages for time in outage]
    assert times == sorted(times)
    cluster.send(samples("hw_errors", 50, count=1, host="h1"))
    assert cluster.ended(cluster.decided("drain_host", "h1")) == "done"
    assert not any("disagrees" in (cluster.plants / f"{name}.log").read_text() for name in ALL)


def test_a_large_first_inventory_is_folded_only_by_shards(tmp_path, monkeypatch):
    monkeypatch.setenv("GALEWATCH_PROCESSES", "shards=0")
    (tmp_path / "grown").touch()
    with planting(tmp_path), running_cluster(tmp_path):
        for name in ALL:
            said = (tmp_path / f"{name}.log").read_text()
            assert "the first inventory calls for 2 shards" in said and "the fleet calls for" not in said


def stance(zone, is_current=True, wishes=False, is_changing=False):
    return LayoutStatus(zone, is_current, wishes, is_changing)


def test_gates_change_their_layouts_one_at_a_time_and_leave_two_running():
    wishing = [stance(zone, wishes=True) for zone in range(5)]
    assert [is_its_turn(zone, wishing[:zone] + wishing[zone + 1 :]) for zone in range(5)] == [True] + [
        False
    ] * 4
    assert not is_its_turn(1, [stance(0, is_current=False, is_changing=True), *wishing[2:]])
    assert is_its_turn(1, [stance(0), *wishing[2:]])
    assert is_its_turn(1, wishing[3:])
    assert not is_its_turn(1, [stance(3), stance(4, is_current=False)])


def test_a_new_member_gives_no_parts_to_the_member_that_it_replaces(monkeypatch):
    """The gates list both for a while. The old one runs a gate of its own, and is about to be stopped."""
    old, new, worker = (
        Machine(f"n{number}", "localhost", 20 * number, 0, number == 1) for number in (1, 6, 11)
    )

    async def ask(machines, *_):
        return {machine.name: Capacity(8, installed_release()) for machine in machines}

    monkeypatch.setattr(layout, "Fanout", lambda *_: SimpleNamespace(ask=ask))
    monkeypatch.setattr(layout.roster, "read", lambda _: SimpleNamespace(machines=[old, new, worker]))
    monkeypatch.setattr(layout.roster, "locate", lambda _, machine: machine)
    monkeypatch.setattr(layout.sizing, "usable_cores", lambda _: 8)
    chooser = layout.LayoutChooser(SimpleNamespace(machine=new.as_member(), fixed={"shards": 4}))
    assert set(asyncio.run(chooser.begin(1000)).cores) == {new.as_member(), worker}
