"""Receivers: their settings, what each type is sent, and delivery by a running cluster."""

import asyncio
import json

import pytest

from galewatch.actuators import credentials
from galewatch.actuators.receivers.messages import NoticeMessage, PageMessage
from galewatch.actuators.receivers.open import open_sender
from galewatch.actuators.receivers.sender import NotTaken
from galewatch.errors import InvalidInput
from galewatch.executor.notices import NoticeQueue
from galewatch.gateway.backend import settings
from tests.cluster import running_cluster, samples, webhook
from tests.executor.receiver import page_key, running_receiver, why_not_taken
from tests.programs import eventually, free_port


def check(**fields):
    return settings.check("receiver.r", json.dumps(fields, indent=2), None, "1")


def send(folder, call, **fields):
    async def scenario():
        logged, taken = check(**fields)
        if taken:
            credentials.keep(folder, taken)
        sender = open_sender(folder, "receiver.r", logged)
        why_not = await why_not_taken(call(sender))
        await sender.close()
        return why_not

    return asyncio.run(scenario())


@pytest.mark.parametrize(
    ("fields", "cause"),
    [
        ({"type": "teams"}, r"\$\.type"),
        ({"url": "hooks.example"}, "must start with http"),
        ({"url": "http://a/api/v2/alerts http://b/api/v2/alerts"}, "several addresses"),
        ({"where": ["team"]}, r"where\[0\]"),
        ({"wehre": []}, "wehre"),
        ({"routing_key": "k"}, "only a receiver of type pagerduty"),
        ({"type": "pagerduty"}, "needs a routing_key"),
        ({"type": "pagerduty", "routing_key": " "}, "needs a routing_key"),
        ({"type": "pagerduty", "routing_key": "k", "url": "http://a#credentials=x"}, "whole url"),
        ({"type": "pagerduty", "routing_key": "k", "gets": "notices"}, "only pages"),
        ({"type": "alertmanager", "gets": "notices"}, "only pages"),
    ],
)
def test_a_bad_receiver_is_refused_with_its_cause(fields, cause):
    with pytest.raises(InvalidInput, match=cause):
        check(**{"type": "slack", "url": "http://a/b"} | fields)


@pytest.mark.parametrize("url", ["console", "https://ann:secret@a", "https://a/?token=1", "https://a/#7"])
def test_a_console_that_would_spoil_links_is_refused(url):
    with pytest.raises(InvalidInput, match="console URL"):
        settings.check("console", url, None, "1")


def test_a_receiver_as_it_is_shown_holds_no_secret_and_can_be_set_again():
    logged, _ = check(type="pagerduty", url="https://a/hush-path", routing_key="hush-key")
    assert "hush" not in logged
    assert check(**json.loads(logged)) == (logged, None)


def test_a_routing_key_is_sent_as_given_and_never_quoted(tmp_path):
    key, seen = "hush/key#1%41", []
    with running_receiver() as duty:
        duty.answer = lambda body: (seen.append(body) or 400, body)
        page = PageMessage("k" * 300, "s" * 2000, 0, link="https://console/", episode="c/0/7")
        why_not = send(tmp_path, lambda one: one.page(page), type="pagerduty", url=duty.url, routing_key=key)
    assert seen[0]["routing_key"] == key and "400" in why_not and "hush" not in why_not
    assert len(seen[0]["dedup_key"]) <= 255 and len(seen[0]["payload"]["summary"]) <= 1024
    assert seen[0]["dedup_key"].endswith(" (c/0/7)")


def test_a_users_text_mentions_nobody_in_slack(tmp_path):
    text = "<!channel> & <http://evil|here>"
    page, notice = PageMessage("k", text, 0, {"target": text}), NoticeMessage("a-1", text, {}, "")
    with running_receiver() as slack:
        for call in lambda one: one.page(page), lambda one: one.tell([notice]):
            send(tmp_path, call, type="slack", url=slack.url)
    assert len(slack.taken) == 2
    assert all("&lt;!channel&gt; &amp;" in one["text"] and "<" not in one["text"] for one in slack.taken)


def test_inventory_labels_cannot_replace_an_alerts_own(tmp_path):
    page = PageMessage(
        "k", "s", 0, {}, 7, {"app.kubernetes.io/name": "a", "severity": "none"}, "https://console/#3"
    )
    with running_receiver() as peer:
        send(tmp_path, lambda one: one.page(page), type="alertmanager", url=peer.url)
    ((alert,),) = peer.taken
    assert (alert["labels"]["app_kubernetes_io_name"], alert["labels"]["severity"]) == ("a", "page")
    assert alert["generatorURL"] == page.link


def listing(numbers):
    return {number: NoticeMessage(f"a-{number}", "", {}, "") for number in numbers}


def test_a_chat_gets_a_few_notices_apart_and_many_together():
    few, many = NoticeQueue(), NoticeQueue()
    few.show(listing(range(3)), 0, 0)
    many.show(listing(range(100)), 0, 0)
    assert (few.start(0, 40), many.start(0, 40)) == ([listing([0])], [listing(range(40))])


def test_a_zone_sends_notices_only_while_no_other_makes_progress():
    queue = NoticeQueue()
    for second in range(20):
        queue.show(listing(range(second, 100)), second, 5)
        assert queue.start(second, 40) == []
    (batch,) = queue.start(24, 40)
    queue.finish(batch, 24, None)
    queue.show(listing(range(59, 100)), 25, 5)
    (batch,) = queue.start(25, 40)
    queue.finish(batch, 25, None)
    queue.show(listing([100]), 26, 5)
    assert queue.start(26, 40) == []


@pytest.mark.parametrize("status", [400, 500])
def test_a_notice_that_is_always_refused_holds_up_no_other(status):
    queue, tries = NoticeQueue(), 0
    queue.show(listing(range(3)), 0, 0)
    for second in range(40):
        for batch in queue.start(second, 40):
            tries += 0 in batch
            queue.finish(batch, second, NotTaken("no", status) if 0 in batch else None)
    assert queue.taken == {1, 2} and tries > 1


def test_receivers_that_were_down_get_their_own_messages_from_the_machines_that_are_left(tmp_path):
    with (
        running_receiver() as duty,
        running_receiver() as chat,
        webhook() as target,
        running_cluster(tmp_path, actuator=target.url) as cluster,
    ):
        refused = []
        duty.answer = chat.answer = lambda body: (refused.append(body) or 503, {})
        given = {
            "absent": {"type": "webhook", "url": f"http://127.0.0.1:{free_port()}"},
            "db": {"type": "pagerduty", "url": duty.url, "routing_key": "hush", "where": ["team=db"]},
            "chat": {"type": "slack", "url": f"{chat.url}/hush", "gets": "notices"},
        }
        cluster.json("POST", "/v1/settings", {"name": "console", "value": "https://console.example/"})
        for name, receiver in given.items():
            cluster.json("POST", "/v1/settings", {"name": f"receiver.{name}", "value": json.dumps(receiver)})
        host = {"id": "db1", "rack": "r0", "protected": True, "labels": {"team": "db"}}
        cluster.json("PATCH", "/v1/inventory", {"hosts": [host]})
        cluster.send(samples("hw_errors", 50, host="db1") + samples("hw_errors", 50, host="h20"))
        number = cluster.decided("drain_host", "h20")["number"]
        eventually(lambda: {"text", "dedup_key"} <= set().union(*refused), "a first try at each")
        for name in "n4", "n5":
            cluster.kill(name)
        duty.answer = chat.answer = lambda _: (202, {})
        eventually(lambda: duty.taken and chat.taken, "the page and the notice")
        cluster.send(samples("hw_errors", 0, host="db1"))
        eventually(lambda: duty.taken[-1]["event_action"] == "resolve", "the resolve")
        assert {page_key(one["dedup_key"]) for one in duty.taken} == {"protected drain_host"}
        assert all(word in chat.taken[0]["text"] for word in ("h20", "done", f"console.example/#{number}"))
        assert "hush" not in str(cluster.json("GET", "/v1/settings"))


def test_an_incident_is_resolved_under_the_routing_key_that_opened_it(tmp_path):
    with (
        running_receiver() as duty,
        webhook() as target,
        running_cluster(tmp_path, actuator=target.url) as cluster,
    ):

        def keys(action):
            return {one["routing_key"] for one in list(duty.taken) if one["event_action"] == action}

        cluster.json("PATCH", "/v1/inventory", {"hosts": [{"id": "db1", "rack": "r0", "protected": True}]})
        cluster.send(samples("hw_errors", 50, host="db1"))
        for key in "old", "new":
            receiver = {"type": "pagerduty", "url": duty.url, "routing_key": key, "where": ["page=protected"]}
            cluster.json("POST", "/v1/settings", {"name": "receiver.db", "value": json.dumps(receiver)})
            eventually(lambda key=key: key in keys("trigger"), "the page")
        assert not keys("resolve")
        cluster.send(samples("hw_errors", 0, host="db1"))
        eventually(lambda: "new" in keys("resolve"), "the resolve")
        eventually(lambda: "old" in keys("resolve"), "the resolve under the old key")
