"""A retraction judges each decision by the policy under which it was made."""

import re

import yaml

from tests.cluster import running_cluster
from tests.operations.stage import faulty


def rename(cluster, old, new, **signal):
    policy = cluster.json("GET", "/v1/policy")
    renamed = yaml.safe_load(re.sub(rf"\b{old}\b", new, policy["text"]))
    if signal:
        renamed["signals"][new] |= signal
    cluster.json("PUT", f"/v1/policy?replaces={policy['version']}", yaml.safe_dump(renamed).encode())


def test_a_decision_is_listed_after_renames_or_the_answer_says_that_it_is_incomplete(tmp_path):
    with running_cluster(tmp_path) as cluster:
        first = cluster.send(faulty("h1"))["first"]
        cluster.ended(decision := cluster.decided("drain_host", "h1"))

        def retract(signal, host="h1"):
            """Whether the drain is listed, and whether the list is complete."""
            told = cluster.json("POST", "/v1/retractions", {"signal": signal, "host": host, "first": first})
            return decision["number"] in [listed["number"] for listed in told["decisions"]], told["complete"]

        rename(cluster, "hw_errors", "ecc_errors", metric="hw_errors")
        assert retract("ecc_errors") == (True, True)
        rename(cluster, "host_faulty", "unwell")
        rename(cluster, "drain_host", "evacuate")
        assert retract("ecc_errors") == (True, True)
        rename(cluster, "ecc_errors", "memory_errors", metric="another_metric")
        assert retract("memory_errors") == (False, False)
        assert retract("memory_errors", "h2") == (False, True)
