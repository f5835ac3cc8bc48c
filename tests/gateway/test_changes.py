"""A fleet that changes, through a real cluster's gateways."""

import asyncio
import json
import struct
import time

import pytest
import yaml

from galewatch.client import BatchRejected, Client, Producer, Rejected
from galewatch.client.producer import COLUMNS
from galewatch.policy.parse import default_policy_text
from tests.cluster import running_cluster, samples, small_inventory
from tests.ingest.test_protocols import write_request
from tests.operations.stage import ok
from tests.programs import eventually

UNKNOWN_AFTER_S = 4


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("changes")
    policy = yaml.safe_load(default_policy_text()) | {"unknown_after_s": UNKNOWN_AFTER_S}
    policy["rules"] = {}
    (folder / "policy.yaml").write_text(yaml.safe_dump(policy))
    with running_cluster(folder, extra=["--policy", folder / "policy.yaml"]) as running:
        yield running


def with_client(cluster, use):
    async def run():
        async with Client(cluster.client) as client:
            return await use(client)

    return asyncio.run(run())


def hosts(cluster, **options):
    return {host["id"] for host in cluster.json("GET", "/v1/inventory", **options)["hosts"]}


def adding(*names, **fields):
    return {"hosts": [{"id": name, "rack": "new", **fields} for name in names]}


def removing(*names):
    return {"remove": {"hosts": list(names)}}


def patch(cluster, body, query="", **options):
    status, text = cluster.ask("PATCH", f"/v1/inventory{query}", body, **options)
    return status, json.loads(text)


def entry_at(cluster, position, **options):
    return cluster.lines(f"/v1/log?from={position}&limit=1", **options)[0]


def evidence_for(cluster, decision):
    (evidence,) = cluster.json("GET", f"/v1/decisions/{decision['number']}/why")["evidence"]
    return [(one["host"], [sample["value"] for sample in one["samples"]]) for one in evidence["series"]]


def test_a_patch_takes_effect_at_its_position_on_every_machine(cluster):
    version = cluster.json("GET", "/v1/policy")["version"]
    entry = entry_at(cluster, with_client(cluster, lambda client: client.patch_inventory(adding("joined"))))
    assert (entry["type"], entry["patch"]["hosts"]) == ("change", adding("joined")["hosts"])
    assert all("joined" in hosts(cluster, on=name) for name in cluster.running)
    assert cluster.json("GET", "/v1/policy")["version"] == version


def test_a_whole_inventory_that_would_stall_the_gates_is_refused(cluster):
    inventory, version = cluster.json("GET", "/v1/inventory"), cluster.json("GET", "/v1/policy")["version"]
    model = inventory["services"][0] | {"hosts": []}
    inventory["services"] += [model | {"id": f"many-{number}"} for number in range(50_001)]
    status, text = cluster.ask("PUT", f"/v1/inventory?replaces={version}", inventory)
    assert (status, b"may name 50,000 services" in text) == (400, True)


def test_a_host_that_fails_as_it_joins_is_drained_and_explained(cluster):
    patch(cluster, adding("doa"), on="n1")
    cluster.send(samples("hw_errors", 50, host="doa"), on="n2")
    assert evidence_for(cluster, cluster.decided("drain_host", "doa")) == [("doa", [50, 50, 50])]


@pytest.mark.parametrize(
    ("more", "status", "cause"),
    [
        (removing("h0"), 409, "still has it"),
        (removing("partial"), 400, "both given and removed"),
        ({"services": [small_inventory()["services"][0] | {"hosts": ["nowhere"]}]}, 409, "'nowhere'"),
        ({"services": [small_inventory()["services"][0] | {"aliases": {"a/b": "h9"}}]}, 400, "'h9'"),
        ({"racks": []}, 400, "racks"),
    ],
)
def test_a_wrong_patch_changes_nothing_and_uses_no_number(cluster, more, status, cause):
    got, answer = patch(cluster, adding("partial") | more, "?producer=wrong&seq=1")
    assert (got, cause in answer["message"], "partial" in hosts(cluster)) == (status, True, False)


def test_a_repeat_gets_the_first_answer_and_undoes_no_later_change(cluster):
    first = patch(cluster, adding("brief"), "?producer=p&seq=1", on="n1")
    assert patch(cluster, removing("brief"), "?producer=p&seq=2")[0] == 200
    assert patch(cluster, adding("brief"), "?producer=p&seq=1", on="n3") == first
    assert patch(cluster, adding("other"), "?producer=p&seq=2")[1]["error"] == "conflict"
    assert patch(cluster, adding("other"), "?producer=p&seq=4")[1]["error"] == "gap"
    assert not {"brief", "other"} & hosts(cluster)


def test_a_client_s_overlapping_patches_all_take_effect_and_a_refusal_stops_none(cluster):
    names = [f"many{number}" for number in range(40)]

    async def use(client):
        positions = await asyncio.gather(*(client.patch_inventory(adding(name)) for name in names))
        with pytest.raises(Rejected, match="still has it"):
            await client.patch_inventory(removing("h0"))
        return [*positions, await client.patch_inventory(removing(names[0]))]

    assert len(set(with_client(cluster, use))) == len(names) + 1
    assert hosts(cluster) & set(names) == set(names[1:])


def test_a_whole_inventory_is_logged_as_its_difference(cluster):
    inventory, version = cluster.json("GET", "/v1/inventory"), cluster.json("GET", "/v1/policy")["version"]
    inventory["hosts"] += adding("put", aliases=["10.9.9.9"])["hosts"]
    start, path = cluster.json("GET", "/v1/head")["position"], f"/v1/inventory?replaces={version}"
    assert cluster.json("PUT", path, inventory) == {"version": version + 1, "changed": True}
    assert cluster.json("PUT", path, inventory) == {"version": version + 1, "changed": False}
    (logged,) = [entry for entry in cluster.lines(f"/v1/log?from={start}") if entry["type"] == "configure"]
    assert (logged["patch"]["hosts"], "services" in logged["patch"]) == (inventory["hosts"][-1:], False)

    inventory["hosts"] += adding("overtaken")["hosts"]
    assert cluster.ask("PUT", path, inventory)[0] == 409
    assert "overtaken" not in hosts(cluster)


def test_an_exporter_s_address_leads_to_its_host(cluster):
    patch(cluster, adding("metal", aliases=["10.1.2.3"]))

    def scraped():
        body = write_request(
            ("hw_errors", {"instance": "10.1.2.3:9100"}, [50] * 3), start=int(time.time()) - 2
        )
        assert cluster.ask("POST", "/api/v1/write", body)[0] == 204
        return any(decision["subject"] == "metal" for decision in cluster.decisions())

    eventually(scraped, "a decision")


def test_telemetry_for_an_unknown_or_departed_subject_is_counted_shown_and_paged(cluster):
    patch(cluster, adding("departed"), on="n4")
    cluster.json("POST", "/v1/series", b"[]", on="n4")  # It now knows the name.
    patch(cluster, adding("prompt") | removing("departed"), on="n4")

    def pages():
        events = [samples("hw_errors", 0, 1, host=host)[0] for host in ("typo", "departed", "prompt", "h1")]
        cluster.send(events + samples("undeclared", 0, 1, host="typo"), on="n4")
        return [page for page in cluster.json("GET", "/v1/overview")["pages"] if "matched" in page["summary"]]

    (page,) = eventually(pages, "a page")
    assert "hw_errors of host 'typo'" in page["summary"]
    seen = cluster.status("n4")["unmatched"]
    assert sorted((one["signal"], one["host"]) for one in seen["examples"]) == [
        ("hw_errors", "departed"),
        ("hw_errors", "typo"),
    ]
    assert seen["events"] == sum(one["events"] for one in seen["examples"])
    assert cluster.json("GET", "/v1/status", on="n4", token="wrong")["unmatched"]["examples"] == []
    pages()
    assert "hw_errors  host=typo" in ok(cluster, "status")


def test_a_number_that_is_reused_never_renames_an_event(cluster):
    def numbers(names, bits, on=None):
        body = json.dumps([{"signal": "hw_errors", "host": name} for name in names]).encode()
        status, text = cluster.ask("POST", f"/v1/series?bits={bits}", body, on=on)
        return json.loads(text) if status == 200 else status

    def send_as_0_4(number):
        body, headers = struct.pack("<ddI", time.time(), 0, number), {"Content-Type": COLUMNS}
        status, text = cluster.ask("POST", "/v1/events", body, headers=headers)
        return status, json.loads(text)

    patch(cluster, adding("first"))
    old, steady = numbers(["first", "h1"], 32)
    position = cluster.send(samples("hw_errors", 70, host="first"))["first"]
    decision = cluster.decided("drain_host", "first")
    retraction = cluster.json(
        "POST", "/v1/retractions", {"signal": "hw_errors", "host": "first", "first": position}
    )
    patch(cluster, removing("first"))
    heir = None
    for wave in range(10):
        names = [f"wave{wave}-{number}" for number in range(300)]
        patch(cluster, adding(*names))
        if heir := next(
            (n for n, at in zip(names, numbers(names, 64), strict=True) if at % 2**32 == old), None
        ):
            break
        patch(cluster, removing(*names))
    assert heir

    assert (send_as_0_4(steady)[0], numbers([heir], 32)) == (200, 409)
    assert send_as_0_4(old)[1]["error"] == "stale"
    # A gateway that is still in the old epoch rightly takes the number, under its old name.
    assert {numbers([heir], 32, on=name) for name in cluster.running} == {409}

    async def use(client):
        async with Producer(client) as producer:
            with pytest.raises(BatchRejected, match="expired"):
                await producer.send_columns([old], time.time(), 0)
            series = await client.series([{"signal": "hw_errors", "host": heir}])
            return (await producer.send_columns(series, time.time(), 0)).first

    later = with_client(cluster, use)
    for name in cluster.running:
        assert [entry_at(cluster, at, on=name)["event"]["host"] for at in (position, later)] == [
            "first",
            heir,
        ]
    assert evidence_for(cluster, decision) == [("first", [70, 70, 70])]
    assert cluster.json("GET", f"/v1/retractions/{retraction['position']}")["decisions"] == [decision]
