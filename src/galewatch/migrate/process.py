"""The process that makes a log's first seal from 0.4.0's data. It can always be run again."""

import asyncio
import contextlib
import logging
from collections.abc import Iterator
from itertools import chain

import msgspec

from galewatch.cluster.config import Site
from galewatch.gate.history.rows import Row
from galewatch.gate.server.handover import write_first_seal
from galewatch.log.client import LogClient
from galewatch.migrate import history, settings, state
from galewatch.migrate.evidence import Recovered
from galewatch.migrate.facts import find_facts
from galewatch.migrate.failing import find_failing
from galewatch.migrate.old_gate.actions import Act
from galewatch.migrate.old_gate.gate import EarlierRules
from galewatch.migrate.replay import replay
from galewatch.migrate.runs import find_runs
from galewatch.migrate.start import EARLIER_RULES
from galewatch.migrate.targets import convert_act

log = logging.getLogger(__name__)

REMIND_EVERY_S = 60.0


async def serve(site: Site) -> None:
    try:
        with contextlib.closing(LogClient(site)) as client:
            await _convert(site, client)
    except EarlierRules:
        while True:
            log.error(
                "the log began under earlier rules, so only a member with a sound checkpoint can convert it. "
                "If none does: %s",
                EARLIER_RULES,
            )
            await asyncio.sleep(REMIND_EVERY_S)


async def _convert(site: Site, client: LogClient) -> None:
    asking = asyncio.create_task(settings.ask_everyone(site))
    replayed = await replay(site.data, client)
    old = replayed.gate
    recovered = Recovered(
        await find_failing(old, client), find_facts(site.data, old), await find_runs(old, client)
    )
    gate = await asyncio.to_thread(state.convert, replayed, recovered)  # Meanwhile, late machines answer.
    state.take_settings(gate, settings.reconcile(site, await asking))
    decisions = chain(history.decisions(site.data, replayed.stored_decisions), old.decisions)
    seal = write_first_seal(site.data, gate, decisions, _action_rows(list(replayed.ended.values())))
    log.info(
        "converted 0.4.0's state at position %d, from its checkpoint at %d", seal.position, replayed.began_at
    )


def _action_rows(ended: list[Act]) -> Iterator[Row]:
    for act in sorted(ended, key=lambda act: (act.finished_position, act.fence)):
        yield Row(act.fence, act.finished or 0, msgspec.json.encode(convert_act(act)))
