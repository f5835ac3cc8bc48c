"""Listing, adding, removing and replacing machines. Every request here is safe to send again."""

import asyncio
import contextlib
import os
from typing import Annotated, NoReturn

import msgspec
from aiohttp import web

from galewatch.cluster import roster
from galewatch.cluster.config import STARTED_WITH, ZONES, LocalMachine, Machine, Port
from galewatch.cluster.folder import check_machines, parse_machine
from galewatch.errors import InvalidInput, Refusal, Unavailable
from galewatch.gate import api, records
from galewatch.gateway.api.controls import settings_at_head
from galewatch.gateway.api.orders import carried_out_here, key_of, obey, refuse
from galewatch.gateway.backend.backend import Backend
from galewatch.gateway.backend.healing import has_lost_its_learner
from galewatch.gateway.http.http import BACKEND, authorize, json_response, read_json, takes_turns
from galewatch.wire import machine as supervisor_api
from galewatch.wire.fanout import Fanout

MACHINES_MAX = 500
ROSTER_EVERY_S = 1.0
UNLISTED_WITHIN_S = 5.0

routes = web.RouteTableDef()


class Listed(msgspec.Struct):
    machine: Machine
    groups: int
    voting: bool


def groups_voted_for(listed: list[Listed]) -> list[int]:
    """By zone. In a cluster that is whole, each is the number of groups."""
    return [sum(m.groups for m in listed if m.voting and m.machine.zone == zone) for zone in range(ZONES)]


class Credentials(msgspec.Struct):
    token: str
    """The name of the request's."""
    certificates: str | None
    """A hash of those that this machine was started with."""


class Addition(msgspec.Struct, forbid_unknown_fields=True):
    machine: str
    """NAME=HOST:PORT."""
    zone: Annotated[int, msgspec.Meta(ge=0, lt=ZONES)]


class Successor(msgspec.Struct, forbid_unknown_fields=True):
    machine: str


@routes.get("/v1/machines")
@takes_turns
async def get_machines(request: web.Request) -> web.Response:
    authorize(request, "read")
    backend = request.app[BACKEND]
    machines, latest = None, await _enlisted(backend)
    while machines != latest:  # The two reads make one answer only if no machine changed between them.
        wanted = api.OverviewWanted(await backend.head_index())
        workers = (await backend.gates.ask_any(api.OVERVIEW, wanted)).workers
        machines, latest = latest, await _enlisted(backend)
    return json_response([Listed(latest[w.name], w.groups, w.voting) for w in workers if w.name in latest])


@routes.get("/v1/credentials")
async def get_credentials(request: web.Request) -> web.Response:
    return json_response(Credentials(authorize(request, "read"), os.environ.get(STARTED_WITH)))


@routes.post("/v1/machines")
async def add_machine(request: web.Request) -> web.Response:
    author, backend = authorize(request, "admin"), request.app[BACKEND]
    addition = await read_json(request, Addition)
    new, machines = parse_machine(addition.machine, addition.zone, holds_log=False), await _enlisted(backend)
    order = records.Enlist([new], author=author, key=key_of(request))
    successors = [one for one in (await backend.log.membership()).machines if one.name not in machines]
    try:
        if any(one.name == new.name for one in successors):
            raise Refusal("conflict", f"{new.name} is replacing a log member, and is listed once it has")
        if machines.get(new.name) != new:
            _check_newcomer(backend, new, [*machines.values(), *successors])
    except InvalidInput as error:
        await refuse(request, order, error)
    else:
        await obey(request, order)
    return json_response(new)


@routes.delete("/v1/machines/{name}")
async def remove_machine(request: web.Request) -> web.Response:
    author, backend, name = authorize(request, "admin"), request.app[BACKEND], request.match_info["name"]
    order = records.Enlist(without=[name], author=author, key=key_of(request))
    if (machine := (await _enlisted(backend)).get(name)) and machine.holds_log:
        cause = f"{name} holds the log, so it can be replaced but not removed"
        await refuse(request, order, Refusal("conflict", cause))
    elif any(one.name == name for one in (await backend.log.membership()).machines):
        cause = f"{name} is replacing a log member: run `machine replace` again, with it or another machine"
        await refuse(request, order, Refusal("conflict", cause))
    else:
        await obey(request, order)
    await _wait_until_unlisted(backend, name)
    return json_response({"removed": name})


@routes.post("/v1/machines/{name}/successor")
async def replace_machine(request: web.Request) -> web.Response:
    """Takes the replacement of a log member a step further. Send it until `replaced` is true."""
    author, name = authorize(request, "admin"), request.match_info["name"]
    address = (await read_json(request, Successor)).machine
    async with carried_out_here(request, author, f"replace {name} by {address}"):
        return await _replace_member(request, author, name, address)


async def _replace_member(request: web.Request, author: str, name: str, address: str) -> web.Response:
    backend = request.app[BACKEND]
    machines = await _enlisted(backend)
    old = machines.pop(name, None)
    new = parse_machine(address, old.zone if old else 0, holds_log=True)
    if old is None:
        if new.name in machines and machines[new.name].holds_log:
            await _wait_until_unlisted(backend, name)
            return json_response({"replaced": True})
        raise web.HTTPNotFound(text=f"no machine is named {name!r}")
    if not old.holds_log:
        raise Refusal("conflict", f"{name} holds no log: add the new machine, and remove this one")
    # One that the log has taken on must be able to finish, even if an `add` of its name crossed with it.
    listed = [*machines.values(), old]
    members = await backend.log.membership()
    if new in listed or new not in members.machines:
        _check_newcomer(backend, new, listed)
    try:
        if members.leaving != name and await has_lost_its_learner(backend, members):
            await backend.log.begin_replacement(name, new, abandons=members.joining)
        await backend.log.replace_member(name, new, timeout_s=0)
    except Unavailable:
        return json_response({"replaced": False})
    await obey(request, records.Enlist([new], [name], author=author, key=key_of(request)))
    await _wait_until_unlisted(backend, name)
    return json_response({"replaced": True})


async def _wait_until_unlisted(backend: Backend, name: str) -> None:
    """Its address is free only once any majority of the members has a roster without it.

    Until then, a restore drill there could pass for this cluster's recovery. See `node/peers.py`.
    """
    if name in (machines := await _enlisted(backend)):
        return  # The request is a repeat, and the machine has since been added again.
    members = [one for one in machines.values() if one.holds_log]
    with (
        contextlib.closing(Fanout(backend.local_machine, Port.SUPERVISOR)) as supervisors,
        contextlib.suppress(TimeoutError),
    ):
        async with asyncio.timeout(UNLISTED_WITHIN_S):
            while True:
                told = await supervisors.ask(members, supervisor_api.STATUS, None)
                lists = [one.roster for one in told.values() if one.roster and one.roster.index]
                if sum(all(one.name != name for one in listed.machines) for listed in lists) > ZONES // 2:
                    return
                await asyncio.sleep(ROSTER_EVERY_S / 5)
    raise Unavailable(f"most members have yet to note on their disks that {name} is gone: ask again")


async def keep_roster(backend: Backend) -> NoReturn:
    """Tells this machine's other processes which machines the log lists."""
    local_machine, supervisors = backend.local_machine, Fanout(backend.local_machine, Port.SUPERVISOR)
    written = roster.read(local_machine)
    while True:
        await asyncio.sleep(ROSTER_EVERY_S)
        with contextlib.suppress(Unavailable, OSError):
            retired = await _retired_by_others(local_machine, supervisors, written)
            is_settled = written.index and not (written.unmet or retired)
            if is_settled and backend.settings.machines == written.machines:
                continue
            settings = await settings_at_head(backend)  # A gate that is catching up lists retired machines.
            index, machines = settings.index, settings.machines
            # A member is listed only once it votes.
            new = [one for one in machines if one in written.unmet or one not in written.machines]
            workers = [one for one in new if not one.holds_log]
            # Until this list is written, the folder's address may be one that the worker has left.
            placed = [
                one for one in workers if one in written.unmet or roster.locate(local_machine, one) == one
            ]
            met = await supervisors.ask(placed, supervisor_api.STATUS, None)
            unmet = [one for one in workers if one.name not in met]
            if not written.index or retired or (machines, unmet) != (written.machines, written.unmet):
                await asyncio.to_thread(
                    roster.write, local_machine, roster.RosterFile(index, machines, unmet, retired)
                )
                written = roster.read(local_machine)


async def _retired_by_others(
    local_machine: LocalMachine, supervisors: Fanout, own: roster.RosterFile
) -> list[Machine]:
    """Retired entries that this machine's roster lacks, as after a start with an empty data folder.

    Without them, an old bundle's address for a machine that has moved would pass for a proxy's, and win.
    """
    if own.index and all(roster.locate(local_machine, one, own) == one for one in own.machines):
        return []
    told = await supervisors.ask([one for one in own.machines if one.holds_log], supervisor_api.STATUS, None)
    heard = [one for status in told.values() if status.roster for one in status.roster.retired]
    if not own.index:
        return heard
    return [
        one
        for one in local_machine.cluster.machines
        if one in heard and one not in (*own.retired, *own.machines)
    ]


async def _enlisted(backend: Backend) -> dict[str, Machine]:
    return {machine.name: machine for machine in (await settings_at_head(backend)).machines}


def _check_newcomer(backend: Backend, new: Machine, others: list[Machine]) -> None:
    if len(others) >= MACHINES_MAX:
        raise InvalidInput(f"a cluster may have at most {MACHINES_MAX} machines")
    if not backend.local_machine.cluster.tls and not new.on_loopback:
        raise InvalidInput(f"{new.name}: this cluster was made on loopback, without TLS, and must stay there")
    check_machines([*others, new])
