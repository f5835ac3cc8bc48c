"""An upgrade folds the samples since the last seal again. They must mean what they did before."""

import asyncio
import time
from contextlib import ExitStack

import pytest

from tests.cluster import running_cluster, samples
from tests.formats.test_beside_a_release import COMMITS
from tests.ingest.decoding import attributes, metrics, write_request
from tests.programs import released
from tests.system.repairs import kill_all


def scrape(cluster, host, values):
    """The default policy declares no scrape interval."""
    body = write_request(
        ("hw_errors", {"host": host, "job": "node"}, values), start=time.time() - len(values)
    )
    assert cluster.ask("POST", "/api/v1/write", body)[0] == 204


def send_points_with_one_label_and_with_two(cluster, host):
    point = {"timeUnixNano": time.time_ns(), "asDouble": 0}
    points = [point | {"attributes": attributes(**labels)} for labels in ({"a": "1"}, {"a": "1", "b": "2"})]
    body = metrics({"name": "hw_errors", "gauge": {"dataPoints": points}}, host=host)
    cluster.json("POST", "/v1/metrics", body, headers={"Content-Type": "application/json"})


@pytest.mark.parametrize("release", ["0.8.0", "0.9.0"])
def test_a_drained_host_still_fires_and_no_host_is_in_two_clusters(release, tmp_path):
    with ExitStack() as stack:
        with released(COMMITS[release]):
            cluster = stack.enter_context(running_cluster(tmp_path))
        send_points_with_one_label_and_with_two(cluster, "h25")
        scrape(cluster, "h1", [0] * 4 + [50] * 4)
        cluster.decided("drain_host", "h1")
        kill_all(cluster)
        asyncio.run(cluster.start_all())
        assert cluster.json("GET", "/v1/why?target=h1")["conditions"]["host_faulty"]["state"] == "firing"
        cluster.send(samples("hw_errors", 50, host="h25"))
        cluster.decided("drain_host", "h25")
