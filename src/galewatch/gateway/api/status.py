"""This machine's own view of itself. It needs no quorum and no token.

People delete data on the word of `archive_moving` and `fewest_copies`. So those two are never taken from a
cached view: they are found out anew for each request, and err on the safe side if that fails.
"""

import asyncio
import contextlib
from collections.abc import Awaitable
from typing import TypeVar

import msgspec
from aiohttp import web

from galewatch.actuators import api as executor_api
from galewatch.errors import Unavailable
from galewatch.gate import api as gate_api
from galewatch.gate import records
from galewatch.gateway.api.controls import settings_at_head
from galewatch.gateway.api.sites import State, state_of
from galewatch.gateway.backend.backend import UNLISTED, Backend
from galewatch.gateway.backend.scrapers import ScrapersView, interval_warnings
from galewatch.gateway.backend.settings import differences
from galewatch.gateway.backend.unmatched import UnmatchedView
from galewatch.gateway.http.http import BACKEND, authorize, check_tokens_if_able, json_response
from galewatch.log.entries import LogStatus
from galewatch.replica import api as replica_api
from galewatch.trouble import Trouble

T = TypeVar("T")

PATIENCE_S = 1.0
ARCHIVE_PATIENCE_S = 0.6
"""For the linearizable read. It is short, since a machine that has just lost its quorum must still answer."""
_POLL_S = 0.01

routes = web.RouteTableDef()


class Status(msgspec.Struct):
    node: str
    ready: bool
    """It has a quorum and has caught up, and no other member's disk holds anything that its own lacks."""
    leader: str | None
    head: int
    decisions: int
    reasoner_calls: int
    term: int
    generation: int
    waiting_for: str | None
    fewest_copies: int | None
    free_bytes: int | None
    disk_days_left: float | None
    """None unless the free space is falling."""
    first_position: int
    """Earlier ones have expired."""
    archive_moving: bool
    """Some segments may still be only in a former archive, or this machine cannot tell."""
    troubles: list[Trouble]
    warnings: list[Trouble]
    """These do not page."""
    unmatched: UnmatchedView
    """Telemetry of a declared signal whose subject is not in the inventory."""
    scrapers: ScrapersView
    stop: records.Stop | None
    """The newest of the `stops`."""
    stops: list[records.Stop]
    """Those in force, as far as this machine last heard. Only for a token that may read."""
    gate: gate_api.GateStatus | None
    replicas: replica_api.WorkerStatus | None
    sites: dict[str, State] = {}
    """The named ones, as far as this machine last heard. Only for a token that may read."""


async def read_status(backend: Backend, may_read: bool = False) -> Status:
    """From what this machine's processes last heard, which is good enough for metrics."""
    log = await _or_none(backend.log.status())
    head = log.committed.position if log else 0
    machine, executor, gate, replicas = await asyncio.gather(
        backend.supervisor.status(),
        _or_none(backend.executor.call(executor_api.TROUBLES, None, PATIENCE_S)),
        _or_none(backend.gates.ask(gate_api.STATUS, None, PATIENCE_S)),
        _or_none(backend.replicas.call(replica_api.STATUS, head, PATIENCE_S)),
    )
    if backend.is_unlisted:
        waiting_for: str | None = f"`galewatch machine add`, since it {UNLISTED}"
        if backend.local_machine.machine.holds_log:
            waiting_for = "somebody to stop it, since another member has replaced it"
    elif log is None or log.waiting_for:
        waiting_for = log.waiting_for if log else "its log to answer"
    elif gate is None or replicas is None:
        waiting_for = f"its {'replicas' if gate else 'gate'} to answer"
    elif silent := backend.siblings.silent:
        waiting_for = f"its {silent} to answer"
    elif not backend.tokens.is_loaded:
        waiting_for = "the tokens"
    elif not backend.configured:
        waiting_for = "the policy and inventory"
    elif not gate.history_complete:
        waiting_for = "its gate's copy of earlier decisions"
    else:
        waiting_for = replicas.waiting_for or (
            "its replicas to reach the head" if replicas.prefix < head else None
        )
    # The executor lists the others' troubles too, but a little late, and it may be down.
    troubles = {trouble.key: trouble for trouble in (executor.present if executor else ())}
    parts = machine, log, gate, replicas
    troubles |= {trouble.key: trouble for part in parts if part for trouble in part.troubles}
    controls = backend.settings.controls if backend.configured else None
    stops = _last_known_stops(backend, log) if may_read else []
    warnings = differences(backend.local_machine.cluster, controls) if controls else []
    sent = await backend.siblings.scrapers()
    if backend.configured:
        warnings += interval_warnings(sent.without_interval, backend.settings.policy)
    return Status(
        node=backend.local_machine.machine.name,
        ready=waiting_for is None,
        leader=log.leader if log else None,
        head=head,
        decisions=gate.decisions if gate else 0,
        reasoner_calls=replicas.reasoner_calls if replicas else 0,
        term=log.term if log else 0,
        generation=controls.generation if controls else 0,
        waiting_for=waiting_for,
        fewest_copies=log.fewest_copies if log else None,
        free_bytes=log.free_bytes if log else None,
        disk_days_left=log.disk_days_left if log else None,
        first_position=log.expired.position + 1 if log else 1,
        archive_moving=True,
        troubles=list(troubles.values()),
        warnings=warnings,
        unmatched=await backend.siblings.unmatched(may_read),
        scrapers=sent,
        stop=stops[-1] if stops else None,
        stops=stops,
        gate=gate,
        replicas=replicas,
        sites=_site_states(backend) if may_read and controls else {},
    )


def _site_states(backend: Backend) -> dict[str, State]:
    controls = backend.settings.controls
    return {name: state_of(site, controls, backend.log.clock.time()) for name, site in controls.sites.items()}


async def read_fresh_status(backend: Backend, may_read: bool = False) -> Status:
    status, is_moving, copies = await asyncio.gather(
        read_status(backend, may_read), _may_archive_be_moving(backend), _or_none(backend.log.fewest_copies())
    )
    return msgspec.structs.replace(status, archive_moving=is_moving, fewest_copies=copies)


async def _may_archive_be_moving(backend: Backend) -> bool:
    """False only if a linearizable read shows that the log uses the archive that is set, and no other.

    The gate acknowledges a setting before the log's members are told of it, so both have to be read.
    """
    with contextlib.suppress(Unavailable, TimeoutError):
        async with asyncio.timeout(ARCHIVE_PATIENCE_S):
            if not (await backend.log.status()).ready:
                return True
            settings = await settings_at_head(backend)
            while (log := await backend.log.status()).committed.index < settings.index:
                await asyncio.sleep(_POLL_S)
            archives, wanted = log.archives, settings.controls.setting("archive") or None
            return not archives.gathered or archives.current not in (None, wanted)
    return True


def _last_known_stops(backend: Backend, log: LogStatus | None) -> list[records.Stop]:
    """The log knows of a stop that no gate has folded, though not who gave it."""
    known = backend.names.settings
    if known and (stops := known.controls.shown_stops()):
        return stops
    if known and log and log.committed.stop_index > backend.names.cursor.settings:
        return [records.Stop(True, reason="it is in the log, and no gate has confirmed it yet")]
    return []


@routes.get("/v1/status")
async def get_status(request: web.Request) -> web.Response:
    backend = request.app[BACKEND]
    status = await read_fresh_status(backend, _may_read(request))
    if status.stop or status.unmatched.examples or status.sites:
        await check_tokens_if_able(request)
        if not _may_read(request):
            status = await read_fresh_status(backend)
    return json_response(status)


@routes.get("/v1/ready")
async def get_ready(request: web.Request) -> web.Response:
    """For probes and load balancers, which read only the status code."""
    status = await read_status(request.app[BACKEND])
    if not status.ready:
        raise Unavailable(f"{status.node} is waiting for {status.waiting_for}")
    return json_response({"ready": True})


def _may_read(request: web.Request) -> bool:
    try:
        return bool(authorize(request, "read"))
    except (web.HTTPError, Unavailable):
        return False


async def _or_none(answer: Awaitable[T]) -> T | None:
    try:
        return await answer
    except Unavailable:
        return None
