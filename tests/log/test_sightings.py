"""What a lookout concludes from the sighting that it kept."""

import asyncio
from types import SimpleNamespace

import pytest

from galewatch.log.entries import Head
from galewatch.node import lookout


class Log:
    """Of one entry, with that time. It cancels whoever looks a second time."""

    def __init__(self, time):
        self._time, self._was_asked, self.causes = time, False, []

    async def barrier(self):
        if self._was_asked:
            raise asyncio.CancelledError
        self._was_asked = True
        return Head(1, 1)

    async def entries(self, start, wait_s, max_bytes):
        return [SimpleNamespace(time=self._time)]

    async def begin_generation(self, generation, cause, above):
        self.causes.append(cause)

    def close(self):
        pass


@pytest.mark.parametrize(("cluster", "time", "losses"), [("a", 1.0, 0), ("a", 2.0, 1), ("b", 2.0, 0)])
def test_a_worker_judges_only_the_cluster_that_it_saw(tmp_path, monkeypatch, cluster, time, losses):
    monkeypatch.setattr("galewatch.log.sightings.LOOK_EVERY_S", 0)

    def generations_begun(cluster, time):
        log, machine = Log(time), SimpleNamespace(name="n6")
        monkeypatch.setattr(lookout, "LogClient", lambda _: log)
        site = SimpleNamespace(data=tmp_path, machine=machine, cluster=SimpleNamespace(id=cluster))
        with pytest.raises(asyncio.CancelledError):
            asyncio.run(lookout.WorkersLookout(site).until_new_generation())
        return len(log.causes)

    assert generations_begun("a", 1.0) == 0
    assert generations_begun(cluster, time) == losses
    assert generations_begun(cluster, 3.0) == 1
