"""A sender whose clock is put back may go unheard, so a person is told while that clock is still fast."""

import time

from tests.cluster import running_cluster
from tests.programs import eventually


def test_only_a_series_of_the_policy_that_is_well_ahead_pages(tmp_path):
    def send(signal, host, ahead_s):
        cluster.send([{"ts": time.time() + ahead_s, "signal": signal, "host": host, "value": 0}])

    def pages():
        standing = cluster.json("GET", "/v1/overview")["pages"]
        return [page["summary"] for page in standing if page["key"] == "fast_clock"]

    with running_cluster(tmp_path) as cluster:
        send("hw_errors", "h1", 5)
        send("undeclared", "h2", 600)
        send("hw_errors", "h3", 600)
        assert eventually(pages, "the page")[0].startswith("hw_errors of h3 is dated")
