"""A stored answer is only of the query that was sent."""

import json

import pytest

from galewatch.backtest.trial import ReplayWindow, Trial
from galewatch.evidence.frames.frame import pack_frame
from galewatch.ingest.directory import Directory
from galewatch.ingest.queries import decode_answer, elements_of
from galewatch.ingest.scrape_dates import Query
from galewatch.ingest.series import SeriesReader
from galewatch.log.entries import Kind
from galewatch.policy.parse import parse_policy
from tests.gate.rig import Rig
from tests.replay.test_rereading import policy


@pytest.mark.parametrize(
    ("first_query", "every_s", "doubt"),
    [("used", 15, None), ("100 * used", 15, "was edited"), ("used", 1, "every 1 s")],
)
def test_policy_test_does_not_take_an_old_querys_answers_for_the_new_ones(first_query, every_s, doubt):
    rig, edited = (
        Rig(policy("memory", {"query": first_query, "every_s": every_s})),
        policy("memory", {"query": "used"}),
    )
    first, reader = len(rig.entries), SeriesReader(rig.gate.world.policy, Directory())
    result = [{"metric": {"host": "h1"}, "value": [1, "0.5" if first_query == "used" else "50"]}]
    body = json.dumps({"status": "success", "data": {"resultType": "vector", "result": result}}).encode()
    for _ in range(5):
        rig.wait(15)
        query = Query(first_query, every_s, 120, 15)
        measured = query.measurements(elements_of(body), rig.time)
        collected = decode_answer("memory", measured, reader, rig.time, "", query)
        rows = collected.rows(rig.index(), Directory())
        collected.labelling.confirm(rig.head + 1)
        rig.append(Kind.EVENTS, pack_frame([rows]), len(rows.series))
    assert not rig.configure(edited).error
    trial = Trial(rig.gate.world, parse_policy(edited), ReplayWindow(1, rig.head))
    for entry in rig.entries[first:]:
        trial.replay(entry)
    found = trial.findings()
    assert not found.decisions and [doubt in one for one in found.doubts] == [True] * bool(doubt)
