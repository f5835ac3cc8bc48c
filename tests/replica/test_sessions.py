"""A worker goes on joining, whatever ended its last session, and paces its reports."""

import asyncio
import itertools
from types import SimpleNamespace

import pytest

from galewatch.errors import Unavailable
from galewatch.gate.api import BEHIND, Session
from galewatch.notifier import Notifier
from galewatch.replica.server import worker as serving
from galewatch.replica.server.pacing import Pacing
from galewatch.replica.server.progress import Progress
from galewatch.replica.server.worker import Worker


class Rebuffed(Worker):
    """Two sessions end at once, and the third join stops the test."""

    def __init__(self):
        self._name, self._waiting_for, self._feeder, self._joined = "n6", None, None, ""
        self._has_gate, self.cancellations_at_join = True, []

    async def _join(self):
        self.cancellations_at_join.append(asyncio.current_task().cancelling())
        if len(self.cancellations_at_join) == 3:
            raise EOFError
        return SimpleNamespace(groups=1)

    async def _follow(self, *_):
        raise Unavailable("n6's session has ended")

    async def _keep_reporting(self):
        pass

    async def _keep_asking(self, _):
        pass


def test_a_failed_session_leaves_no_cancellation_for_the_next_timeout_to_take_as_its_own():
    worker = Rebuffed()
    with pytest.raises(EOFError):
        asyncio.run(worker._keep_in_session())
    assert worker.cancellations_at_join == [0, 0, 0]


class Eager(Worker):
    """It always has something urgent to say, and the log takes each report at once."""

    def __init__(self):
        self._waiting_for, self._notifier, self._pacing, self.reported = None, Notifier(), Pacing(), []
        self._stances = SimpleNamespace(
            urgent=True,
            has_votes_to_tell=True,
            groups={"g"},
            index=0,
            report_every_s=3600,
            report=lambda *_: None,
        )
        self._gates = SimpleNamespace(append=self._append)
        self._name, self._session = "n1", Session("n1", "s")
        self._seqs, self._progress, self._has_gate = itertools.count(1), Progress(), True

    async def _append(self, _):
        self.reported.append(self.rested_s)
        if len(self.reported) == 3:
            raise EOFError
        return SimpleNamespace(index=self._stances.index + 1)

    async def rest(self, seconds):
        self.rested_s += seconds


@pytest.mark.parametrize(("round_trip_s", "gap_s"), [(0.03, 0.025), (0.4, 0.1), (2, 0.15)])
def test_it_rests_between_reports_however_much_is_urgent_and_longer_behind_a_slow_gate(
    round_trip_s, gap_s, monkeypatch
):
    worker = Eager()
    worker._pacing._round_trip_s, worker.rested_s = round_trip_s, 0
    monkeypatch.setattr(serving, "time", SimpleNamespace(monotonic=lambda: worker.rested_s, time=float))
    monkeypatch.setattr(serving, "asyncio", SimpleNamespace(sleep=worker.rest))
    with pytest.raises(EOFError):
        asyncio.run(worker._keep_reporting())
    assert worker.reported == pytest.approx([0, gap_s, 2 * gap_s])


def test_it_keeps_its_new_session_while_its_gate_is_behind_and_says_that_it_is_alive():
    worker, reports = Eager(), []
    worker._joined = "new"

    async def ask(*_):
        if len(reports) < 3:
            raise Unavailable(f"n1's {BEHIND}")
        return "its assignment"

    async def append(report):
        reports.append((report.session, report.seq, report.prefix))

    worker._gates = SimpleNamespace(ask=ask, append=append)
    assert asyncio.run(worker._first_assignment(Session("n1", "new"))) == "its assignment"
    assert reports == [("new", seq, 0) for seq in (1, 2, 3)]


@pytest.mark.parametrize(("gate_is_ahead", "another_is_ahead"), [(True, True), (True, False), (False, True)])
def test_it_leaves_a_feeder_that_stands_still_only_for_a_gate_and_a_feeder_that_do_not(
    gate_is_ahead, another_is_ahead, monkeypatch
):
    looks = iter(range(5))

    async def reach(*_):
        if next(looks, None) is None:
            raise EOFError
        if not gate_is_ahead:
            raise Unavailable("behind")

    async def has_another_reached(_):
        return another_is_ahead

    monkeypatch.setattr(serving, "ASK_EVERY_S", 0)
    worker = Worker.__new__(Worker)
    worker._stances, worker._gates = SimpleNamespace(index=1), SimpleNamespace(ask=reach)
    worker._pacing = Pacing()
    worker._pacing.appended(2, float("-inf"))
    stream = SimpleNamespace(is_drained=True, has_another_reached=has_another_reached, feeder=None)
    with pytest.raises(serving.Starved if gate_is_ahead and another_is_ahead else EOFError):
        asyncio.run(worker._watch_feeder(stream))


def test_a_worker_that_has_had_groups_for_a_minute_without_voting_is_a_trouble():
    worker = Worker.__new__(Worker)
    worker._name, worker._waiting_for, worker._reasoner_failure = "n6#1", None, None
    worker._reasoners, worker._mute_since, worker._assigned_at = SimpleNamespace(troubles=[]), 0, 59
    assert not worker._troubles()
    worker._assigned_at = 60
    assert [one.summary for one in worker._troubles()] == [
        "Its worker n6#1 casts no votes: it is behind the log."
    ]
