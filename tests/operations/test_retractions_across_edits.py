"""A retraction judges each decision by the policy under which it was made."""

import re

from tests.cluster import running_cluster
from tests.operations.stage import faulty


def test_a_decision_of_a_renamed_kind_and_condition_is_listed(tmp_path):
    with running_cluster(tmp_path) as cluster:
        first = cluster.send(faulty("h1"))["first"]
        cluster.ended(decision := cluster.decided("drain_host", "h1"))
        for old, new in ("host_faulty", "unwell"), ("drain_host", "evacuate"):
            policy = cluster.json("GET", "/v1/policy")
            renamed = re.sub(rf"\b{old}\b", new, policy["text"])
            cluster.json("PUT", f"/v1/policy?replaces={policy['version']}", renamed.encode())
        told = cluster.json("POST", "/v1/retractions", {"signal": "hw_errors", "host": "h1", "first": first})
        assert decision["number"] in [one["number"] for one in told["decisions"]] and told["complete"]
