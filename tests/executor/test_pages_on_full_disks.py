"""Paging goes on while the log takes no record."""

import asyncio
from types import SimpleNamespace

from galewatch.cluster.config import Machine
from galewatch.errors import Unavailable
from galewatch.executor import deliveries, paging
from galewatch.gate import work
from galewatch.gate.state.page import Page
from tests.executor.receiver import running_receiver


def test_a_page_is_repeated_though_the_log_has_no_room_to_say_that_it_was_delivered(tmp_path, monkeypatch):
    async def append(_):
        raise Unavailable("the disks are full")

    async def barrier():
        return SimpleNamespace(index=1)

    async def ask(*_):
        return work.ExecutorPages(1, [Page("failed h0", "It failed.", {}, 0, number=1)], [], has_pager=True)

    async def scenario():
        machine, cluster = (
            Machine("n1", "localhost", 1, 0, True),
            SimpleNamespace(id="c", name="", alertname=None, generation=0),
        )
        local_machine = SimpleNamespace(machine=machine, folder=tmp_path, data=tmp_path, cluster=cluster)
        pages = paging.Paging(
            local_machine,
            SimpleNamespace(barrier=barrier),
            SimpleNamespace(append=append, ask=ask),
            SimpleNamespace(receivers={}, console="", pager=f"{pager.url}/api/v2/alerts"),
        )
        async with asyncio.timeout(60), asyncio.TaskGroup() as tasks:
            running = list(
                map(tasks.create_task, (pages.follow_gate(lambda _: 0), pages.keep_sending(tasks)))
            )
            while len(pager.taken) < 4:
                await asyncio.sleep(0.01)
            for task in running:
                task.cancel()
        await pages.senders()[0].close()

    monkeypatch.setattr(deliveries, "REPEAT_EVERY_S", 0.05)
    with running_receiver() as pager:
        asyncio.run(scenario())
    assert {one["labels"]["key"] for (one,) in pager.taken} == {"failed h0"}
