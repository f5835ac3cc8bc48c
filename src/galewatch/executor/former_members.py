"""Stops the members that a recovery left behind, if they come back as a cluster of their own.

They learn of a recovery by meeting it at an address that they know (`node/peers.py`). If it has none, both
clusters would act on one fleet. So the recovered one keeps calling their addresses, and puts a stop in their
log. It cannot tell whether it is only a drill, and they the real cluster. Hence:

- It calls only while it acts through an actuator that is set just as theirs was: a live kind uses that, or a
  person has sent an action through it. A kind that merely could be approved does not count.
- It sends an ordinary stop, under one key, so a person can resume them for good.
"""

import asyncio
import contextlib
import dataclasses
import logging
from typing import NoReturn

import msgspec

from galewatch.cluster.config import Machine, Port, Site
from galewatch.errors import Malformed, Unavailable
from galewatch.gate import api, records
from galewatch.gate.client import GateClient
from galewatch.log import api as log_api
from galewatch.log.entries import Kind
from galewatch.wire.rpc import Link

log = logging.getLogger(__name__)

CALL_EVERY_S = 0.5


async def keep_stopping(site: Site, gates: GateClient) -> NoReturn:
    known, callers = api.Known(0, version=-1), dict[Machine, asyncio.Task[None]]()
    async with asyncio.TaskGroup() as tasks:
        while True:
            with contextlib.suppress(Unavailable):
                if settings := await gates.ask(api.SETTINGS, known):
                    known, wanted = api.Known(settings.index, settings.version), _rivals_in(settings)
                    for member in [one for one in callers if one not in wanted]:
                        callers.pop(member).cancel()
                    for member in [one for one in wanted if one not in callers]:
                        callers[member] = tasks.create_task(_stop(site, member))
            await asyncio.sleep(CALL_EVERY_S)


def _rivals_in(settings: api.Settings) -> tuple[Machine, ...]:
    controls = settings.controls
    used = {controls.actuator_for(one) for one in settings.policy.actions if controls.mode(one) == "live"}
    used.update(set(controls.taken_over).intersection(controls.actuators))
    return () if controls.stop or used.isdisjoint(controls.former_actuators) else controls.former_members


async def _stop(site: Site, member: Machine) -> None:
    own, visitor = site.cluster.generation, dataclasses.replace(site, instance="")
    while True:
        with contextlib.closing(Link(visitor, member, Port.LOG, is_foreign=True)) as link:
            if (welcome := await link.greet()) and welcome.name and welcome.generation < own:
                # It lets in only callers of its own generation, which its refusal names.
                theirs = msgspec.structs.replace(site.cluster, generation=welcome.generation)
                if theirs != visitor.cluster:
                    visitor = dataclasses.replace(visitor, cluster=theirs)
                    continue
                if await _has_taken_stop(link, own):
                    log.warning("stopped the cluster from before the recovery, through %s", member.name)
                    return
        await asyncio.sleep(CALL_EVERY_S)


async def _has_taken_stop(link: Link, generation: int) -> bool:
    key = f"recovered {generation}"
    cause = f"this cluster was recovered elsewhere, as generation {generation}, with the same actuator"
    advice = "Shut these machines down. If that one is only a drill, stop it, and resume this one"
    stop = records.Stop(True, author="the recovered cluster", reason=cause, key=key)
    page = records.Warn(key, f"All actions were stopped, because {cause}. {advice}")
    for kind, record in (Kind.STOP, stop), (Kind.RECORD, page):
        write = log_api.ForLeader(log_api.Write(kind, records.pack_record(record), []), pass_on=True)
        try:
            if not (await link.call(log_api.LEADER, write, log_api.PATIENCE_S)).appended:
                return False
        except (Unavailable, Malformed):
            return False
    return True
