"""A cluster that follows a source of its inventory, while both the cluster and the source fail.

- The inventory passes only through states that the source has had, and never goes back to an earlier one.
  While the guard doubts a loss, a service may also keep instances that it had, as not serving. It then
  has the label that puts its readiness in doubt.
- Once all is well again, it reaches the source's last, if need be once a person accepts a loss.
"""

import asyncio
import math
import re
from typing import TYPE_CHECKING, Any

import msgspec
from aiohttp import web
from msgspec.structs import replace

from galewatch.policy.inventory import Service, hosts_of, parse_inventory
from galewatch_lab.check import api
from galewatch_lab.check.record import Patched
from galewatch_lab.simulation.gates import Era
from galewatch_lab.simulation.host import Host
from galewatch_lab.simulation.stage import PORT
from galewatch_lab.simulation.timeline import Broken

if TYPE_CHECKING:
    from galewatch_lab.simulation.system_stage import SystemStage

CATCH_UP_S = 120.0

Items = dict[tuple[type, str], Any]


class Source:
    def __init__(self, stage: "SystemStage") -> None:
        self._stage, self._timeline = stage, stage.timeline
        self._states = [msgspec.json.encode(stage.inventory)]
        self._failing_until = 0.0

    async def open(self) -> None:
        host = Host("source", self._stage.network)
        host.programs["source"] = lambda process: process.run(self._serve())
        host.start()
        setting = {"name": "inventory", "value": f"http://source:{PORT}/fleet", "key": "source"}
        await self._stage.clients.order("POST", "settings", setting)

    def publish(self, inventory: api.Inventory) -> None:
        self._states.append(msgspec.json.encode(inventory))

    async def fail(self) -> None:
        self._timeline.mark("fault: the inventory's source failed")
        self._failing_until = self._timeline.now + self._timeline.between(1, 12)

    async def _serve(self) -> None:
        app = web.Application()
        app.router.add_get("/fleet", self._list)
        await (runner := web.AppRunner(app, access_log=None)).setup()
        await web.TCPSite(runner, "source", PORT).start()
        await asyncio.sleep(math.inf)

    async def _list(self, _: web.Request) -> web.Response:
        """While it fails it refuses, or answers late with what was true when it was asked."""
        state, timeline = self._states[-1], self._timeline
        if timeline.now < self._failing_until:
            if timeline.chance(0.5):
                return web.Response(status=500)
            await asyncio.sleep(timeline.between(1, 20))
        return web.Response(body=state)

    async def await_last(self) -> None:
        async def follow() -> None:
            while _items(msgspec.json.encode(await self._stage.clients.order("GET", "inventory"))) != last:
                await asyncio.sleep(1)
                if self._timeline.now > accept_at:
                    await self._accept()

        last, accept_at = _items(self._states[-1]), self._timeline.now + CATCH_UP_S / 2
        await self._stage.demand_end("the source's last state", follow(), self._timeline.now + CATCH_UP_S)

    async def _accept(self) -> None:
        """It is refused unless the guard holds a loss back. If it needs the loss's name, the refusal says."""
        order = self._stage.clients.order
        answer = await order("POST", "inventory/accept", may_refuse=True)
        if named := re.search(r"accept (\w+)`", answer.get("message", "")):
            await order("POST", "inventory/accept", {"loss": named[1]}, may_refuse=True)

    def check(self, era: Era) -> None:
        gate, states, reached = era.gate(), list(map(_items, self._states)), 0
        before, peak = states[0], 0
        for entry in era.entries:
            if era.fold(gate, entry).edits:
                logged = _items(msgspec.json.encode(gate.world.topology.inventory()))
                peak = max(peak, sum(_widths(before).values()))
                shown = [at for at, state in enumerate(states) if _shows(logged, state, before, peak)]
                if not shown or shown[-1] < reached:
                    how = "went back" if shown else "took a state that its source never had"
                    raise Broken(f"the inventory {how}, at position {entry.first}")
                reached, before = next(at for at in shown if at >= reached), logged
                self._timeline.marks["inventory: discovery logged a change"] += bool(reached)
                self._timeline.marks["inventory: a loss was held back"] += logged != states[reached]


def discovered(pages: list[bytes]) -> list[Patched]:
    """What the followers sent. `Source.check` holds that to the source."""
    entries = (entry for page in pages for entry in msgspec.json.Decoder().decode_lines(page))
    changes = (msgspec.convert(entry, api.Change) for entry in entries if entry["type"] == "change")
    return [Patched(str(one.producer), one.seq, 0.0, one.patch, []) for one in changes]


def _items(text: bytes) -> Items:
    """What an inventory says, in whatever order."""
    inventory = parse_inventory(text)
    services = (
        replace(
            one,
            hosts=tuple(sorted(one.hosts)),
            instances=one.instances and tuple(sorted(one.instances, key=lambda instance: instance.id)),
        )
        for one in inventory.services
    )
    items: list[Any] = [*inventory.hosts, *inventory.tenants, *services]
    return {(type(one), one.id): one for one in items}


def _widths(items: Items) -> dict[str, int]:
    return {name: len(one.instances or one.hosts) for (kind, name), one in items.items() if kind is Service}


def _shows(logged: Items, state: Items, before: Items, peak: int) -> bool:
    """`peak` is the most instances that the inventory has had."""
    listed = _widths(state)
    left = sum(min(width, listed.get(name, 0)) for name, width in _widths(before).items())
    if peak - left <= max(2, peak / 4):  # Too small a loss to doubt.
        return logged == state
    return logged.keys() == state.keys() and all(
        item == state[key] or (key[0] is Service and key in before and _keeps(item, state[key], before[key]))
        for key, item in logged.items()
    )


def _keeps(logged: Service, listed: Service, before: Service) -> bool:
    """Whether it is as listed, but for lost instances that make up no more than its former number."""
    if len(logged.instances or logged.hosts) > len(before.instances or before.hosts):
        return False
    if listed.hosts:  # The instances that the source does list may be all that are ready.
        listed = replace(listed, labels=listed.labels | {"galewatch.io/ready-in-doubt": "true"})
    if not logged.instances:
        kept = set(logged.gone).intersection(before.hosts).difference(listed.hosts)
        hosts, gone = (tuple(one for one in some if one not in kept) for some in (logged.hosts, logged.gone))
        return replace(logged, hosts=hosts, gone=gone) == listed
    lost = {one.id for one in before.instances or ()} - {one.id for one in listed.instances or ()}
    left = tuple(one for one in logged.instances if one.ready or one.id not in lost)
    return replace(logged, hosts=tuple(sorted(hosts_of(left))), instances=left) == listed
