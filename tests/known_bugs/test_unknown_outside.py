"""Facts about the world outside that Galewatch does not know, and takes on trust."""

import asyncio
import time

import yaml

from galewatch.policy.parse import default_policy_text
from tests.actuators.kubernetes.fake import READY, FakeServer
from tests.actuators.kubernetes.scene import action
from tests.discovery.test_two_stories import spare
from tests.discovery.test_unheard_services import MACHINES, Followed
from tests.gate.orders.test_orders_set_aside import ORDERS
from tests.gate.rig import Rig
from tests.gate.upgrade.test_orders_that_0_8_0_set_aside import set_aside_by_0_8_0, upgrade
from tests.known_bugs.staging import given, with_control
from tests.models.provider import running_provider
from tests.models.scene import machine, outcome_of, question, setting_for
from tests.runbooks.asking import START, serving
from tests.runbooks.test_sums_over_pods import Story, play, undone_at


@with_control("unavailable", 0, 1, "5420: the API server does not say whether an image can be pulled")
def test_5420_no_serving_pod_is_stopped_for_an_image_that_has_left_its_registry(unavailable):
    server = FakeServer()
    gone, bad = ({"metadata": {}, "spec": {"containers": [{"image": f"web:{tag}"}]}} for tag in ("v1", "v2"))
    strategy = {"rollingUpdate": {"maxSurge": 1 - unavailable, "maxUnavailable": unavailable}}
    spec = {"replicas": 1, "selector": {}, "strategy": strategy, "template": bad}
    web = server.add("deployments", "web", kind="Deployment", spec=spec)
    for number, template in enumerate([gone, bad], 1):
        revision = server.add("replicasets", f"web-{number}", owner=web, spec={"template": template})
        revision["metadata"]["annotations"] = {"deployment.kubernetes.io/revision": str(number)}
        revision["metadata"]["labels"] = {"pod-template-hash": str(number)}
    server.add("pods", "web-2-a", spec={}, status=READY)["metadata"]["labels"] = {"pod-template-hash": "2"}
    server.ask("execute", action("rollback_deploy", "shop/web", **{"from": "v2", "to": "v1"}))
    stored = server.objects["deployments", "web"]["spec"]
    is_rolled_back = stored["template"]["spec"] == gone["spec"]
    assert not (is_rolled_back and stored["strategy"]["rollingUpdate"]["maxUnavailable"])


@with_control("is_dropped", False, True, "5424: a target that vanishes with its past passes for deleted")
def test_5424_a_store_that_is_left_out_in_silence_undoes_nothing(tmp_path, is_dropped):
    """The pod stays bad. A second server stands for a querier that has lost the store of its target."""
    story = Story(0)
    story.ends = 80
    whole = dict(story.history())
    rest = {series: values for series, values in whole.items() if "greedy" not in series}
    for name in "whole", "rest":
        (tmp_path / name).mkdir()
    with serving(tmp_path / "whole", whole) as ask_all, serving(tmp_path / "rest", rest) as ask_rest:
        site = play(
            lambda text, ts: (ask_rest if is_dropped and ts > START + 300 else ask_all)(text, ts), story
        )
    given(any(name.startswith("throttle") for name in site.acted()))
    assert undone_at(site) is None


@with_control("is_unreadable", False, True, "5425: only the entry has the key of an order that was set aside")
def test_5425_a_copy_of_an_order_that_0_8_0_refused_takes_no_effect(is_unreadable):
    rig = Rig()
    upgrade(rig, set_aside_by_0_8_0(rig, order := ORDERS["hold"](rig)), has_expired=is_unreadable)
    assert rig.record(order).error is not None


@with_control(
    "override",
    {"fires": {"above": 2}},
    {"fires": {"below": 6}, "clears": {"above": 7}},
    "5426: of two thresholds that point opposite ways, only the inventory's is watched",
)
def test_5426_a_fault_that_only_the_other_reading_of_a_label_shows_pages(monkeypatch, override):
    policy = yaml.safe_load(default_policy_text())
    policy["conditions"]["host_faulty"]["overrides"] = [{"select": ["role=db"], **override}]
    whole = [*MACHINES, spare("node", role="db"), spare("logs", role="logs")]
    rig = Followed(monkeypatch, whole, yaml.safe_dump(policy).encode())
    rig.read(whole[:-1])
    rig.send("hw_errors", 5, 5, 5, host="spare")
    rig.vote("drain_host", "spare")
    rig.wait(1)
    assert "in_doubt drain_host" in rig.pages


@with_control("name", "other", "small", "5085: a worker cannot tell that an equal setting was made again")
def test_5085_setting_the_reasoner_again_ends_the_wait_after_a_429(name):
    async def may_ask_again(provider):
        provider.answer = lambda _: (429, {}, [("Retry-After", "3600")])
        reasoners = machine()
        first = await outcome_of(reasoners.open(setting_for(provider.url, "small")), question())
        given(first.outcome == "rate_limited")
        before = reasoners.open(setting_for(provider.url, "small"))._paused_until
        given(before > time.monotonic() + 3000)
        return reasoners.open(setting_for(provider.url, name))._paused_until <= time.monotonic()

    with running_provider() as provider:
        assert asyncio.run(may_ask_again(provider))
