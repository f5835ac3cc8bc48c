"""The look for stranded pods waits for API servers, which may be slow."""

import asyncio
from types import SimpleNamespace

from galewatch.executor import stranded
from galewatch.watchdog import pulse

ACTUATORS = {"kubernetes:///slow": "west", "kubernetes:///quick": "east"}


def watched(monkeypatch, scene):
    """The server `slow` answers only once the scene sets `answers`."""
    asked, answers = [], asyncio.Event()

    def open_kubernetes(path):
        async def stranded_pods():
            asked.append(path.name)
            if path.name == "slow":
                await answers.wait()
            return [f"shop/db-0 on {path.name}"]

        return SimpleNamespace(stranded_pods=stranded_pods, close=lambda: asyncio.sleep(0))

    async def after_looks(count):
        """Returns early if no more come."""
        wanted = asked.count("quick") + count
        for _ in range(2000):
            if asked.count("quick") < wanted:
                await asyncio.sleep(0.001)

    async def run():
        watcher, actuators = stranded.Stranded(), dict(ACTUATORS)
        task = asyncio.create_task(watcher.watch(lambda: actuators))
        await scene(
            SimpleNamespace(
                watcher=watcher,
                actuators=actuators,
                task=task,
                asked_of=asked.count,
                answer=answers.set,
                looks=after_looks,
            )
        )
        task.cancel()

    monkeypatch.setattr(stranded, "open_kubernetes", open_kubernetes)
    monkeypatch.setattr(stranded, "LOOK_EVERY_S", 0)
    asyncio.run(run())


def test_a_slow_server_does_not_make_the_executor_look_hung(monkeypatch):
    async def scene(it):
        (vital := pulse.VitalTasks()).add(it.task)
        for _ in range(2 * int(pulse.ASLEEP_S_MAX / pulse.BEAT_EVERY_S)):
            await asyncio.sleep(0.001)
            assert vital.find_dead() is None
        assert it.asked_of("slow") <= 1

    watched(monkeypatch, scene)


def test_a_slow_server_holds_up_only_its_own_trouble(monkeypatch):
    async def scene(it):
        await it.looks(2)
        assert [trouble.key for trouble in it.watcher.troubles] == ["stranded_pods east"]
        del it.actuators["kubernetes:///slow"]
        await it.looks(2)
        it.answer()
        await it.looks(3)
        assert [trouble.key for trouble in it.watcher.troubles] == ["stranded_pods east"]

    watched(monkeypatch, scene)
