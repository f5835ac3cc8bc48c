"""What a gate tells gateways while the inventory changes."""

import asyncio
import contextlib
import random
import shutil
import sys
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from galewatch.cluster.config import LocalMachine
from galewatch.errors import Unavailable
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.gate import api, records
from galewatch.gate.client import GateClient
from galewatch.gate.dealer import names
from galewatch.gate.dealer.names import RecentNames
from galewatch.gate.gate import Gate
from galewatch.gate.state.controls import Controls
from galewatch.gateway.backend.names import Names, read_whole
from galewatch.log.client import LogClient
from galewatch.log.entries import Head, Latest
from galewatch.policy.catalog import STRAY, Catalog, encode_stored
from galewatch.policy.inventory import parse_patch
from tests.gate.server.conftest import ALL, await_seal


def hosts(prefix, count):
    return [{"id": f"{prefix}{number}", "rack": "new"} for number in range(count)]


def copy_of(value):
    return msgspec.msgpack.decode(encode_stored(value), type=type(value))


class OneGate:
    """Stands in for the gates: it tells the news of a rig's gate, with marks `unconfirmed` entries behind."""

    def __init__(self, rig, monkeypatch):
        self.gate, self.recent, apply = rig.gate, RecentNames(rig.gate, epoch=0), rig.gate.apply
        monkeypatch.setattr(
            rig.gate, "apply", lambda *given: self.recent.publish(out := apply(*given)) or out
        )
        self.unconfirmed, self.told = 0, []

    async def ask_any(self, method, wanted, timeout_s):
        confirmed = max(self.gate.clock.index - self.unconfirmed, wanted.numbers)
        told, _, whole = self.recent.after(wanted.cursor, confirmed)
        told = replace(told, whole=whole() if whole else b"")
        news = api.GatewayNews(
            replace(told, cursor=replace(told.cursor, settings=self.gate.clock.index)), None
        )
        self.told.append(copy_of(news).names)
        return copy_of(news)

    def head(self):
        return Head(self.gate.clock.index, 0, 0, Latest(edit=self.recent.changed_index))


@pytest.mark.parametrize("asks_every", [1, 3, 20])
def test_a_copy_that_follows_the_news_stays_equal_through_growth_and_epochs(rig, monkeypatch, asks_every):
    monkeypatch.setattr(names, "CHANGES_KEPT_MIN", 500)
    gates = OneGate(rig, monkeypatch)
    copy = Names(gates)
    for step in range(100):
        gone = [host["id"] for host in hosts(f"x{step - 1}-", 20)] if step else []
        coming = [host | {"aliases": [f"10.0.0.{n}"]} for n, host in enumerate(hosts(f"x{step}-", 20))]
        assert not rig.patch(hosts=coming, remove={"hosts": gone}).error
        if step % asks_every == 0:
            asyncio.run(copy.reach(gates.head(), numbers=True))
            assert copy.index.catalog == rig.gate.world.catalog
            assert np.array_equal(copy.index.named, SeriesIndex(rig.gate.world.catalog, {}).named)
            assert copy.directory.host("10.0.0.7:9100") == f"x{step}-7"
            keys = [("hw_errors", None, name, None) for name in (f"x{step}-0", f"x{step - 1}-0")]
            assert copy.index.are_absent(keys) == [False, True]
    assert rig.gate.world.catalog.epoch_start
    assert {bool(told.whole) for told in gates.told[1:]} == {asks_every == 20}


def test_a_first_inventory_is_told_whole_so_that_the_gate_keeps_none_of_its_names(rig):
    recent = RecentNames(gate := Gate(), epoch=0)
    before = recent.after(api.NewsCursor(), 0).names.cursor
    recent.publish(gate.apply(rig.entries))
    told, _, whole = recent.after(before, gate.clock.index)
    assert not told.aliases.hosts and not told.aliases.services
    assert (sent := read_whole(whole())).aliases and sent.catalog == gate.world.catalog
    assert recent.after(told.cursor, gate.clock.index).whole is None


def test_a_pods_change_is_told_without_the_rest_of_its_service(rig, monkeypatch):
    rng, gates = random.Random(1), OneGate(rig, monkeypatch)

    def pod(number):
        aliases = [f"10.0.0.{rng.randrange(30)}:80"] * rng.randrange(2)
        return {"id": f"pod{number}", "host": f"h{rng.randrange(5)}", "aliases": aliases}

    wide = [{"id": f"steady{number}", "host": "h9"} for number in range(200)]
    both = {"a": wide, "b": []}
    listing = {"group": "g0", "tenant": "t0", "version": "v1"}
    assert not rig.patch(services=[{"id": n, "instances": pods, **listing} for n, pods in both.items()]).error
    copy = Names(gates)
    asyncio.run(copy.reach(gates.head()))
    for _ in range(150):
        for _ in range(rng.randint(1, 3)):
            coming, going = rng.sample(range(6), 2)
            update = {"service": rng.choice("ab"), "instances": [pod(coming)] * rng.randrange(2)}
            assert not rig.patch(updates=[update | {"remove": [f"pod{going}"]}]).error
        afresh = Names(gates)
        for one in afresh, copy:
            asyncio.run(one.reach(gates.head()))
        assert not gates.told[-1].aliases.services and len(gates.told[-1].aliases.renamed) < 20
        keys = [("error_rate", service, None, None) for service in "ab" for _ in range(6)]
        pods = [f"pod{number}" for number in range(6)] * 2
        assert copy.index.are_absent(keys, pods) == afresh.index.are_absent(keys, pods)
        for table in "services", "instance_ids", "owners":
            assert getattr(copy.directory, table) == getattr(afresh.directory, table)


def test_a_large_fleets_aliases_are_told_only_once_asked_for_and_then_with_the_pods_that_left(
    rig, monkeypatch
):
    gates, service = OneGate(rig, monkeypatch), {"id": "a", "group": "g0", "tenant": "t0", "version": "v1"}
    copy, pods = Names(gates), [{"id": f"p{n}", "host": "h1", "aliases": [f"10.1.0.{n}"]} for n in range(3)]
    asyncio.run(copy.reach(gates.head()))
    monkeypatch.setattr(api, "SMALL_FLEET_SERIES", 0)
    for listed in pods, pods[1:]:
        assert not rig.patch(services=[service | {"instances": listed}]).error
        asyncio.run(copy.reach(gates.head(), numbers=True))
    assert not copy.directory.services and not any(told.aliases.services for told in gates.told)
    assert copy.index.catalog == rig.gate.world.catalog

    asyncio.run(copy.load_directory())
    assert list(map(copy.directory.is_leaving, ["p0", "10.1.0.0", "p1", "other"])) == [
        True,
        True,
        False,
        False,
    ]
    assert not rig.patch(updates=[{"service": "a", "remove": ["p1"]}]).error
    asyncio.run(copy.reach(gates.head()))
    assert copy.directory.services["a"] == {"p2": "h1", "10.1.0.2": "h1"}
    assert not gates.told[-1].whole


def test_a_gate_that_never_reaches_the_head_still_tells_what_it_has(rig, monkeypatch):
    gates = OneGate(rig, monkeypatch)

    async def ask_any(method, wanted, timeout_s):
        if wanted.index > rig.gate.clock.index:
            raise Unavailable(api.BEHIND)
        return await gates.ask_any(method, wanted, timeout_s)

    copy = Names(SimpleNamespace(ask_any=ask_any))
    asyncio.run(copy.reach(gates.head()))
    rig.patch(hosts=hosts("new", 1))
    far = Head(10**6, 0, 0, Latest(edit=10**6))
    with pytest.raises(Unavailable):
        asyncio.run(copy.reach(far, numbers=True))
    assert not copy.is_stuck
    asyncio.run(copy.keep_up_with(far))
    assert copy.index.catalog == rig.gate.world.catalog


def test_aliases_are_told_before_marks_confirm_them_and_numbers_only_after(rig, monkeypatch):
    gates = OneGate(rig, monkeypatch)
    copy, key = Names(gates), ("hw_errors", None, "new0", None)
    rig.patch(hosts=hosts("spare", 1))  # The catalog grows, so that the next host finds a slot.
    asyncio.run(copy.reach(gates.head()))
    gates.unconfirmed = 2  # The patch, and the tick after it.
    rig.patch(hosts=[{"id": "new0", "rack": "new", "aliases": ["10.0.0.1"]}])
    asyncio.run(copy.reach(gates.head()))
    assert copy.directory.host("10.0.0.1") == "new0"
    assert copy.index.find([key]).tolist() == [STRAY]
    assert copy.cursor.numbers < gates.recent.changed_index
    asyncio.run(copy.reach(gates.head(), numbers=True))
    assert copy.index.find([key]).tolist() != [STRAY]
    assert [bool(told.whole) for told in gates.told] == [True, False, False]


@pytest.mark.parametrize("seed", range(3))
def test_a_copy_skips_no_patch_however_late_the_heads_and_marks_come(rig, monkeypatch, seed):
    rng, gates = random.Random(seed), OneGate(rig, monkeypatch)
    copy, heads = Names(gates), [gates.head()]
    copy.settings = SimpleNamespace(controls=Controls())  # The stand-in tells none.
    for step in range(60):
        rig.patch(hosts=hosts(f"x{step}-", 1))
        heads.append(gates.head())
        gates.unconfirmed = rng.randrange(3)
        for follow in rng.choices([copy.reach, copy.keep_up_with], k=3):
            asyncio.run(follow(rng.choice(heads[-3:])))
        if rng.random() < 0.5:
            asyncio.run(copy.reach(gates.head(), numbers=True))
            assert copy.index.catalog == rig.gate.world.catalog


def test_a_copy_starts_afresh_in_a_new_generation_of_the_log_or_epoch_of_the_marks(rig, monkeypatch):
    gates = OneGate(rig, monkeypatch)
    copy = Names(gates)
    asyncio.run(copy.reach(gates.head()))
    asyncio.run(copy.reach(replace(gates.head(), latest=Latest(generation=7))))
    gates.recent = RecentNames(rig.gate, epoch=1)
    asyncio.run(copy.keep_up_with(replace(gates.head(), latest=Latest(generation=7))))
    assert [bool(read_whole(told.whole).aliases) for told in gates.told] == [True] * 3


def test_a_name_whose_slot_an_epoch_freed_finds_nothing_and_the_old_index_still_reads_it(rig, monkeypatch):
    gates = OneGate(rig, monkeypatch)
    copy, key = Names(gates), ("hw_errors", None, "x0-0", None)
    for step in range(100):
        old, gone = copy.index, [host["id"] for host in hosts(f"x{step - 1}-", 20)] if step else []
        rig.patch(hosts=hosts(f"x{step}-", 20), remove={"hosts": gone})
        asyncio.run(copy.reach(gates.head(), numbers=True))
        if copy.index.catalog.epoch_start:
            break
    assert copy.index.find([key]).tolist() == [STRAY]
    assert old.catalog.keys_of(old.find([key])) == [key]
    assert copy.index.freed_at[old.find([key])].tolist() == [copy.index.catalog.epoch_start]


def test_only_a_policy_with_other_signals_takes_a_whole_catalog(rig, monkeypatch):
    gates = OneGate(rig, monkeypatch)
    copy, world = Names(gates), rig.gate.world
    asyncio.run(copy.reach(gates.head()))
    signals = world.policy.signals | {"new": world.policy.signals["hw_errors"]}
    for policy in replace(world.policy, resolved_for_s=77.0), replace(world.policy, signals=signals):
        assert not rig.record(records.Configure(rig.gate.world.version, "c", policy)).error
        asyncio.run(copy.reach(gates.head(), numbers=True))
        assert copy.index.catalog == rig.gate.world.catalog
    assert [bool(told.whole) for told in gates.told] == [True, False, True]


def test_a_gate_takes_no_step_for_each_name_when_it_tells_all_of_a_large_fleet(rig):
    assert not rig.patch(
        hosts=[host | {"aliases": [f"a-{host['id']}"]} for host in hosts("many", 20_000)]
    ).error
    calls, recent = [], RecentNames(rig.gate, 0)
    sys.setprofile(lambda *call: calls.append(call[1]))
    try:
        told = recent.after(api.NewsCursor(), 0)
    finally:
        sys.setprofile(None)
    assert len(calls) < 2000
    assert len(read_whole(told.whole()).aliases.of_hosts) == 20_000


@pytest.mark.parametrize("seed", range(5))
def test_all_names_are_those_of_one_moment_though_patches_come_before_they_are_packed(rig, seed):
    rng, listing = random.Random(seed), {"group": "g0", "tenant": "t0"}

    def change_something():
        host, service, aliases = f"x{rng.randrange(8)}", rng.choice("abcd"), [f"10.0.0.{rng.randrange(6)}"]
        pod = {"id": f"pod{rng.randrange(4)}", "host": rng.choice(["h1", host]), "aliases": aliases}
        patches = [
            {"hosts": [{"id": host, "rack": "new", "aliases": aliases}]},
            {"services": [{"id": service, "instances": [pod], "version": "v1", **listing}]},
            {"updates": [{"service": service, "instances": [pod]}]},
            {"updates": [{"service": service, "remove": [pod["id"]]}]},
            {"remove": rng.choice([{"hosts": [host]}, {"services": [service]}])},
        ]
        return not rig.patch(**rng.choice(patches)).error

    async def ask_any(*_):
        told, _, whole = RecentNames(rig.gate, 0).after(api.NewsCursor(), 0)
        assert sum(change_something() for _ in range(30)) > 3
        return api.GatewayNews(replace(told, whole=whole()), None)

    for _ in range(30):
        change_something()
    topology, copy = rig.gate.world.topology, Names(SimpleNamespace(ask_any=ask_any))
    expected = (
        copy_of(topology.catalog),
        {host: topology.host_aliases(host) for host in topology.targets["host"]},
        {service: topology.service_aliases(service) for service in topology},
        {service: its for service in topology if (its := topology.instance_aliases(service))},
    )
    asyncio.run(copy.keep_up_with(Head(0, 0)))
    assert (
        copy.index.catalog,
        copy.directory.hosts,
        copy.directory.services,
        copy.directory.instance_ids,
    ) == expected


async def catalog_at(gates, index):
    return read_whole(
        (await gates.ask(api.NEWS, api.NewsWanted(api.NewsCursor(), index, index))).names.whole
    ).catalog


def on_gate(cluster, name, work):
    async def run():
        local_machine = LocalMachine.load(cluster.folder, name)
        with contextlib.closing(LogClient(local_machine)) as log:
            return await work(GateClient(local_machine, log), log)

    return asyncio.run(run())


async def log_change(gates, **parts):
    return await gates.append(records.Change(records.pack_patch(parse_patch(msgspec.json.encode(parts)))))


async def change(gates, **parts):
    appended = await log_change(gates, **parts)
    answer = await gates.ask(api.ANSWER, api.Lookup(appended.index, appended.verdicts[0].first))
    assert answer.error is None, answer.message
    return appended.index


def test_a_change_is_answered_and_its_numbers_are_told_only_once_it_cannot_be_set_aside(cluster):
    async def add_a_host(gates, log):
        settings = await gates.ask(api.SETTINGS, api.Known(0, -1))
        index = (await log_change(gates, hosts=hosts("late", 1))).index
        await gates.ask(api.REACH, index)
        assert await gates.ask(api.SETTINGS, api.Known(settings.index, settings.version)) is None
        with pytest.raises(Unavailable, match="confirm"):
            await catalog_at(gates, index)
        return index

    with cluster.paused("gate", *ALL[1:]):
        index = on_gate(cluster, "n1", add_a_host)
        assert cluster.http("PATCH", "/v1/inventory", {"hosts": hosts("later", 1)}, on="n1")[0] == 503
    await_seal(cluster)
    assert "late0" in on_gate(cluster, "n1", lambda gates, _: catalog_at(gates, index)).hosts


def test_a_wiped_member_names_the_slots_of_an_epoch_that_has_closed(cluster):
    async def replace_hosts(gates, log):
        index = await change(gates, hosts=hosts("first-", 200))
        first = await catalog_at(gates, index)
        assert await gates.ask(api.CLOSED_CATALOG, first.version) is None
        gone = hosts("first-", 200)
        for step in range(20):
            coming = hosts(f"x{step}-", 200)
            index = await change(gates, hosts=coming, remove={"hosts": [host["id"] for host in gone]})
            gone = coming
        return first, await catalog_at(gates, index)

    first, last = on_gate(cluster, "n1", replace_hosts)
    assert "first-0" not in last.hosts
    await_seal(cluster)
    cluster.kill("n2")
    shutil.rmtree(cluster.folder / "data/n2")
    cluster.start("n2")
    await_seal(cluster)
    stored = on_gate(cluster, "n2", lambda gates, _: gates.ask(api.CLOSED_CATALOG, first.version))
    slot = first.hosts.index("first-0")
    assert Catalog.of_closed(stored).hosts[slot] == "first-0"
    held = [
        sorted(path.name for path in cluster.folder.glob(f"data/{name}/seals/catalogs-*")) for name in ALL
    ]
    assert held[0] and held.count(held[0]) == len(ALL)
