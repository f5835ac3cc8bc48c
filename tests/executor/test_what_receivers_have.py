"""Each receiver ends up with exactly the pages that stand, about the targets that are still faulty."""

import json
import random

import pytest

from galewatch.gate.gate import Gate
from galewatch.trouble import Trouble
from tests.executor import paging_world
from tests.executor.receiver import page_key
from tests.gate.rig import refolded
from tests.gate.test_receivers import KEY, TEAMS

world = paging_world.world
INCIDENT = ("duty", "k1", KEY)


def set_duty(world, routing_key="k1", name="duty", **fields):
    world.set_receiver(name, "duty", type="pagerduty", routing_key=routing_key, **fields)


def events(world):
    return [one["event_action"] for one in world.arrived]


async def stay_faulty(world, hosts, seconds):
    for _ in range(seconds // 5):
        for host in TEAMS:
            (world.rig.fail if host in hosts else world.rig.heal)(host)
        await world.wait(5)


def test_a_message_that_went_out_of_date_during_a_pause_is_never_sent(world):
    async def story():
        set_duty(world)
        await stay_faulty(world, ["h0"], 5)
        world.fate = lambda executor, _: {"status": 429, "retry_after_s": 30} if executor.name == "n1" else {}
        world.rig.heal("h0")
        await world.wait(15)
        world.fate = lambda *_: {}
        await stay_faulty(world, ["h0"], 60)

    world.run(story())
    assert events(world)[:3] == ["trigger", "resolve", "trigger"] and events(world).count("trigger") == 2
    assert world.incidents == [INCIDENT]


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("delay_s", [12, 35])
def test_a_trigger_that_arrives_after_its_resolve_is_put_right(world, delay_s, restarts):
    async def story():
        set_duty(world)
        await world.wait(3)
        fates = [{"delay_s": delay_s}]
        world.fate = lambda *_: fates.pop() if fates else {}
        world.rig.fail("h0")
        await world.wait(2)
        world.turns.reverse()
        world.rig.heal("h0")
        if restarts:
            world.executors[0].restart()
        await stay_faulty(world, [], 90)

    world.run(story())
    assert events(world)[:2] == ["trigger", "resolve"] and events(world).count("trigger") == 2
    assert not world.open


@pytest.mark.parametrize("sort", ["alertmanager", "pagerduty"])
@pytest.mark.parametrize("edit", ["narrowed", "moved", "retyped", "unset"])
@pytest.mark.parametrize("is_trouble", [False, True])
def test_an_edited_receiver_gets_its_resolve_though_it_is_down_and_all_restart(world, sort, edit, is_trouble):
    fields = {"type": sort} | ({"routing_key": "k1"} if sort == "pagerduty" else {})

    async def story():
        world.set_receiver("r", "old", **fields)
        world.executors[0].troubles = [Trouble("disk_full", "It is full.")] * is_trouble
        await stay_faulty(world, ["h0"] * (not is_trouble), 15)
        assert len(world.open) == 1
        world.fate = lambda *_: {"status": 503}
        match edit:
            case "narrowed":
                world.set_receiver("r", "old", where=["team=web"], **fields)
            case "moved":
                world.set_receiver("r", "new", **fields)
            case "retyped":
                world.set_receiver("r", "old", type="slack")
            case "unset":
                world.set("receiver.r", None)
        await world.wait(5)
        world.rig.heal("h0")
        for executor in world.executors:
            executor.troubles = []
            executor.restart()
        await stay_faulty(world, [], 120)
        world.fate = lambda *_: {}
        await stay_faulty(world, [], 60)

    world.run(story())
    assert not world.open


def test_alerts_under_both_names_are_resolved_after_a_receiver_has_changed_over(world):
    def names():
        return sorted(json.loads(labels)["alertname"].partition(" (")[0] for _, labels in world.open)

    async def story():
        world.set_receiver("peer", "peer", type="alertmanager", alertname="shared")
        await stay_faulty(world, ["h0"], 10)
        assert names() == ["GalewatchPage"]
        world.set("receiver.peer", world.logged["receiver.peer"].replace("shared", "per_page"))
        await stay_faulty(world, ["h0"], 10)
        assert names() == ["GalewatchPage", f"GalewatchPage {KEY}"]
        world.rig.heal("h0")
        await world.wait(10)

    world.run(story())
    assert not world.open


def test_receivers_at_one_alertmanager_share_no_alert_if_they_name_it_differently(world):
    async def story():
        for name in "shared", "per_page":
            world.set_receiver(name, "peer", type="alertmanager", alertname=name)
        await stay_faulty(world, ["h0"], 10)
        narrowed = json.loads(world.logged["receiver.shared"]) | {"where": ["team=nobody"]}
        world.set("receiver.shared", json.dumps(narrowed))
        await stay_faulty(world, ["h0"], 10)

    world.run(story())
    ((_, labels),) = world.open
    assert json.loads(labels)["alertname"].startswith(f"GalewatchPage {KEY}")


def test_an_incident_that_two_receivers_share_stays_open_for_the_last(world):
    async def story():
        for name in "a", "b":
            set_duty(world, name=name, where=["team=db"])
        await stay_faulty(world, ["h0"], 10)
        set_duty(world, name="a", where=["team=web"])
        await stay_faulty(world, ["h0"], 90)
        assert world.incidents == [INCIDENT] and "resolve" not in events(world)
        world.rig.heal("h0")
        await world.wait(10)

    world.run(story())
    assert not world.open


@pytest.mark.parametrize("name", ["receiver.r", "pager"])
def test_a_receiver_that_takes_nothing_is_a_trouble(world, name):
    async def story():
        world.set(name, "http://r.invalid/a") if name == "pager" else world.set_receiver(
            "r", "r", type="webhook"
        )
        await stay_faulty(world, ["h0"], 110)
        assert [one.key for one in world.executors[0].paging.troubles] == [name]

    world.fate = lambda *_: {"status": 500}
    world.run(story())


def set_peers(world, *hosts):
    world.dead_hosts = {"dead.invalid"}
    world.set("pager", " ".join(f"http://{host}.invalid/api/v2/alerts" for host in hosts))


def test_a_dead_peer_that_is_no_longer_listed_is_no_trouble(world):
    async def story():
        for peers, troubles in (["live", "dead"], ["pager_peer"]), (["live"], []):
            set_peers(world, *peers)
            await stay_faulty(world, ["h0"], 50)
            assert [one.key for one in world.executors[0].paging.troubles] == troubles

    world.run(story())


def test_a_resolve_that_is_resent_to_peers_does_not_end_another_receivers_alert(world):
    async def story():
        peers = " ".join(f"http://{host}.invalid/api/v2/alerts" for host in "xy")
        world.set_receiver("a", "", type="alertmanager", url=peers)
        shown = json.loads(world.logged["receiver.a"])
        for name, team in ("a", "db"), ("a", "web"), ("b", "db"):
            world.set(f"receiver.{name}", json.dumps(shown | {"where": [f"team={team}"]}))
            await stay_faulty(world, ["h0"], 5)
        for _ in range(12):
            await stay_faulty(world, ["h0"], 5)
            assert len(world.open) == 2

    world.run(story())


FATES = [
    *[{}] * 6,
    *({"status": 429, "retry_after_s": 30}, {"status": 429}, {"status": 503}),
    *({"is_lost": True}, {"delay_s": 8}, {"delay_s": 25}),
]


class Story:
    """Random events, and beside them what should be open, worked out without the gate's routing."""

    def __init__(self, world, seed):
        self.world, self.draw = world, random.Random(seed)
        self.faulty, self.teams, self.receivers = set(), dict(TEAMS), {}

    def flip_host(self):
        self.faulty ^= {host := self.draw.choice(sorted(TEAMS))}
        (self.world.rig.fail if host in self.faulty else self.world.rig.heal)(host)

    def relabel(self):
        host, team = self.draw.choice(sorted(TEAMS)), self.draw.choice(["db", "web"])
        self.teams[host] = team
        self.world.rig.patch(hosts=[{"id": host, "rack": "r0", "protected": True, "labels": {"team": team}}])

    def edit(self):
        choose = self.draw.choice
        name, host, key = choose(["a", "b", "pager"]), choose(["x", "y"]), choose(["k1", "k2"])
        sort, team = choose(["alertmanager", "pagerduty"] * 3 + ["slack", None]), choose(["db", "web", None])
        if name == "pager":
            sort, team, host = sort and "alertmanager", None, f"pager-{host}"
            self.world.set(name, sort and f"http://{host}.invalid/api/v2/alerts")
        elif sort:
            secret = {"routing_key": key} if sort == "pagerduty" else {}
            self.world.set_receiver(name, host, type=sort, where=[f"team={team}"] * bool(team), **secret)
        else:
            self.world.set(f"receiver.{name}", None)
        self.receivers[name] = sort, host, key, team

    def edit_where(self):
        name, team = self.draw.choice("ab"), self.draw.choice(["db", "web", None])
        if logged := self.world.logged.get(f"receiver.{name}"):
            edited = json.loads(logged) | {"where": [f"team={team}"] * bool(team)}
            self.world.set(f"receiver.{name}", json.dumps(edited))
            self.receivers[name] = *self.receivers[name][:3], team

    def upset_machine(self):
        executor = self.draw.choice(self.world.executors)
        match self.draw.randrange(6):
            case 0:
                executor.restart()
            case 1:
                executor.is_cut_off = not executor.is_cut_off
            case 2:
                executor.holds_groups = executor.name == "n1" or not executor.holds_groups
            case 3:
                executor.troubles = [] if executor.troubles else [Trouble("disk_full", "It is full.")]
            case 4:
                self.draw.shuffle(self.world.turns)
            case 5:
                self.world.rig.gate = Gate(self.world.rig.gate.checkpoint())
                for one in self.world.executors:
                    one.restart()

    def check(self):
        page, wanted, allowed = self.world.rig.pages.get(KEY), set(), set()
        troubles = [f"trouble disk_full {one.name}" for one in self.world.executors if one.troubles]
        assert {host for host in TEAMS if page and host in f"{page.summary} {page.details}"} == self.faulty
        for sort, host, routing_key, team in self.receivers.values():
            keys = [KEY] * any(team in (None, self.teams[one]) for one in self.faulty)
            for key in keys + troubles * (team is None):
                if sort == "pagerduty":
                    wanted.add((host, routing_key, key))
                elif sort == "alertmanager":
                    wanted.add((host, str(page.number * (key == KEY)) if page else "0", key))
        found = []
        for host, *rest in self.world.open:
            labels = json.loads(rest[0]) if len(rest) == 1 else {}
            found.append(
                (host, labels["number"], labels["key"]) if labels else (host, rest[0], page_key(rest[1]))
            )
            if found[-1] in wanted and "target" in labels:
                assert labels["target"] in self.faulty
            if found[-1] in wanted and "team" in labels:
                assert labels["team"] in map(self.teams.get, self.faulty)
        # A former place keeps what it was sent until that no longer stands.
        state = self.world.rig.gate.memory.pages
        left_over = [left for left in state.leftovers.by_id.values() if left.first_resolved is None]
        for left in left_over:
            assert page and left.due is None
            assert left.opened.is_incident or left.opened.number == page.number
            allowed |= {one for one in found if f"//{one[0]}." in left.opened.place}
        # Receivers that share a routing key may have been told of the page at different times. So only an
        # incident may have a namesake, and each must be the very one that a receiver or former place holds.
        incidents = {name for name in self.world.open if len(name) == 3 and page_key(name[2]) == KEY}
        assert {one for one in found if found.count(one) > 1} <= {(*name[:2], KEY) for name in incidents}
        for host, routing_key, dedup_key in incidents:
            held = [left.opened for left in left_over if f"//{host}." in left.opened.place]
            numbers = {opened.number for opened in held if opened.is_incident}
            for name, receiver in self.receivers.items():
                if receiver[:3] == ("pagerduty", host, routing_key) and f"receiver.{name}" in page.incidents:
                    numbers.add(page.incidents[f"receiver.{name}"].number)
            assert dedup_key.endswith(tuple(f"/{number})" for number in numbers))
        assert wanted <= set(found)
        assert {one for one in found if one[2] not in troubles} <= wanted | allowed


@pytest.mark.parametrize("seed", range(20))
def test_receivers_end_up_with_what_stands_whatever_happens_on_the_way(world, seed):
    story = Story(world, seed)
    steps = [story.flip_host] * 4 + [story.upset_machine] * 3 + [story.relabel, story.edit, story.edit_where]

    async def settle():
        world.fate = lambda *_: {}
        for executor in world.executors:
            executor.is_cut_off = False
        await stay_faulty(world, story.faulty, 150)
        story.check()

    async def tell():
        for _ in range(4):
            story.edit()
        for _ in range(3):
            world.fate = lambda *_: story.draw.choice(FATES)
            for _ in range(25):
                story.draw.choice(steps)()
                await world.wait(story.draw.choice([0, 1, 2]))
                await stay_faulty(world, story.faulty, story.draw.choice([0, 0, 5, 15]))
            await settle()
        while story.faulty:
            world.rig.heal(story.faulty.pop())
        for executor in world.executors:
            executor.troubles = []
        await settle()

    world.run(tell())
    assert not world.open
    assert refolded(world.rig.entries, lambda: 50) == world.rig.gate.checkpoint()
