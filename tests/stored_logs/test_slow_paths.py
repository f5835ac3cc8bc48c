"""A fast path decides nothing: without it, a stored log leads to the same transcript."""

import pytest

from galewatch.evidence.deploys.storage import ledgers
from galewatch.gate.dealer import patches
from galewatch.native import table_memory
from tests.stored_logs import storage
from tests.stored_logs.driver import limits_of, round_ends
from tests.stored_logs.test_stored_logs import LONG_ENTRIES
from tests.stored_logs.transcript import Transcriber, difference


@pytest.mark.parametrize("bundle", storage.bundles()[::3])
def test_with_no_calm_rows_no_mover_and_no_open_ledgers(monkeypatch, bundle):
    monkeypatch.setattr(table_memory, "_may_be_calm", lambda *_: False)
    monkeypatch.setattr(patches, "Mover", lambda _: None)
    monkeypatch.setattr(ledgers, "DEPARTED_MIN", 1 << 60)
    transcripts = storage.read_transcripts(bundle)
    if not (logs := [log for log in storage.read_logs(bundle) if len(log.entries) <= LONG_ENTRIES]):
        pytest.skip("its logs are all long")
    for log in logs:
        with limits_of(log):
            transcriber = Transcriber(log)
            for index in round_ends(log):
                transcriber.follow(index)
        assert not difference(transcripts[log.name], transcriber.lines), log.name
