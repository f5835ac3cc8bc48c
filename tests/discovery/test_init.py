"""What `init` keeps of a source's address."""

import json

import pytest

from galewatch.cluster.config import load_cluster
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
