"""A slow gate loses no work to the seals of a large fleet's first start, and its founder loses no turn."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from galewatch.errors import Unavailable
from galewatch.gate.gate import Gate
from galewatch.gate.history.cadence import NewPeriod
from galewatch.gate.history.files import Files
from galewatch.gate.history.rows import History
from galewatch.gate.pipeline.api import Epoch
from galewatch.gate.pipeline.local import LocalPipeline
from galewatch.gate.server import process
from galewatch.gate.server.confirmer import StartOver
from galewatch.gate.server.fold import ApplyProgress
from galewatch.gate.server.follower import GateFollower
from galewatch.gateway.backend import backend
from galewatch.log.ledger.attestations import Attested, Seal
from tests.cluster import small_inventory
from tests.gate.inventory.test_streamed_founding import fold, records_of


def test_3373_nothing_is_sealed_until_the_last_piece_of_the_first_inventory_is_in(tmp_path, monkeypatch):
    gate, files, founding = Gate(), Files(tmp_path), records_of(small_inventory(), monkeypatch)
    files.make_folder()

    async def are_sealed():
        pipeline, sealed = LocalPipeline(gate, Epoch(0, 0, ()), files), []
        progress = ApplyProgress("n1", Attested(), gate.view, History(), 0)
        follower = GateFollower(progress, pipeline, None, files, None, mock.Mock())
        answering = asyncio.ensure_future(anext(pipeline.progress(None)))
        for minute, record in enumerate(founding, 1):
            fold(gate, record)
            await follower._seal_if_due(NewPeriod(6 * minute, 0, 0), gate.clock.index)
            sealed.append(follower._sealer._candidate is not None)
        await follower._sealer._candidate.shares()
        answering.cancel()
        return sealed

    assert asyncio.run(are_sealed()) == [False] * (len(founding) - 1) + [True]


@pytest.mark.parametrize(("series", "starts_over"), [(400_000, True), (40_000_000, False)])
def test_3373_a_gate_that_has_loaded_no_seal_knows_that_a_large_one_takes_long(
    monkeypatch, series, starts_over
):
    """It is 30 s short of the seal."""
    clock, attested = SimpleNamespace(index=0), Attested(seals=[Seal(1, 3000, 3000, "", "snapshot", 10)])

    async def fold_for(seconds):
        if clock.index >= attested.sealed:
            raise EOFError
        clock.index += 100 * seconds

    monkeypatch.setattr(process.asyncio, "sleep", fold_for)
    gate = mock.Mock(_loading_s=0.0, _distrusted=set(), _attested=mock.AsyncMock(return_value=attested))
    follower = mock.Mock(parts=list)
    gate._layout.series, follower.pipeline.is_mending = series, False
    follower.fold.view.clock, follower.fold.confirmer.epoch = clock, attested.epoch
    with pytest.raises(StartOver if starts_over else EOFError):
        asyncio.run(process.GateProcess._watch(gate, follower))


def test_3373_a_founder_whose_log_falters_does_not_wait_for_all_others_to_have_had_their_turns(
    tmp_path, monkeypatch
):
    (tmp_path / "inventory.json").write_bytes(bytes(100))
    monkeypatch.setattr(backend, "FOUNDING_BYTES_PER_S", 1)
    founder, waits_s = mock.AsyncMock(configured=False), []

    async def wait(condition, timeout_s):
        waits_s.append(0 if condition() else timeout_s)
        return condition()

    machine, cluster = SimpleNamespace(zone=0, holds_log=True), SimpleNamespace(generation=0)
    founder.local_machine = SimpleNamespace(machine=machine, cluster=cluster, folder=tmp_path)
    founder._notifier.wait, founder._founding_records.side_effect = wait, EOFError
    head = SimpleNamespace(index=1, latest=SimpleNamespace(edit=0))
    founder.log.barrier.side_effect = Unavailable("there is no leader"), head
    founder.gates.ask.return_value = SimpleNamespace(version=0)
    with pytest.raises(EOFError):
        asyncio.run(backend.Backend.found(founder))
    assert sum(waits_s) == backend.FOUNDING_TURN_S
