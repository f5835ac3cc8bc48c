"""Input that the checker cannot judge."""

from random import Random

import pytest

from galewatch.errors import InvalidInput
from galewatch.lab.check.api import Event
from galewatch.lab.check.judge import judge
from galewatch.lab.check.policy import REFERENCE
from tests.check.rehearsed import Recorded
from tests.check.scene import INVENTORY


@pytest.mark.xfail(strict=True, raises=InvalidInput, reason="bug 237: the checker refuses the record")
def test_237_pods_that_only_telemetry_names_are_judged():
    cluster, service = Recorded(REFERENCE, INVENTORY, Random(1)), INVENTORY.services[0]
    cluster.send([Event(cluster.time, "error_rate", service.id, service.hosts[0], value=0, instance="pod")])
    cluster.run_until(cluster.time + 1)
    assert judge(cluster.record()).violations == []
