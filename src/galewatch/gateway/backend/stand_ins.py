"""Gives each site its stand-in, once the policy has a signal `of: site`. See `policy/sites/stand_ins.py`.

Every member does this, by an ordinary patch that is harmless to repeat. Until a site has its stand-in, its
samples are unmatched, so nothing is known of it and `wait_for` blocks there.
"""

import asyncio
import contextlib
import logging
from typing import NoReturn

from galewatch.errors import InvalidInput, Unavailable
from galewatch.evidence.premises import AGENT
from galewatch.gate import records
from galewatch.gateway.backend.backend import Backend
from galewatch.policy.catalog import Key
from galewatch.policy.sites.names import UNNAMED
from galewatch.policy.sites.stand_ins import adding_stand_ins, site_signals, stand_in_for

log = logging.getLogger(__name__)

LOOK_EVERY_S = 0.5


async def keep_stand_ins(backend: Backend) -> NoReturn:
    while True:
        await asyncio.sleep(LOOK_EVERY_S)
        with contextlib.suppress(Unavailable):
            if _sites_lacking_one(backend):
                await backend.catch_up(numbers=True)  # Another member may have seen to it.
            if sites := _sites_lacking_one(backend):
                try:
                    await backend.order(
                        records.Change(records.pack_patch(adding_stand_ins(sites)), author=AGENT)
                    )
                except InvalidInput as error:
                    log.warning("signals of sites have no subject yet: %s", error)


def _sites_lacking_one(backend: Backend) -> list[str]:
    settings = backend.settings
    if not (signals := site_signals(settings.policy)):
        return []
    sites = [UNNAMED, *settings.controls.sites]
    keys: list[Key] = [(signals[0], None, None, stand_in_for(site)) for site in sites]
    are_absent = backend.names.index.are_absent(keys)
    return [site for site, is_absent in zip(sites, are_absent, strict=True) if is_absent]
