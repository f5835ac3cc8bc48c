"""What the rows in marks cost on a run's log, beside a snapshot of the lasting state before each output.

galewatch bench storm --scale 0.5 --duration 60 --keep FOLDER
python -m experiments.marked_rows.measure FOLDER/cluster/data/n1
"""

import sys
import time
from collections import Counter
from pathlib import Path

import msgspec
import zstandard
from galewatch.gate.lasting import Rows

from galewatch.gate.gate import Gate
from galewatch.log.entries import Kind
from galewatch.log.ledger.attestations import Mark
from galewatch.recovery.remains import Remains
from galewatch.recovery.salvage import entries_in, salvage


def main(data):
    found = salvage([Remains.read(data)])
    entries = [
        entry for path in found.sealed.values() for entry in entries_in(path.read_bytes())
    ] + found.tail
    gate, by_table, spent, extend = Gate(), Counter(), Counter(), Gate._extend_digest

    def timed(*arguments):
        began = time.thread_time()
        extend(*arguments)
        spent["rows"] += time.thread_time() - began

    Gate._extend_digest, snapshots, founded = timed, [], 0
    for entry in entries:
        began = time.thread_time()
        output = gate.apply([entry])
        spent["all"] += (time.thread_time() - began) * bool(gate.memory.totals.decisions)
        spent["rows"] *= bool(gate.memory.totals.decisions)  # Founding the cluster is left out.
        founded = founded if gate.memory.totals.decisions else entry.index
        for step in output.steps if gate.memory.totals.decisions else ():
            rows = msgspec.msgpack.decode(step.rows, type=Rows)
            for name, part in [*rows.put.items(), ("decisions", rows.decisions), ("ended", rows.ended)]:
                by_table[name] += len(msgspec.msgpack.encode(part))
        if output.decisions and len(snapshots) < gate.memory.totals.decisions // 100:
            lasting = msgspec.msgpack.encode((gate.memory, gate.arbiter.state.targets))
            snapshots.append(len(zstandard.compress(lasting, 1)))
    decisions, total = gate.memory.totals.decisions, sum(len(entry.payload) for entry in entries)
    marks = [entry.payload for entry in entries if entry.kind is Kind.MARK and entry.index > founded]
    carried = sum(len(one) - len(bare(one)) for one in marks)
    print(f"{decisions} decisions, {len(marks)} marks, {total / 1e6:.1f} MB of payloads")
    print(
        f"rows in the log: {carried / decisions:.0f} bytes a decision, {carried / (total - carried):.1%} more"
    )
    print("one copy, uncompressed:", {name: size // decisions for name, size in by_table.most_common(8)})
    print(f"finding, encoding and hashing them: {spent['rows'] / spent['all']:.1%} of the fold's CPU")
    print(f"a snapshot of the lasting state instead: {sum(snapshots) // len(snapshots)} bytes each")


def bare(payload):
    is_mark = msgspec.msgpack.decode(payload)[0] == "mark"
    return msgspec.msgpack.encode(msgspec.msgpack.decode(payload, type=Mark)) if is_mark else payload


if __name__ == "__main__":
    main(Path(sys.argv[1]))
