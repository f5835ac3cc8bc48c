"""Runs the audit's own clients beside a benchmark or a chaos run, and judges their record.

python experiments/audit/beside.py CLIENT_JSON THEIR_RECORD SECONDS OWN_RECORD
"""

import asyncio
import json
import sys
from pathlib import Path

from checker import report
from galewatch.lab.check.api import batch_digest
from galewatch.lab.check.record import Answer, Batch, write_seen
from recorder import Recorder


def declare(rows, theirs):
    """Tells the product's checker of our batches, which it would otherwise call extra."""
    batches = []
    for row in (row for row in rows if row["type"] == "batch"):
        *failed, last = row["tries"]
        answers = [*(Answer(*each) for each in failed), Answer(*last, row["first"], row["count"])]
        digest = batch_digest(row["body"].encode())
        batches.append(Batch(row["producer"], row["seq"], row["sent"], row["count"], digest, answers))
    write_seen(theirs, "audit", batches)


async def main(client, theirs, seconds, own):
    recorder = Recorder(client, own)
    recorder.start(incidents=False)
    await asyncio.sleep(seconds)
    await recorder.quiesce(0)
    declare(recorder.rows, theirs)
    await asyncio.sleep(40)
    calls = (theirs / "seen" / "target.jsonl").read_text().splitlines()
    await recorder.read_back()
    await recorder.close()
    for call in map(json.loads, calls):
        if call["type"] == "execute":  # What counts is the effect, whatever the mock answered.
            call["status"] = 202 if call["runs_until"] else 409
        recorder.note(call.pop("type"), at=call.pop("time"), actuator="a", **call)
    for fault in map(json.loads, (theirs / "seen" / "faults.jsonl").read_text().splitlines()):
        recorder.note(fault.pop("type"), **fault)
    return report(recorder.rows)


if __name__ == "__main__":
    sys.exit(not asyncio.run(main(sys.argv[1], Path(sys.argv[2]), float(sys.argv[3]), sys.argv[4])))
