"""A running cluster is given a source: a file, a URL, and a real Prometheus."""

import base64
import json
import re
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from tests.cluster import running_cluster, samples, small_inventory, webhook
from tests.discovery.scene import follower, galewatch, listed, logged, troubles
from tests.monitoring import prometheus
from tests.programs import eventually, free_port


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("galewatch")) as cluster:
        yield cluster


def ok(cluster, *words):
    done = galewatch(*words, "-c", cluster.folder)
    assert done.returncode == 0, done.stderr
    return done.stdout


def discovering(cluster):
    def runs(name):
        try:
            return cluster.process(name, "discovery")
        except (LookupError, OSError):
            return None

    return [name for name in cluster.running if runs(name)]


def with_host(name):
    inventory = small_inventory()
    inventory["hosts"].append({"id": name, "rack": "r0"})
    return inventory


@pytest.fixture
def file(cluster, tmp_path):
    """The cluster follows it, from `small_inventory`."""
    path = tmp_path / "fleet.json"
    write(path, small_inventory())
    ok(cluster, "inventory", "apply", path, "--yes")
    ok(cluster, "settings", "set", "inventory", path)
    eventually(lambda: follower(cluster), "a follower")
    yield path
    ok(cluster, "settings", "unset", "inventory")


def write(path, inventory):
    path.with_suffix(".new").write_text(json.dumps(inventory))
    path.with_suffix(".new").replace(path)


def test_only_a_cluster_with_a_source_runs_discovery(cluster, tmp_path):
    eventually(lambda: not discovering(cluster), "no discovery process")
    write(tmp_path / "fleet.json", small_inventory())
    ok(cluster, "settings", "set", "inventory", tmp_path / "fleet.json")
    eventually(lambda: len(discovering(cluster)) == 5, "one on each member")
    ok(cluster, "settings", "unset", "inventory")
    eventually(lambda: not discovering(cluster), "them to end")


def test_only_the_difference_is_logged(cluster, file):
    before = len(logged(cluster, "change"))
    write(file, with_host("new"))
    eventually(lambda: "new" in listed(cluster, "hosts"), "the host")

    (change,) = logged(cluster, "change")[before:]
    assert change["author"] == "discovery"
    assert change["patch"] == {"hosts": [{"id": "new", "rack": "r0"}], "remove": {}}


def test_a_paused_follower_is_replaced_and_undoes_nothing_when_it_wakes(cluster, file):
    first = follower(cluster)
    with cluster.paused("discovery", first):
        write(file, with_host("meanwhile"))
        eventually(lambda: "meanwhile" in listed(cluster, "hosts"), "another machine to follow")
        assert follower(cluster) != first
    write(file, with_host("after"))

    eventually(lambda: listed(cluster, "hosts").keys() & {"meanwhile", "after"} == {"after"}, "the change")
    assert follower(cluster) != first


def test_an_empty_list_is_held_back_until_a_person_accepts_it(cluster, file):
    assert "no loss is being held back" in galewatch("inventory", "accept", "-c", cluster.folder).stderr
    write(file, {"hosts": [{"id": "only", "rack": "r0"}], "tenants": [], "services": []})

    assert "40 of 40 hosts" in eventually(lambda: troubles(cluster).get("inventory_held"), "the trouble")
    eventually(lambda: len(listed(cluster, "hosts")) == 41, "the addition alone")
    assert len(listed(cluster, "services")) == 40

    assert "40 of 40 services" in ok(cluster, "inventory", "accept")
    assert (list(listed(cluster, "hosts")), listed(cluster, "services")) == (["only"], {})
    assert logged(cluster, "change")[-1]["author"] == "admin"
    eventually(lambda: "inventory_held" not in troubles(cluster), "the trouble to end")


def test_a_loss_in_two_steps_is_held_back_across_a_failover(cluster, file):
    def list_spares(count):
        inventory = small_inventory()
        inventory["hosts"] += [{"id": f"spare{n}", "rack": "r0"} for n in range(count)]
        write(file, inventory)

    for count in 60, 40:
        list_spares(count)
        eventually(lambda n=count: len(listed(cluster, "hosts")) == 40 + n, "the change")
    first = follower(cluster)
    with cluster.paused("discovery", first):
        eventually(lambda: follower(cluster) != first, "another machine to follow")
    list_spares(25)

    assert "15 of 80 hosts" in eventually(lambda: troubles(cluster).get("inventory_held"), "the trouble")
    assert len(listed(cluster, "hosts")) == 80


def test_a_loss_that_has_grown_since_its_page_is_not_accepted(cluster, file):
    def loses(count):
        inventory = small_inventory()
        inventory["hosts"] += [{"id": f"old{n}", "rack": "r0"} for n in range(60 - count)]
        write(file, inventory)

    def paged(count):
        loses(count)
        eventually(lambda: f" {count} of 100 hosts" in troubles(cluster).get("inventory_held", ""), "a page")
        return re.search(r"accept (\w+)`", troubles(cluster)["inventory_held"])[1]

    loses(0)
    eventually(lambda: len(listed(cluster, "hosts")) == 100, "the hosts")
    first, second = paged(30), paged(55)

    for words in [first], []:
        refusal = galewatch("inventory", "accept", *words, "-c", cluster.folder)
        assert refusal.returncode and second in refusal.stderr
    assert len(listed(cluster, "hosts")) == 100
    assert "55 of 100 hosts" in ok(cluster, "inventory", "accept", second)


def test_a_late_copy_of_an_acceptance_removes_nothing_at_a_later_follower(cluster, file):
    whole, order = small_inventory(), {"headers": {"Idempotency-Key": "once"}}
    whole["hosts"] += [{"id": f"spare{n}", "rack": "r0"} for n in range(60)]

    def lose_the_spares():
        write(file, whole)
        eventually(lambda: len(listed(cluster, "hosts")) == 100, "the hosts")
        eventually(lambda: "inventory_held" not in troubles(cluster), "nothing to be held back")
        write(file, small_inventory())
        page = eventually(lambda: troubles(cluster).get("inventory_held"), "a page")
        return {"loss": re.search(r"accept (\w+)`", page)[1]}

    body = lose_the_spares()
    assert (first := cluster.ask("POST", "/v1/inventory/accept", body, **order))[0] == 200
    ok(cluster, "settings", "unset", "inventory")
    eventually(lambda: not discovering(cluster), "the follower to end")
    ok(cluster, "settings", "set", "inventory", file)
    assert lose_the_spares() == body
    assert cluster.ask("POST", "/v1/inventory/accept", body, **order) == first
    assert len(listed(cluster, "hosts")) == 100


def test_a_drained_host_that_misses_a_listing_stays(cluster, file):
    with webhook() as target:
        ok(cluster, "settings", "set", "actuator", target.url)
        write(file, with_host("drained"))
        eventually(lambda: "drained" in listed(cluster, "hosts"), "the host")
        cluster.send(samples("hw_errors", 25, host="drained"))
        assert cluster.ended(cluster.decided("drain_host", "drained")) == "done"
        ok(cluster, "settings", "unset", "actuator")
    write(file, with_host("other"))

    eventually(lambda: "other" in listed(cluster, "hosts"), "the next listing")
    assert "drained" in listed(cluster, "hosts")


def test_a_file_of_deep_json_ends_no_process(cluster, file):
    first, pid = follower(cluster), cluster.process(follower(cluster), "discovery")
    file.write_text('{"hosts": [{"id": "h", "rack": "r", "notes": ' + "[" * 20_000 + "]" * 20_000 + "}]}")
    eventually(lambda: "notes" in (cluster.folder.parent / f"{first}.log").read_text(), "the complaint")
    write(file, with_host("sound"))

    eventually(lambda: "sound" in listed(cluster, "hosts"), "the host")
    assert cluster.process(first, "discovery") == pid


@contextmanager
def serving(inventory, login):
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            known = self.headers["Authorization"] == f"Basic {base64.b64encode(login.encode()).decode()}"
            self.send_response(200 if known else 401)
            self.end_headers()
            self.wfile.write(json.dumps(inventory).encode() * known)

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"127.0.0.1:{server.server_port}/fleet"
        finally:
            server.shutdown()


def test_a_urls_password_stays_out_of_the_log(cluster, file):
    with serving(with_host("served"), "me:opensesame") as address:
        ok(cluster, "settings", "set", "inventory", f"http://me:opensesame@{address}")
        eventually(lambda: "served" in listed(cluster, "hosts"), "the host")

    assert "opensesame" not in json.dumps(logged(cluster, "setting") + logged(cluster, "follow"))


def test_init_takes_the_fleet_from_prometheuss_targets(tmp_path):
    def target(**labels):
        return {"targets": [f"127.0.0.1:{free_port()}"], "labels": labels}

    web = {"service": "web", "tenant": "shop", "group": "front", "version": "v7"}
    targets = [target(node="a", rack="r1"), target(node="a", **web), target(host="b", **web)]
    config = {"scrape_configs": [{"job_name": "all", "static_configs": targets}]}
    with prometheus(tmp_path / "prometheus", config) as address:
        url = f"http://{address}/api/v1/targets"

        def init(folder):
            done = galewatch("init", folder, "--from", url, "--nodes", 5)
            assert done.returncode == 0, done.stderr
            return json.loads((folder / "inventory.json").read_text())

        folders = (tmp_path / f"try-{n}" for n in range(1000))
        found = eventually(lambda: (one := init(next(folders)))["hosts"] and one, "Prometheus to load them")

    assert [(host["id"], host["rack"]) for host in found["hosts"]] == [("a", "r1"), ("b", "default")]
    labels = web | {"job": "all"}  # This Prometheus is young, so a target that disputes them may yet come.
    assert found["services"] == [
        {"id": "web", "group": "front", "tenant": "shop", "hosts": ["a", "b"], "version": "v7"}
        | {"version_by_label": True, "unconfirmed": True, "gone": ["a", "b"]}  # Its targets are dead.
        | {"labels": labels | {f"galewatch.io/or/{name}": "" for name in ("job", "service", "version")}}
    ]


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        ([], "either --inventory FILE, or --from"),
        (["--from", "ftp://somewhere"], "must be kubernetes:///"),
        (["--from", "{folder}/missing.json"], "is not a file"),
        (["--from", "kubernetes://{folder}/missing"], "No such file"),
        (["--from", "kubernetes://{folder}/missing?zone=x"], "and not 'zone'"),
        (["--from", "http://127.0.0.1:{port}/fleet"], "cannot connect"),
    ],
)
def test_init_names_what_is_wrong_with_a_source_and_writes_nothing(tmp_path, words, cause):
    words = [word.format(folder=tmp_path, port=free_port()) for word in words]
    done = galewatch("init", tmp_path / "cluster", "--nodes", 5, *words)

    assert done.returncode and cause in " ".join(done.stderr.split())
    assert not (tmp_path / "cluster").exists()
