"""A verdict that waits for its turn is taken at once if the deploy fails, in a reopening too."""

import pytest

from tests.evidence.rationing import limit
from tests.gate.rig import Rig
from tests.gate.upgrade.test_reopening import reopened


def test_a_reopening_dates_a_hurried_verdict_as_the_running_gate_did(monkeypatch):
    def dated(gate):
        if gate.shard.observations.notices(service)[-1].before is None:
            pytest.fail("the deploy has no verdict")
        return gate.shard.observations.changed_at(gate.shard.observations.histories.series_of(service))

    limit(monkeypatch, "verdicts", 1, per_s=1 / 7)
    rig = Rig()
    service = min(rig.gate.world.topology)
    rig.send("deploy", None, service=service, text="v2")
    rig.wait(1)
    rig.bad_deploy(service, "v3")
    for _ in range(10):
        rig.wait(30)
    assert dated(reopened(rig.entries)[0]) == dated(rig.gate)
