"""What `init` keeps of a source's address."""

import json

import pytest

from galewatch.cluster.config import load_cluster
from galewatch.policy.parse import starter_policy_text
from tests.cluster import small_inventory
from tests.discovery.scene import galewatch


def test_a_link_to_the_inventory_is_followed_afresh_at_each_read(tmp_path):
    (tmp_path / "release1").mkdir()
    (tmp_path / "release1/fleet.json").write_text(json.dumps(small_inventory()))
    (tmp_path / "current").symlink_to("release1")
    done = galewatch("init", tmp_path / "cluster", "--nodes", 5, "--from", tmp_path / "current/fleet.json")

    assert done.returncode == 0, done.stderr
    assert load_cluster(tmp_path / "cluster").inventory == str(tmp_path / "current/fleet.json")


@pytest.mark.parametrize("lists_instances", [False, True])
def test_it_warns_of_services_that_list_only_hosts(tmp_path, lists_instances):
    service = {"id": "web", "group": "g", "tenant": "t", "version": "v1"}
    service |= {"instances": [{"id": "web-0", "host": "h0"}]} if lists_instances else {"hosts": ["h0"]}
    fleet = {"hosts": [{"id": "h0", "rack": "r"}], "tenants": [{"id": "t"}], "services": [service]}
    (tmp_path / "fleet.json").write_text(json.dumps(fleet))
    done = galewatch("init", tmp_path / "cluster", "--nodes", 5, "--inventory", tmp_path / "fleet.json")

    assert done.returncode == 0, done.stderr
    assert ("1 of the services list only `hosts`" in done.stderr) != lists_instances


def init_with(folder, *options):
    (folder / "fleet.json").write_text(json.dumps(small_inventory()))
    return galewatch("init", folder / "cluster", "--nodes", 5, "--inventory", folder / "fleet.json", *options)


def test_a_prometheus_brings_the_starter_policy_in_shadow_and_its_password_is_kept_apart(tmp_path):
    done = init_with(tmp_path, "--prometheus", "http://me:hunter2@prometheus.invalid/base")

    cluster = load_cluster(tmp_path / "cluster")
    assert cluster.shadow and cluster.prometheus.startswith("http://prometheus.invalid/base#credentials=")
    assert "hunter2" not in (tmp_path / "cluster/cluster.json").read_text() + done.stdout + done.stderr
    assert (tmp_path / "cluster/policy.yaml").read_bytes() == starter_policy_text()


def test_it_warns_of_queries_that_have_no_prometheus(tmp_path):
    (tmp_path / "policy.yaml").write_bytes(starter_policy_text())
    assert "settings set prometheus" in init_with(tmp_path, "--policy", tmp_path / "policy.yaml").stderr
    assert not json.loads((tmp_path / "cluster/cluster.json").read_text()).keys() & {"prometheus", "shadow"}


@pytest.mark.parametrize(
    ("words", "option"),
    [
        (["init", "DIR", "--from", "east.json", "--from=west.json"], "--from"),
        (["init", "DIR", "--prometheus", "http://east", "--prometheus", "http://west"], "--prometheus"),
        (["settings", "show", "--cluster", "east.json", "--cluster", "west.json"], "--cluster"),
    ],
)
def test_3012_an_option_with_one_value_is_refused_if_it_is_repeated(words, option):
    done = galewatch(*words)
    assert done.returncode == 2 and f"{option} was given 2 times" in done.stderr
