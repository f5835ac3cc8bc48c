"""What a gate tells gateways while the inventory changes."""

import asyncio
import contextlib
import shutil

import msgspec
import pytest

from galewatch.cluster.config import Site
from galewatch.errors import Unavailable
from galewatch.gate import api, records
from galewatch.gate.client import GateClient
from galewatch.gate.server import names
from galewatch.gate.server.names import RecentNames
from galewatch.log.client import LogClient
from galewatch.policy.catalog import Catalog
from galewatch.policy.inventory import parse_patch
from tests.gate.server.conftest import ALL, await_seal


def hosts(prefix, count):
    return [{"id": f"{prefix}{number}", "rack": "new"} for number in range(count)]


def copy_of(value):
    return msgspec.msgpack.decode(msgspec.msgpack.encode(value), type=type(value))


def followed(catalog, news):
    catalog = news.catalog or catalog
    for naming in news.named:
        catalog.assign(naming)
    catalog.version = news.version
    return catalog


@pytest.mark.parametrize("asks_every", [1, 3, 20])
def test_a_catalog_that_follows_the_news_stays_equal_through_growth_and_epochs(rig, monkeypatch, asks_every):
    monkeypatch.setattr(names, "NAMINGS_KEPT", 100)
    recent, apply = RecentNames(rig.gate), rig.gate.apply
    monkeypatch.setattr(rig.gate, "apply", lambda *given: recent.publish(output := apply(*given)) or output)
    catalog, whole = Catalog(-1), []
    for step in range(100):
        gone = [host["id"] for host in hosts(f"x{step - 1}-", 20)] if step else []
        assert not rig.patch(hosts=hosts(f"x{step}-", 20), remove={"hosts": gone}).error
        if step % asks_every == 0:
            news = copy_of(recent.after(catalog.version))
            whole.append(news.catalog is not None)
            catalog = followed(catalog, news)
            assert catalog == rig.gate.world.catalog
    assert rig.gate.world.catalog.epoch_start
    assert all(whole) == (asks_every == 20)
    with pytest.raises(Unavailable):
        recent.after(10**6)


def on_gate(cluster, name, work):
    async def run():
        site = Site.load(cluster.folder, name)
        with contextlib.closing(LogClient(site)) as log:
            return await work(GateClient(site, log), log)

    return asyncio.run(run())


async def change(gates, **parts):
    appended = await gates.append(records.Change(records.pack_patch(parse_patch(msgspec.json.encode(parts)))))
    answer = await gates.ask(api.CHANGED, api.Lookup(appended.index, appended.verdicts[0].first))
    assert answer.error is None, answer.message
    return appended.index


def test_a_change_is_answered_by_one_gate_alone_and_its_numbers_only_once_they_are_confirmed(cluster):
    async def add_a_host(gates, log):
        settings = await gates.ask(api.SETTINGS, api.Known(0, -1))
        index = await change(gates, hosts=hosts("late", 1))
        assert await gates.ask(api.SETTINGS, api.Known(settings.index, settings.version)) is None
        with pytest.raises(Unavailable, match="confirm"):
            await gates.ask(api.NAMES, api.NamesWanted(index, settings.catalog_version))
        return index

    with cluster.paused("gate", *ALL[1:]):
        index = on_gate(cluster, "n1", add_a_host)
    await_seal(cluster)
    news = on_gate(cluster, "n1", lambda gates, _: gates.ask(api.NAMES, api.NamesWanted(index, -1)))
    assert "late0" in news.catalog.hosts


def test_a_wiped_member_names_the_slots_of_an_epoch_that_has_closed(cluster):
    async def replace_hosts(gates, log):
        index = await change(gates, hosts=hosts("first-", 200))
        first = (await gates.ask(api.NAMES, api.NamesWanted(index, -1))).catalog
        assert await gates.ask(api.CLOSED_CATALOG, first.version) is None
        gone = hosts("first-", 200)
        for step in range(20):
            coming = hosts(f"x{step}-", 200)
            index = await change(gates, hosts=coming, remove={"hosts": [host["id"] for host in gone]})
            gone = coming
        return first, (await gates.ask(api.NAMES, api.NamesWanted(index, -1))).catalog

    first, last = on_gate(cluster, "n1", replace_hosts)
    assert "first-0" not in last.hosts
    await_seal(cluster)
    cluster.kill("n2")
    shutil.rmtree(cluster.folder / "data/n2")
    cluster.start("n2")
    await_seal(cluster)
    stored = on_gate(cluster, "n2", lambda gates, _: gates.ask(api.CLOSED_CATALOG, first.version))
    slot = first.hosts.index("first-0")
    assert msgspec.json.decode(stored, type=Catalog).hosts[slot] == "first-0"
    held = [
        sorted(path.name for path in cluster.folder.glob(f"data/{name}/seals/catalogs-*")) for name in ALL
    ]
    assert held[0] and held.count(held[0]) == len(ALL)
