"""The members that are left page for one that has died."""

import asyncio
from types import SimpleNamespace

from galewatch.cluster.config import Machine
from galewatch.executor import absent_members
from tests.cluster import running_cluster
from tests.executor.receiver import running_receiver
from tests.programs import eventually

MEMBERS = [Machine(f"n{zone + 1}", "a", 20 * zone + 20, zone, True) for zone in range(5)]


def test_only_a_lasting_absence_that_a_majority_saw_is_a_trouble(monkeypatch):
    clock, members, down, waits = SimpleNamespace(now=0.0), list(MEMBERS), set(), {}

    async def ask(machines, *_):
        statuses = {m.name: SimpleNamespace(waiting_for=waits.get(m.name)) for m in machines}
        return {name: status for name, status in statuses.items() if name not in down}

    monkeypatch.setattr(absent_members, "Fanout", lambda *_: SimpleNamespace(ask=ask))
    monkeypatch.setattr(absent_members, "time", SimpleNamespace(monotonic=lambda: clock.now))
    log = SimpleNamespace(members=lambda: asyncio.sleep(0, members))
    watch = absent_members.AbsentMembers(SimpleNamespace(machine=MEMBERS[0]), log)

    def after(seconds, *names, has_quorum=True):
        down.clear()
        down.update(names)
        for _ in range(seconds):
            clock.now += 1
            found = asyncio.run(watch.troubles(has_quorum))
        return [trouble.key.removeprefix("member_down.") for trouble in found]

    assert after(25, "n4") == after(5) == after(25, "n4") == []
    assert after(10, "n4") == ["n4"]
    assert after(60, "n2", "n3", "n4", "n5", has_quorum=False) == ["n4"]
    assert after(35, "n4", "n5") == ["n4", "n5"]
    members[4], waits["n6"] = Machine("n6", "b", 20, 4, True), "its peers' copies"
    assert after(5, "n5") == ["n5"]
    waits.clear()
    assert after(5, "n5") == []


def test_each_dead_member_pages(tmp_path):
    with running_receiver() as pager, running_cluster(tmp_path, extra=["--pager", pager.url]) as cluster:

        def paged():
            return {page["key"].split()[1] for page in pager.taken if "member_down" in page["key"]}

        for name in "n4", "n5":
            cluster.kill(name)
        eventually(lambda: len(paged()) > 1, "a page for each", 120)
        assert paged() == {"member_down.n4", "member_down.n5"}
