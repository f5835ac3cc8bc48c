"""What a lookout concludes from the sighting that it kept."""

import asyncio
from types import SimpleNamespace

import pytest

from galewatch.log.entries import Head, Latest
from galewatch.node import lookout


class Log:
    """Of one entry, with that time. It cancels whoever looks a second time."""

    def __init__(self, time, generation):
        self._time, self._generation, self._was_asked, self.causes = time, generation, False, []

    async def barrier(self):
        if self._was_asked:
            raise asyncio.CancelledError
        self._was_asked = True
        return Head(1, 1, 0, Latest(generation=self._generation))

    async def entries(self, start, wait_s, max_bytes):
        return [SimpleNamespace(time=self._time)]

    async def begin_generation(self, generation, cause, above):
        self.causes.append(cause)

    def close(self):
        pass


@pytest.fixture
def generations_begun(tmp_path, monkeypatch):
    monkeypatch.setattr("galewatch.log.archive.sightings.LOOK_EVERY_S", 0)

    def look(cluster, time, recovery=0):
        log, machine = Log(time, recovery), SimpleNamespace(name="n6")
        monkeypatch.setattr(lookout, "LogClient", lambda _: log)
        bundle = SimpleNamespace(id=cluster, generation=recovery)
        local_machine = SimpleNamespace(data=tmp_path, machine=machine, cluster=bundle)
        with pytest.raises(asyncio.CancelledError):
            asyncio.run(lookout.WorkerRewindDetector(local_machine).until_new_generation())
        return len(log.causes)

    return look


def test_a_worker_that_was_lent_to_a_drill_holds_the_original_only_to_what_it_saw_there(generations_begun):
    assert generations_begun("a", 1.0) == 0
    assert generations_begun("a", 5.0, recovery=1_800_000_000) == 0
    assert generations_begun("a", 1.0) == 0
    assert generations_begun("a", 2.0) == 1


@pytest.mark.parametrize(("cluster", "time", "losses"), [("a", 1.0, 0), ("a", 2.0, 1), ("b", 2.0, 0)])
def test_a_worker_judges_only_the_cluster_that_it_saw(generations_begun, cluster, time, losses):
    assert generations_begun("a", 1.0) == 0
    assert generations_begun(cluster, time) == losses
    assert generations_begun(cluster, 3.0) == 1
