"""0.9.0's one arbiter is divided between the deciders and the commons, and nothing that lasts is lost."""

import msgspec

from galewatch.evidence.causes import Culprit
from galewatch.gate.commons.coordinator import CommonsState
from galewatch.gate.decider.fences import Rank
from galewatch.gate.result import Excused
from galewatch_compat.from_0_9.arbiter import divide_the_arbiter
from galewatch_compat.from_0_9.page_keys import type_page_keys

DB = {"kind": "dependency", "name": "db"}
EXCUSE = {"culprit": DB, "kind": "rollback_deploy", "deploy": 7, "since": 1.0}


def divided():
    state = {
        "memory": {"totals": {"ranks": {"idle": 9, "busy": 4}}},
        "arbiter": {
            "targets": {"service:a": {"excuse": EXCUSE}, "service:b": {"excuse": EXCUSE | {"until": 5.0}}},
            "outages": {"dependency db": {"culprit": DB, "position": 8, "page_key": "outage dependency db"}},
        },
    }
    type_page_keys(state)
    divide_the_arbiter(state)
    return state


def test_ranks_keep_their_values_and_the_longest_idle_is_still_the_oldest():
    idle, busy = msgspec.convert(divided()["arbiter"]["ranks"], dict[str, Rank]).values()
    assert (idle.rank, busy.rank) == (9, 4) and idle.position < busy.position < 0


def test_an_outage_keeps_its_page_and_the_excuses_that_stand():
    outages = msgspec.convert(divided()["commons"], CommonsState).outages
    assert outages.by_name["dependency db"].page_key.text == "outage dependency db"
    assert outages.excused == {"a": Excused(Culprit("dependency", "db"), "rollback_deploy")}
