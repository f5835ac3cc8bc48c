"""More needs at once than a provider's bounds allow: 400 faulty hosts, 2 s a call, 8 calls at once a machine.

    PYTHONPATH=. python experiments/real_model/storm.py

See journal/a-real-model.md.
"""

import tempfile
import time
from collections import Counter

from tests.cluster import running_cluster, samples, small_inventory
from tests.models.provider import running_provider, vote
from tests.models.scene import setting_for

HOSTS, SECONDS = 400, 90

with (
    tempfile.TemporaryDirectory() as folder,
    running_provider() as provider,
    running_cluster(folder, inventory=small_inventory(10 * HOSTS)) as cluster,
):
    provider.answer = lambda body: time.sleep(2) or vote()
    cluster.json(
        "POST", "/v1/settings", {"name": "reasoner", "value": setting_for(provider.url, calls_at_once=8)}
    )
    cluster.wait_ready()
    cluster.send([event for n in range(HOSTS) for event in samples("hw_errors", 50, host=f"h{10 * n}")])
    for passed in range(15, SECONDS + 1, 15):
        time.sleep(15)
        calls = sum(
            (Counter(cluster.status(name)["replicas"]["model_calls"]) for name in cluster.names), Counter()
        )
        drained = sum(decision["outcome"] == "act" for decision in cluster.decisions())
        print(f"{passed} s: {drained} drained, {len(provider.requests)} requests, {dict(calls)}", flush=True)
