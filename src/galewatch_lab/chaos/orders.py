"""A person on call who uses every control, whatever is failing: stops, holds, modes, approvals and edits.

They also retry actions, and a colleague whose token has a scope places holds.
"""

import asyncio
import itertools
import time
from collections.abc import Awaitable, Callable
from functools import partial, reduce
from operator import getitem
from random import Random
from typing import Any

import msgspec
from msgspec.structs import replace
from ruamel.yaml import YAML

from galewatch_lab.chaos.operator import Operator
from galewatch_lab.check.api import Approve, Hold, Host, Inventory, Mode, Order, Resolve, SetMode, Stop
from galewatch_lab.check.observe import Observer
from galewatch_lab.check.policy import Policy
from galewatch_lab.check.record import Call, Reconfigured
from galewatch_lab.fleet.pager import MockPager
from galewatch_lab.fleet.target import SLOW_ACTION_S, MockTarget

FULL_PACE_FROM_S = 150.0
"""A shorter run gets the same orders closer together."""
TEAM = ["id=~.*[0-4]"]
"""The colleague's scope, which has about half of the targets."""
MODES: tuple[Mode, ...] = ("approve", "shadow")
CHOICES: dict[tuple[str, ...], list[float]] = {
    ("rules", "hold_down", "seconds"): [15, 30, 40],
    ("rules", "attempts", "times"): [1, 3, 3],
    ("rules", "rack_budget", "share"): [0.05, 0.2],
    ("rules", "fleet_budget", "share"): [0.01, 0.15, 0.15],
    # The higher thresholds make some of the fleet's bad samples harmless.
    ("conditions", "host_faulty", "fires", "above"): [10, 40],
    ("conditions", "tenant_surge", "fires", "above"): [1.5, 1.75],
    ("conditions", "service_errors", "fires", "above"): [0.05, 0.1],
}
"""The numbers in the policy that an edit may change, and their values."""


class OnCall:
    def __init__(
        self,
        observer: Observer,
        operator: Operator,
        pager: MockPager,
        target: MockTarget,
        policy: Policy,
        seed: int,
        edited: Callable[[Inventory], None] | None,
    ) -> None:
        """Without `edited` the inventory is left alone: replacing it would undo a fleet's own changes."""
        self._observer, self._operator, self._pager, self._target = observer, operator, pager, target
        self._random = Random(seed)
        self._serials = itertools.count(1)
        self._policy = policy
        self._teams_token = ""
        self._first = operator.inventory
        kinds = list(policy.actions)
        self._modes = itertools.cycle(
            self._random.sample(list(itertools.product(kinds, MODES)), 2 * len(kinds))
        )
        inventory_edits = [partial(self._edit_inventory, edited)] if edited else []
        edits: list[Callable[[int, str], Awaitable[None]]] = [self._edit_policy, *inventory_edits]
        self._edits = itertools.cycle([*edits, self._edit_policy])

    async def run(self, end: float) -> None:
        self._pace = min(1.0, (end - time.time()) / FULL_PACE_FROM_S)
        async with asyncio.TaskGroup() as self._tasks:
            for chore, least_s, most_s in (
                (self._stop, 20, 50),
                (self._change_mode, 1, 8),
                (self._change_mode, 1, 8),
                (self._edit, 10, 30),
                *[(self._hold, 0, 2)] * 8,
                (self._hold_by_selector, 4, 12),
                (self._hold_for_a_team, 1, 4),
                (self._retry, 2, 6),
                (self._look, 0.5, 1),
                (self._read_pages, 0.2, 0.4),
            ):
                self._tasks.create_task(self._repeat(chore, least_s, most_s, end))

    async def _repeat(
        self, chore: Callable[[], Awaitable[None]], least_s: float, most_s: float, end: float
    ) -> None:
        while time.time() + (pause_s := self._pace * self._random.uniform(least_s, most_s)) < end:
            await asyncio.sleep(pause_s)
            await chore()

    async def _give(self, order: Order, scoped_token: str = "") -> None:
        order = replace(order, reason=f"order {next(self._serials)}")
        await self._observer.insist(
            partial(self._observer.client.order, order=order, scoped_token=scoped_token)
        )

    async def _for_a_while(self, order: Order, most_s: float, end: Order, scoped_token: str = "") -> None:
        await self._give(order, scoped_token)
        await asyncio.sleep(self._pace * self._random.uniform(0, most_s))
        await self._give(end, scoped_token)

    # Controls

    async def _stop(self) -> None:
        await self._for_a_while(Stop(True), 6, Stop(False))

    async def _hold(self, scoped_token: str = "") -> None:
        """The newest decision's action may be unclaimed still. An older one's undo may be due."""
        if decisions := self._observer.decisions[-self._random.choice([1, 500]) :]:
            decision = self._random.choice(decisions)
            if (kind := self._policy.actions.get(decision.kind or "")) and decision.about:
                subject = kind.target, decision.about
                await self._for_a_while(Hold(*subject, True), 12, Hold(*subject, False), scoped_token)

    async def _hold_for_a_team(self) -> None:
        async def create_token(machine: str) -> Call:
            """Each try has a new name, since a token whose answer was lost cannot be read again."""
            name = f"team-{next(self._serials)}"
            call, self._teams_token = await self._observer.client.create_token(machine, name, TEAM)
            return call

        if self._teams_token:
            await self._hold(self._teams_token)
        else:
            await self._observer.insist(create_token)

    async def _retry(self) -> None:
        """Most retries are refused, since few actions fail."""
        if actions := [decision.action for decision in self._observer.decisions[-50:] if decision.action]:
            action = self._random.choice(actions)
            await self._observer.insist(
                partial(self._observer.client.retry, kind=action.kind, target=action.target)
            )

    async def _hold_by_selector(self) -> None:
        """On a rack, or on the tenth of the services whose ids end alike. It is left to expire."""
        rack, digit = self._random.choice(self._first.hosts).rack, self._random.randrange(10)
        holds = (
            Hold("host", "", True, select=(f"rack={rack}",)),
            Hold("service", "", True, select=(f"id=~.*{digit}",)),
        )
        await self._give(
            replace(self._random.choice(holds), expires_s=1 + self._pace * self._random.randrange(10))
        )

    async def _change_mode(self) -> None:
        kind, mode = next(self._modes)
        await self._for_a_while(SetMode(kind, mode, self._random.randint(3, 10)), 16, SetMode(kind, "live"))

    async def _look(self) -> None:
        await self._observer.insist(self._observer.client.controls)

    # Pages

    async def _read_pages(self) -> None:
        while not self._pager.keys.empty():
            what, _, action = self._pager.keys.get_nowait().partition(" ")
            if what == "approve" and self._random.random() < 0.8:
                self._tasks.create_task(self._answer(action))
            elif what == "unknown" and self._random.random() < 0.8:
                self._tasks.create_task(self._resolve(action))

    async def _answer(self, action: str) -> None:
        """Some answers come too late."""
        await asyncio.sleep(self._pace * self._random.uniform(0, 4))
        await self._give(Approve(action, self._random.random() < 0.75))

    async def _resolve(self, action: str) -> None:
        """Looks at the target first. A call that has not reached it may yet do so, and is left alone."""
        await self._observer.insist(partial(self._observer.client.action, id_=action))
        if calls := [call for call in self._target.executes if call.id == action]:
            ends = calls[-1].runs_until
            await asyncio.sleep(min(SLOW_ACTION_S, (ends or 0) - time.time()))
            await self._give(Resolve(action, "done" if ends else "failed"))

    # The policy and the inventory

    async def _edit(self) -> None:
        policy: dict[str, Any] = {}

        async def fetch(machine: str) -> Call:
            call, body = await self._observer.client.policy(machine)
            policy.update(msgspec.json.decode(body or b"{}"))
            return call

        await self._observer.insist(fetch)
        await next(self._edits)(policy["version"], policy["text"])

    async def _edit_policy(self, version: int, text: str) -> None:
        document, policy = YAML(typ="safe").load(text), self._policy
        while policy == self._policy:
            for *path, name in self._random.sample(list(CHOICES), 4):
                reduce(getitem, path, document)[name] = self._random.choice(CHOICES[*path, name])
            policy = msgspec.convert(document, Policy)
        if await self._put("policy", version, document, policy=policy):
            self._policy = policy

    async def _edit_inventory(self, edited: Callable[[Inventory], None], version: int, _: str) -> None:
        """Strikes where the agent has just been at work, too."""
        busy = {decision.about for decision in self._observer.decisions[-40:]}
        inventory = _reshuffled(self._operator.inventory, self._first, busy, self._random)
        await self._operator.adopt(inventory)
        if await self._put("inventory", version, inventory, inventory=inventory):
            edited(inventory)

    async def _put(self, what: str, version: int, content: object, **recorded: Any) -> bool:
        client, sent = self._observer.client, time.time()
        call = await self._observer.insist(partial(client.put, what=what, replaces=version, content=content))
        if call.status == 200:
            client.seen.append(Reconfigured(sent, call.returned, version, **recorded))
        return call.status == 200


def _reshuffled(now: Inventory, first: Inventory, busy: set[str | None], random: Random) -> Inventory:
    """Retires a few hosts and services for good, and moves some hosts to other racks.

    Some services leave a host and some gain one that sends nothing, until the next change undoes that.
    """

    def struck(id_: str, share: float) -> bool:
        return random.random() < (10 * share if id_ in busy else share)

    hosts = [
        Host(host.id, random.choice(now.hosts).rack) if struck(host.id, 0.05) else host
        for host in now.hosts
        if not struck(host.id, 0.005)
    ]
    kept_hosts, kept_services = {host.id for host in hosts}, {service.id for service in now.services}
    services = []
    for service in first.services:
        on = [host for host in service.hosts if host in kept_hosts]
        if len(on) > 1 and struck(service.id, 0.05):
            on.remove(random.choice(on))
        if struck(service.id, 0.02) and (host := random.choice(hosts).id) not in on:
            on.append(host)
        if on and service.id in kept_services and not struck(service.id, 0.005):
            services.append(replace(service, hosts=on))
    return Inventory(hosts, now.tenants, services)
