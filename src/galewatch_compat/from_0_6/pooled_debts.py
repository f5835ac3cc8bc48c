"""Reads from the log which labelled series owe a healthy run, where a release pooled plain events in one row.

Each gets a copy of the row, which only it can take. So a healthy disk cannot pay for a silent one. If the
log no longer tells, only samples with no labels can pay, and a person is paged once the row is silent.
"""

import numpy as np

from galewatch.evidence.frames.variants import PLAIN
from galewatch.evidence.observations import Observations
from galewatch.log.client import LogClient
from galewatch.native.layouts import OWES, Records
from galewatch.native.table import ConditionTable
from galewatch_compat.senders import UNKNOWN, senders_at


async def recall_debtors(log: LogClient, observations: Observations) -> None:
    tables = [table for _, _, table in observations.tables if table.owing.any()]
    copies = [table.copy_rows(np.flatnonzero(table.first)) for table in tables]
    cited = list(map(_bad_samples, tables, copies))
    found = await senders_at(log, {position for rows in cited for its in rows.values() for position in its})
    for table, rows, its in zip(tables, copies, cited, strict=True):
        debtors = {
            at: sorted({found[one] or UNKNOWN for one in positions if one in found}) or [UNKNOWN]
            for at, positions in its.items()
        }
        counts = np.ones(len(rows), np.int64)
        counts[list(debtors)] = list(map(len, debtors.values()))
        rows, starts = np.repeat(rows, counts), np.cumsum(counts) - counts
        for at, senders in debtors.items():
            rows["ended"][starts[at] : starts[at] + len(senders)] = senders
        table.reload(rows)


def _bad_samples(table: ConditionTable, rows: Records) -> dict[int, set[int]]:
    """For each pooled row that owes: the positions of the run that fired it, and of its last bad samples."""
    chosen = np.flatnonzero((rows["variant"] == PLAIN) & (rows["flags"] & OWES != 0))
    rule, owing = table.rule, rows[chosen]
    bad = np.where(owing["value"] * rule.fires_sign > rule.fires, owing["position"], 0)
    machines = table.machines(owing)
    positions = np.column_stack([bad, machines["proof_first"], machines["proof_last"]])
    return {at: set(its) - {0} for at, its in zip(chosen.tolist(), positions.tolist(), strict=True)}
