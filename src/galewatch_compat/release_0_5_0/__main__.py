"""Folds a log by a released gate's rules, and gives the parent a snapshot in 0.5.0's layout.

python -m galewatch_compat.release_0_5_0 0.5.0         from the snapshot that the parent sends, up to the
confirmed entry python -m galewatch_compat.release_0_5_0 0.4.0 DATA    from the checkpoint in that data
folder, up to 0.4.0's last entry
"""

import asyncio
import gc
import logging
import sys
from itertools import chain
from pathlib import Path

import msgspec

from galewatch_compat.release_0_5_0 import pipe
from galewatch_compat.release_0_5_0.gate.gate import Gate
from galewatch_compat.release_0_5_0.gate.history import snapshot
from galewatch_compat.release_0_5_0.gate.history.rows import History, Row
from galewatch_compat.release_0_5_0.gate.server.confirmer import Diverged
from galewatch_compat.release_0_5_0.gate.server.fold import Fold
from galewatch_compat.release_0_5_0.log.attestations import Attested
from galewatch_compat.release_0_5_0.migrate import history as stored
from galewatch_compat.release_0_5_0.migrate import state
from galewatch_compat.release_0_5_0.migrate.evidence import Recovered
from galewatch_compat.release_0_5_0.migrate.facts import find_facts
from galewatch_compat.release_0_5_0.migrate.failing import find_failing
from galewatch_compat.release_0_5_0.migrate.replay import replay
from galewatch_compat.release_0_5_0.migrate.runs import find_runs
from galewatch_compat.release_0_5_0.migrate.targets import convert_act


async def fold_0_5_0(client: pipe.LogClient) -> tuple[Gate, History]:
    """Raises `Diverged` unless it arrives at the digest that two members confirmed."""
    content, confirmed, digest, set_aside = pipe.ask(tuple[bytes | None, int, str, list[int]], "start")
    history, checkpoint = snapshot.parse(content) if content else (History(), None)
    gate = Gate(checkpoint)
    del content, checkpoint
    attested = Attested(confirmed, confirmed=confirmed, digest=digest, set_aside=set_aside)
    fold = Fold("", attested, gate, history, period=0, suspects=range(0))
    while fold.read_index < confirmed:
        entries = await client.entries(fold.read_index + 1)
        for one in fold.read(entries[: confirmed - fold.read_index]):
            fold.apply(one)
    if (gate.clock.index, gate.digest) != (confirmed, digest):
        raise Diverged(f"at entry {confirmed} two members have the digest {digest}, and this {gate.digest}")
    return gate, history


async def fold_0_4_0(client: pipe.LogClient, data: Path) -> tuple[Gate, History]:
    replayed = await replay(data, client)
    old = replayed.gate
    recovered = Recovered(
        await find_failing(old, client), find_facts(data, old), await find_runs(old, client)
    )
    gate = state.convert(replayed, recovered)
    state.take_settings(gate, pipe.ask(pipe.Settings, "settings"))
    history = History()
    for row in chain(stored.decisions(data, replayed.stored_decisions), old.decisions):
        if row.number != history.total + 1:
            raise ValueError(f"decision {history.total + 1} is missing, and {row.number} is in its place")
        history.decisions.recent.append(row)
        history.write_full_chunks(pipe.Files())
    for act in sorted(replayed.ended.values(), key=lambda act: (act.finished_position, act.fence)):
        json = msgspec.json.encode(convert_act(act))
        history.actions.recent.append(Row(act.fence, act.finished or 0, json))
    return gate, history


def main(release: str, data: str = "") -> None:
    gc.set_threshold(100_000, 20, 100)  # A full collection would walk the whole inventory.
    logging.basicConfig(level=logging.INFO, format="%(message)s", handlers=[pipe.LogHandler()])
    client = pipe.LogClient()
    try:
        folding = fold_0_5_0(client) if release == "0.5.0" else fold_0_4_0(client, Path(data))
        gate, history = asyncio.run(folding)
        snapshot.write(pipe.Files(), gate.clock.index, history, gate.capture())
    except Exception as error:
        pipe.ask(None, "failed", type(error).__name__, str(error))


if __name__ == "__main__":
    main(*sys.argv[1:])
