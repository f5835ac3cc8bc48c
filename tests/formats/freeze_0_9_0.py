"""Made the `0.9.0-*.tar.xz` fixtures: folders of 0.9.0, with what it had told clients in `expected.json`.

Run it with that release's Python, in a checkout of its source into which today's `freeze_*.py` are copied:

    PYTHONPATH=. python -P PATH/TO/freeze_0_9_0.py NAME OUT.tar.xz

Every cluster has lived through 0.8.0's story. It also has pages open at PagerDuty, two people's holds on one
host, and a veto on a host that has left the inventory.
"""

import json
import sys
from typing import ClassVar

from tests.executor.receiver import page_key
from tests.formats import freeze_0_5_0, freeze_0_8_0
from tests.formats.freeze_0_5_0 import act
from tests.formats.freeze_0_8_0 import PREAMBLES, freeze_runner, mount
from tests.programs import eventually

FIRST_PORT = 4200
PAGERDUTY = "/v2/enqueue"
ABSENT = {"id": "absent", "rack": "r-absent"}


class Target(freeze_0_8_0.Target):
    """It is also PagerDuty."""

    paged: ClassVar = []

    def do_POST(self):
        if self.path != PAGERDUTY:
            return super().do_POST()
        self.paged.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
        self.send_response(202)
        self.send_header("Content-Length", "0")
        return self.end_headers()


def veto_a_host_that_leaves(cluster):
    """Writes to its /a are vetoed, and its /b is healthy."""
    host = ABSENT["id"]
    cluster.json("PATCH", "/v1/inventory", {"hosts": [ABSENT]})
    cluster.send(mount(host, "/a", 1) + mount(host, "/b", 0))
    cluster.ended(cluster.decided("stop_writes", host))
    cluster.ended(
        act(cluster, "allow_writes", host, host, params={"mount": "/a"}, override_hold_down=True)[1]
    )
    cluster.json("PATCH", "/v1/inventory", {"remove": {"hosts": [host]}})


def story(cluster, told):
    """It goes between 0.8.0's story and each of its endings."""
    earlier_story(cluster, told)
    for token in None, told["secrets"]["ana"]:
        cluster.json("POST", "/v1/hold", {"target": "h56", "reason": "held twice"}, token=token)
    veto_a_host_that_leaves(cluster)
    url = cluster.json("GET", "/v1/settings")["actuator"]["value"] + PAGERDUTY
    receiver = json.dumps({"type": "pagerduty", "url": url, "routing_key": "frozen"})
    cluster.json("POST", "/v1/settings", {"name": "receiver.duty", "value": receiver})
    told["paged"] = Target.paged

    def are_all_sent():
        pages = cluster.json("GET", "/v1/overview")["pages"]
        standing = {page["key"] for page in pages if not page["resolved"]}
        return standing <= {page_key(message["dedup_key"]) for message in Target.paged}

    eventually(are_all_sent, "the standing pages to reach PagerDuty")


earlier_story = freeze_0_8_0.story

if __name__ == "__main__":
    if sys.argv[1] == "runner":
        freeze_runner(sys.argv[2])
    else:
        freeze_0_8_0.story = story
        freeze_0_5_0.main(freeze_0_8_0.FIXTURES, FIRST_PORT, lambda *_: None, Target, PREAMBLES)
