"""The dealer of a large fleet does not wait for surveys, and every layout still agrees."""

import random

import pytest

from galewatch.gate.dealer import surveys
from galewatch.gate.dealer.transport import ShardTransport
from galewatch.gate.gate import Gate
from galewatch.gate.shard.shard import Shard
from tests.gate.layouts.test_layouts import check_layouts, recorded
from tests.gate.layouts.walk import shrink_limits
from tests.gate.rig import Rig


@pytest.fixture(autouse=True)
def every_fleet_is_large(monkeypatch):
    monkeypatch.setattr(surveys, "AWAITED_SERVICES_MAX", 0)


def test_every_layout_gives_the_same_seals_also_while_a_survey_is_pending(monkeypatch):
    shrink_limits(monkeypatch)
    sealed, shared, settle, share = [], [], surveys.Surveys.settle, Shard.share
    monkeypatch.setattr(
        surveys.Surveys, "settle", lambda self: (settle(self), sealed.append(self._state.survey))
    )
    monkeypatch.setattr(Shard, "share", lambda shard, view: (share(shard, view), shared.append(view)))
    for seed in range(3):
        check_layouts(*recorded(seed), random.Random(seed), restores=0.4)
    assert {pending.has_signs for pending in sealed if pending} == {False, True}
    assert any(view.is_late and view.signs for view in shared)


def test_the_answers_are_read_a_second_after_the_question(monkeypatch):
    rig = Rig()
    founded = len(rig.entries)
    for _ in range(50):
        rig.wait(0.25)
    (gate := Gate(shards=3)).apply(rig.entries[:founded])
    asked, read, ask, replies_of = [], [], ShardTransport.ask_for_later, ShardTransport._replies_of
    monkeypatch.setattr(
        ShardTransport, "ask_for_later", lambda *given: (asked.append(gate.clock.time), ask(*given))
    )
    monkeypatch.setattr(
        ShardTransport, "_replies_of", lambda *given: read.append(gate.clock.time) or replies_of(*given)
    )
    gate.apply(rig.entries[founded:])
    assert len(read) >= 2
    assert all(1.0 <= later - sooner < 1.3 for sooner, later in zip(asked, read, strict=False))
