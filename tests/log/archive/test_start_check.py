"""A leader that has just started takes no claim until it has compared the log with the sightings."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from galewatch.errors import Unavailable
from galewatch.gate.records import Claim, Steps, Stop
from galewatch.log import api
from galewatch.log.archive.sightings import Sighting
from galewatch.log.entries import Head, Kind, Latest
from galewatch.log.ledger.orders import pack_record
from galewatch.log.server import start_check
from galewatch.log.server.process import _Process
from tests.known_bugs.staging import run_in_virtual_time

CLAIM = Claim("a", 1, "n1/x/1", 0)


class Scene:
    """It is the log, of one entry at time 1, and its archive. It notes whether claims were held."""

    def __init__(self, tmp_path, monkeypatch, seen, is_readable=True):
        self._seen, self._is_readable, self.generation, self.held = seen, is_readable, 0, []
        monkeypatch.setattr(start_check, "LogClient", lambda _: self)
        monkeypatch.setattr(start_check, "RETRY_S", 0.001)
        local_machine = SimpleNamespace(
            roster=tmp_path / "roster", cluster=SimpleNamespace(id="c", machines=[])
        )
        self.check = start_check.StartCheck(
            local_machine, SimpleNamespace(store=SimpleNamespace(commit_index=1)), self
        )

    def holds(self, record):
        server = mock.Mock(_start_check=self.check)
        _Process._write(server, 1, api.Write(Kind.RECORD, pack_record(record), []))
        return not server._member.append.called

    async def sighting(self, is_first=False):
        self.held.append(self.holds(CLAIM) and self.holds(Steps([CLAIM])) and not self.holds(Stop(True)))
        return self._seen

    async def barrier(self):
        return Head(1, 1, 0, Latest(generation=self.generation))

    async def entries(self, start, wait_s, max_bytes):
        if not self._is_readable:
            raise Unavailable("it is in the archive")
        return [SimpleNamespace(time=1.0)]

    async def begin_generation(self, ended, cause, above):
        self.held.append(self.holds(CLAIM))
        if len(self.held) > 4:  # A leader may ignore the request.
            self.generation = above + 1

    def close(self):
        pass


@pytest.mark.parametrize(
    ("seen", "generation"),
    [(None, 0), (Sighting("c", 0, 1, 1.0), 0), (Sighting("c", 0, 1, 2.0), 1), (Sighting("c", 7, 1, 1.0), 8)],
)
def test_claims_wait_for_the_comparison_and_for_any_generation_that_it_calls_for(
    tmp_path, monkeypatch, seen, generation
):
    scene = Scene(tmp_path, monkeypatch, seen)
    asyncio.run(scene.check.run())
    assert (all(scene.held), scene.generation, scene.holds(CLAIM)) == (True, generation, False)


def test_a_sighted_entry_that_cannot_be_read_does_not_hold_them_for_ever(tmp_path, monkeypatch):
    monkeypatch.setattr(start_check, "PATIENCE_S", 0.01)
    scene = Scene(tmp_path, monkeypatch, Sighting("c", 0, 1, 2.0), is_readable=False)
    asyncio.run(scene.check.run())
    assert not scene.holds(CLAIM)


@pytest.mark.parametrize("call_s", [0.1, 1, 2, 4, 4.9])
@pytest.mark.parametrize(("time", "generation"), [(1.0, 0), (2.0, 1)])
def test_a_slow_archive_holds_them_only_briefly_and_still_shows_a_loss_first(
    tmp_path, monkeypatch, call_s, time, generation
):
    scene, seen = Scene(tmp_path, monkeypatch, None), Sighting("c", 0, 1, time)
    scene.sighting = lambda is_first=False: asyncio.sleep((1 if is_first else 7) * call_s, seen)
    run_in_virtual_time(asyncio.wait_for(scene.check.run(), 10))
    assert (all(scene.held), scene.generation, scene.holds(CLAIM)) == (True, generation, False)
