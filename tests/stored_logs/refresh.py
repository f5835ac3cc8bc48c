"""Rewrites the transcripts from the stored logs: `python -m tests.stored_logs.refresh [BUNDLE...]`.

It prints each difference. Run it after a deliberate change of rule, and explain those in the journal.
"""

import sys
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor

from tests.stored_logs import storage
from tests.stored_logs.driver import limits_of, round_ends
from tests.stored_logs.renumber import Renumbering
from tests.stored_logs.transcript import Transcriber, difference


def transcribe(log: storage.StoredLog, stored: Sequence[str] = ()) -> list[str]:
    """Where the `stored` transcript has other ids for the same actions, this rewrites the log's entries."""
    renumbering, done = Renumbering(stored), 0
    with limits_of(log):
        transcriber = Transcriber(log)
        for index in round_ends(log):
            log.entries[done:index] = map(renumbering.rewrite, log.entries[done:index])
            done, written = index, len(transcriber.lines)
            transcriber.follow(index)
            renumbering.follow(transcriber.lines[written:])
    return transcriber.lines


def refresh(bundle: str) -> list[str]:
    """Returns a report on each log whose transcript has changed."""
    stored = storage.read_transcripts(bundle) if storage.transcripts_path(bundle).exists() else {}
    logs = storage.read_logs(bundle)
    replayed = {log.name: transcribe(log, stored.get(log.name, ())) for log in logs}
    if replayed != stored:
        storage.write_transcripts(bundle, replayed)
        if logs != storage.read_logs(bundle):
            storage.write_logs(bundle, logs)
    return [
        f"{bundle}: {name}: {difference(stored[name], lines) if name in stored else 'new'}"
        for name, lines in replayed.items()
        if lines != stored.get(name)
    ]


if __name__ == "__main__":
    with ProcessPoolExecutor(4) as pool:
        reports = [
            report for found in pool.map(refresh, sys.argv[1:] or storage.bundles()) for report in found
        ]
    print(*reports, f"{len(reports)} transcripts changed.", sep="\n")
