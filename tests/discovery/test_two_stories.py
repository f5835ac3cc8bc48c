"""A missing target is late or gone. The agent takes no action that either story forbids, and pages."""

import random

import msgspec
import pytest
import yaml
from yarl import URL

from galewatch.discovery.guard import LossGuard
from galewatch.discovery.polled import UrlSource
from galewatch.discovery.source import UNLISTED_S
from galewatch.gate import records
from galewatch.gate.view.overview import overview
from galewatch.policy.parse import default_policy_text
from galewatch.policy.schema import Condition, Override, Threshold
from galewatch.policy.source_labels import OTHER_VALUE_PREFIX, is_unsure, other_values
from tests.discovery.test_partial_targets import Following, target
from tests.discovery.test_unheard_services import MACHINES, Followed

NEVER_SCRAPED = {
    "prometheus": {"health": "unknown", "lastScrape": "0001-01-01T00:00:00Z"},
    "victoria": {"health": "down", "lastScrape": "1970-01-01T00:00:00Z"},
}
SELECTORS = "role=db", "role!=web", "role=~db|cache", "maintenance=true"


def hold(rig, selector):
    order = records.Hold("host", "", True, select=(selector,))
    assert rig.record(order).error is None


def block(rig, host):
    return rig.block_on("drain_host", host)


def drain(rig, host):
    rig.fail(host)
    assert rig.vote("drain_host", host) == ["act"]


def spare(job, health="up", **labels):
    """A target of `spare`, a host that runs no service."""
    return target(job, "spare:9100", health, **labels)


def shop(number, health="up"):
    return target(f"shop{number}", f"box{number}:81", health, host=f"box{number}", service="shop")


@pytest.mark.parametrize("server", NEVER_SCRAPED)
@pytest.mark.parametrize("is_listed", [True, False])
def test_3026_a_restart_of_prometheus_costs_no_service_its_last_host(monkeypatch, server, is_listed):
    rig = Followed(monkeypatch, [*MACHINES, shop(1), shop(2)])
    drain(rig, "box2")
    unscraped = [shop(1) | NEVER_SCRAPED[server]] * is_listed
    for listed in [], [one | NEVER_SCRAPED[server] for one in (*MACHINES, shop(2))] + unscraped:
        rig.read(listed)
        assert not rig.may_drain("box1")
    for _ in range(3):
        rig.read([*MACHINES, shop(2), *unscraped])
        assert block(rig, "box1").page_key.text == "last_host drain_host"
        assert rig.following.logged.hosts["box1"].ready
    rig.read([*MACHINES, shop(2), shop(1, "down")])
    assert rig.may_drain("box1")


@pytest.mark.parametrize("seed", range(40))
def test_no_action_is_taken_that_either_story_forbids(monkeypatch, seed):
    """Each story has a gate of its own: one misses no target, and one has waited until they are gone."""
    draw = random.Random(seed)
    choices = {"role": ["web", "web", "db"], "maintenance": [None, "true", "true"]}
    hosts, selector = [f"extra{number}" for number in range(4)], draw.choice(SELECTORS)
    anchors = [target("node", f"{host}:9100", role="web", maintenance="true") for host in hosts]
    others = [
        target(
            job,
            f"{host}:{port}",
            draw.choice(["up", "up", "down"]) if job == "shop" else "up",
            **{name: value for name, values in choices.items() if (value := draw.choice(values))},
            **({"service": "shop"} if job == "shop" else {}),
        )
        for host in hosts
        for port, job in enumerate(["shop", "logs"])
    ]
    others[0]["health"] = others[2]["health"] = "up"
    for one in others[::2]:
        one["labels"]["job"] += one["labels"]["instance"]  # So none shows another to be gone.

    def new_gate():
        rig = Followed(monkeypatch, MACHINES + anchors + others)
        drain(rig, hosts[0])
        hold(rig, selector)
        return rig

    def once_gone(listed):
        rig = new_gate()
        for _ in range(3):
            rig.following.now += UNLISTED_S
            rig.read(MACHINES + anchors + listed)
        return rig

    late = new_gate()
    lists = [others[:1] + [one for one in others[1:] if draw.random() < 0.6] for _ in range(4)]
    allowed = [
        [host for host in hosts[1:] if late.may_drain(host) and gone.may_drain(host)]
        for gone in map(once_gone, lists)
    ]
    rig = new_gate()
    for listed, in_both in zip(lists, allowed, strict=True):
        if draw.random() < 0.3:
            rig.following.fail_over(has_notes=True)
        rig.read(MACHINES + anchors + listed)
        for host in hosts[1:]:
            found = block(rig, host)
            assert (found is None) <= (host in in_both)
            assert found is None or found.page_key or not late.may_drain(host)
    rig.read(MACHINES + anchors + others)
    assert [rig.may_drain(host) for host in hosts[1:]] == [late.may_drain(host) for host in hosts[1:]]


@pytest.mark.parametrize("fails_over", [False, True])
def test_2382_a_hold_covers_a_label_that_only_a_removed_target_lacked(monkeypatch, fails_over):
    rig = Followed(monkeypatch, [*MACHINES, spare("node"), spare("db")])
    hold(rig, "maintenance=true")
    rig.read([*MACHINES, spare("node")])
    assert rig.may_drain("spare")
    if fails_over:
        rig.following.fail_over(has_notes=True)
    rig.read(listed := [*MACHINES, spare("node", maintenance="true")])
    rig.fail("spare")
    assert rig.vote("drain_host", "spare") == ["in_doubt"]
    rig.wait(1)
    assert "in_doubt drain_host" in rig.pages

    rig.following.now += UNLISTED_S
    rig.read(listed)
    assert block(rig, "spare").rule == "hold"


def test_a_doubt_that_no_selector_reads_holds_nothing_back(monkeypatch):
    rig = Followed(monkeypatch, [*MACHINES, spare("node", role="web"), spare("db", role="cache")])
    hold(rig, "role=db")
    rig.read([*MACHINES, spare("node", role="web")])
    assert other_values(rig.following.logged.hosts["spare"].labels)["role"] == "web"
    drain(rig, "spare")


def test_2383_a_host_that_only_a_removed_target_keeps_ready_widens_no_budget(monkeypatch):
    def dying(*jobs):
        return [target(job, f"old{n}:9100", health) for n in range(20) for job, health in jobs]

    def limit():
        return next(use.limit for use in overview(rig.gate.view).budgets if use.rule == "fleet_budget")

    rig = Followed(monkeypatch, MACHINES + dying(("node", "down"), ("db", "up")))
    assert rig.request("drain_host", "box0").action  # Only a budget that is in use is shown.
    assert b"share: 0.15" in default_policy_text() and limit() == 6
    rig.read(MACHINES + dying(("node", "down")))
    assert limit() == 3
    rig.read(MACHINES + dying(("node", "down"), ("db", "up")))
    assert limit() == 6


@pytest.mark.parametrize("age_s", [30, UNLISTED_S])
def test_2210_the_labels_of_a_young_servers_first_list_are_in_doubt(monkeypatch, age_s):
    following = Following(monkeypatch)
    for _ in range(2):
        following.source._memory.absences.server_started_at = -age_s
        labels = following.read([spare("node", role="web")]).hosts["spare"].labels
        assert (labels["role"], other_values(labels).get("role")) == ("web", "" if age_s == 30 else None)
        following.fail_over(has_notes=True)
    assert not other_values(following.read([spare("node", role="web")], UNLISTED_S).hosts["spare"].labels)


@pytest.mark.parametrize("seed", range(30))
def test_a_host_whose_targets_fail_or_leave_in_any_order_is_not_relied_on(monkeypatch, seed):
    following, draw = Following(monkeypatch), random.Random(seed)
    listed = {job: spare(job) for job in ("node", "logs", "batch", "app")}
    following.read([*MACHINES, *listed.values()])
    for job in draw.sample(list(listed), 4):
        listed[job] = spare(job, "down")
        if job in ("batch", "app"):
            del listed[job]
        host = following.read([*MACHINES, *listed.values()]).hosts["spare"]
    assert is_unsure(host.labels)
    assert not following.read([*MACHINES, *listed.values()], UNLISTED_S).hosts["spare"].ready
    host = following.read([*MACHINES, spare("node"), spare("logs", "down")]).hosts["spare"]
    assert host.ready and not is_unsure(host.labels)


def test_the_notes_of_0_9_0_are_read():
    notes = msgspec.msgpack.encode([{}, {}, [], [{"node": 3}, {"host role": ["box1"]}]])
    assert LossGuard(notes).handover.job_sizes == {"node": 3}


@pytest.mark.parametrize("returns", [False, True])
def test_3163_a_need_that_only_the_other_reading_selects_pages_until_that_is_settled(monkeypatch, returns):
    whole = [*MACHINES, spare("node", role="web"), spare("db", role="db")]
    policy = yaml.safe_load(default_policy_text())
    policy["actions"]["drain_host"]["select"] = ["role=web"]
    rig = Followed(monkeypatch, whole, yaml.safe_dump(policy).encode())
    rig.fail("spare")
    rig.read(whole[:-1])
    assert rig.vote("drain_host", "spare") == ["in_doubt"]
    rig.wait(1)
    assert "in_doubt drain_host" in rig.pages

    rig.following.now += UNLISTED_S
    rig.read(whole if returns else whole[:-1])
    rig.fail("spare")
    rig.wait(20)
    assert ("act" in rig.vote("drain_host", "spare")) != returns
    assert "in_doubt drain_host" not in rig.pages


@pytest.mark.parametrize("per", ["fleet", "rack"])
@pytest.mark.parametrize(
    ("role", "well", "outcome"),
    [("worker", 4, "in_doubt"), ("worker", 3, "in_doubt"), ("worker", 5, "act"), ("db", 4, "act")],
)
def test_3166_an_action_waits_while_a_label_in_doubt_could_put_its_brake_on(
    monkeypatch, per, role, well, outcome
):
    """One worker fails beside some that are well. So do three hosts whose role a missing target hides."""
    policy = yaml.safe_load(default_policy_text())
    brake = {"condition": "host_faulty", "min_healthy": 0.51, "select": ["role=worker"], "per": per}
    policy["rules"]["storm"] = {"type": "brake", "actions": ["drain_host"], **brake}
    staying = [
        *MACHINES,
        *(target("node", f"sure{number}:9100", role="worker") for number in range(1 + well)),
    ]
    staying += [target("node", f"odd{number}:9100", role=role) for number in range(3)]
    leaving = [target("logs", f"odd{number}:81", role="logs") for number in range(3)]
    rig = Followed(monkeypatch, staying + leaving, yaml.safe_dump(policy).encode())
    for number in range(well):
        rig.heal(f"sure{number + 1}")
    rig.read(staying)
    rig.fail("sure0", "odd0", "odd1", "odd2")
    assert rig.vote("drain_host", "sure0") == [outcome]
    rig.wait(1)
    assert ("in_doubt drain_host" in rig.pages) == (outcome == "in_doubt")

    rig.following.now += UNLISTED_S
    rig.read(staying)
    assert outcome == "act" or block(rig, "sure0").rule == "storm"


@pytest.mark.parametrize("returns", [False, True])
@pytest.mark.parametrize("is_override_stricter", [False, True])
def test_3167_a_fault_that_only_one_readings_threshold_shows_pages_until_that_is_settled(
    monkeypatch, is_override_stricter, returns
):
    """The host has the role `db` only if its other target, which disputes that, is gone."""
    policy = yaml.safe_load(default_policy_text())
    override = {"select": ["role=db"], "fires": {"above": 2 if is_override_stricter else 1000}}
    policy["conditions"]["host_faulty"]["overrides"] = [override]
    whole = [*MACHINES, spare("node", role="db"), spare("logs", role="logs")]
    rig, values = (
        Followed(monkeypatch, whole, yaml.safe_dump(policy).encode()),
        [5 if is_override_stricter else 500] * 3,
    )
    rig.read(whole[:-1])
    rig.send("hw_errors", *values, host="spare")
    assert rig.vote("drain_host", "spare") == ["in_doubt"]
    rig.wait(1)
    assert "in_doubt drain_host" in rig.pages

    rig.following.now += UNLISTED_S
    rig.read(whole if returns else whole[:-1])
    rig.wait(20)
    assert ("act" in rig.vote("drain_host", "spare")) == (is_override_stricter != returns)
    assert "in_doubt drain_host" not in rig.pages


@pytest.mark.parametrize("seed", range(20))
def test_a_condition_fires_as_soon_as_under_any_reading_of_its_labels_and_no_sooner(seed):
    draw = random.Random(seed)
    for _ in range(50):
        texts = draw.sample(["role=db", "role=web", "role!=db", "tier=gold", "tier!=gold"], 3)
        overrides = tuple(Override((text,), Threshold(above=draw.randint(1, 9))) for text in texts)
        condition = Condition("errors", Threshold(above=5), overrides=overrides)
        labels = {"role": draw.choice(["db", "web", ""]), "tier": draw.choice(["gold", ""])}
        name = draw.choice(list(labels))
        other = draw.choice(["db", "web", ""] if name == "role" else ["gold", ""])
        readings = labels, labels | {name: other}, labels | {OTHER_VALUE_PREFIX + name: other}
        *each, in_doubt = (
            condition.alternatives()[condition.choice_for(read)].fires.above for read in readings
        )
        assert in_doubt == min(each), (texts, readings)


def test_5421_the_labels_of_a_server_that_hides_its_start_are_in_doubt(monkeypatch):
    following, listed = Following(monkeypatch), [spare("node", role="web")]
    following.source = UrlSource(lambda: URL("http://proxy/api/v1/targets"))
    assert other_values(following.read(listed).hosts["spare"].labels)["role"] == ""
    assert not other_values(following.read(listed, UNLISTED_S).hosts["spare"].labels)


@pytest.mark.parametrize(
    ("override", "well", "outcome"),
    [
        ({"fires": {"below": 5}, "clears": {"above": 6}}, 3, "in_doubt"),
        ({"fires": {"below": 5}, "clears": {"above": 6}}, 7, "act"),
        ({"clears": {"below": -1}}, 3, "in_doubt"),
        ({"fires": {"above": 1000}}, 3, "act"),
    ],
)
def test_5422_an_action_waits_while_an_override_in_doubt_could_put_its_brake_on(
    monkeypatch, override, well, outcome
):
    """Three hosts read healthy, but have the role `db` if their other targets, which dispute it, are gone."""
    policy = yaml.safe_load(default_policy_text())
    policy["conditions"]["host_faulty"]["overrides"] = [{"select": ["role=db"], **override}]
    brake = {"condition": "host_faulty", "min_healthy": 0.51, "select": ["tier=1"]}
    policy["rules"]["storm"] = {"type": "brake", "actions": ["drain_host"], **brake}
    staying = [*MACHINES, *(target("node", f"sure{number}:9100", tier="1") for number in range(1 + well))]
    staying += [target("node", f"odd{number}:9100", role="db", tier="1") for number in range(3)]
    leaving = [target("logs", f"odd{number}:81", role="logs", tier="1") for number in range(3)]
    rig = Followed(monkeypatch, staying + leaving, yaml.safe_dump(policy).encode())
    rig.read(staying)
    for host in *(f"sure{number + 1}" for number in range(well)), "odd0", "odd1", "odd2":
        rig.heal(host)
    rig.fail("sure0")
    assert rig.vote("drain_host", "sure0") == [outcome]
