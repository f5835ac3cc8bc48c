"""Runs inside each process of a test's cluster, as `sitecustomize`.

Troubles page in seconds and not in a minute, and the reasoner fails while a file beside this one exists.
"""

import sys
from pathlib import Path


def hasten_pages():
    from galewatch.executor import health, troubles

    health.OUTAGE_S, troubles.GRACE_S, troubles.TURN_S, troubles.LINGER_S = 3.0, 2.0, 2.0, 1.0


def plant_in_reasoner():
    from galewatch.replica.reasoner import SeededReasoner

    reason = SeededReasoner.reason

    async def planted_reason(*arguments):
        if Path(__file__).with_name("reasoner-down").exists():
            raise ConnectionError("the model is down")
        return await reason(*arguments)

    SeededReasoner.reason = planted_reason


if "galewatch.node" in sys.orig_argv:
    role = sys.orig_argv[sys.orig_argv.index("galewatch.node") + 1]
    if role == "executor":
        hasten_pages()
    elif role == "replicas":
        plant_in_reasoner()
