"""One machine's reasoners, and a question for them."""

import dataclasses
import json
import os
from pathlib import Path
from types import SimpleNamespace

from galewatch.cluster.config import ReasonerSettings
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.world import Need
from galewatch.replica.lineage import Belief
from galewatch.replica.models.bounds import Abstention
from galewatch.replica.models.choice import Reasoners
from galewatch.replica.reasoner import Question, Seat

ACTIONS = parse_policy(default_policy_text()).actions
KEY = "sk-a-key-that-must-never-be-shown"
NO_DISK = Path(os.devnull)


def question(claim="hw_errors on h1 was above 10 three times in a row", **fields):
    belief = Belief("condition", "host_faulty", 1.0, claim, 0.9, (1, 3), "hw_errors")
    asked = Question("g0/1", Seat(Need("drain_host", "h1")), ACTIONS["drain_host"], {}, [belief], 3, 1e9, 1)
    return dataclasses.replace(asked, **fields)


def machine(folder=None, zone=0, own=ReasonerSettings(), data=NO_DISK):  # noqa: B008
    cluster, itself = SimpleNamespace(reasoner=own), SimpleNamespace(zone=zone)
    return Reasoners(SimpleNamespace(folder=folder, data=data, machine=itself, cluster=cluster))


def setting_for(url, name="small", **bounds):
    return json.dumps({"models": [{"url": url, "name": name, **bounds}]})


async def outcome_of(reasoner, asked=None):
    try:
        return await reasoner.reason(asked or question())
    except Abstention as abstention:
        return abstention
