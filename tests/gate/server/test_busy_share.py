"""How busy a divided gate says that it is. No process is started."""

import asyncio
import contextlib
from pathlib import Path

import pytest

from galewatch.cluster.config import Cluster, LocalMachine
from galewatch.gate.pipeline.api import Epoch
from galewatch.gate.pipeline.processes import ProcessPipeline
from galewatch.gate.transport import Layout
from tests.gate.server.test_placement import NORTHGALE, zone_of


@contextlib.contextmanager
def unstarted_pipeline(layout):
    """It is for thirty times the benchmark's fleet, in a zone of five machines."""
    zone = zone_of(30 * NORTHGALE, *[8] * 5)
    member = LocalMachine(Path(), Cluster(1, "c", list(zone.cores), "t", "s", False), zone.member, Path())
    pipeline = ProcessPipeline(member, layout, zone, Epoch(0, 0, []), lambda *_: None)
    try:
        yield pipeline
    finally:
        asyncio.get_running_loop().remove_reader(pipeline._peers.fileno())
        pipeline._peers.close()


def report_busy(pipeline, share_of):
    for part in pipeline._parts.values():
        for seconds in 0, 20:
            part.idle.add((seconds, seconds * (1 - share_of(part))))


@pytest.mark.parametrize(("deciders", "expected"), [(1, 0.3), (3, 0.6)])
def test_separate_deciders_and_the_commons_count_as_one_stage(deciders, expected, monkeypatch):
    async def busy_share():
        with unstarted_pipeline(Layout(2, deciders)) as pipeline:
            monkeypatch.setattr(pipeline._idle, "busy_share", lambda _: 0)
            report_busy(pipeline, lambda _: 0.3)
            return pipeline.busy_share(1)

    assert asyncio.run(busy_share()) == pytest.approx(expected)
