import asyncio

import aiohttp
import msgspec
import pytest

from galewatch_lab.check.record import Execute, Settle
from galewatch_lab.fleet.target import MockTarget, Quirk


def converse(folder, requests, **options):
    """The target's answers, in order, and what it wrote down. A number among the requests is a pause."""

    async def talk():
        answers = []
        async with MockTarget(folder, **options) as target, aiohttp.ClientSession() as session:
            for request in requests:
                if isinstance(request, float):
                    await asyncio.sleep(request)
                    continue
                try:
                    async with session.post(target.url + request[0], json=request[1]) as response:
                        answers.append((await response.json()).get("state") or response.status)
                except aiohttp.ServerDisconnectedError:
                    answers.append("lost")
        return answers

    (folder / "seen").mkdir()
    answers = asyncio.run(talk())
    written = (folder / "seen" / "target.jsonl").read_bytes()
    return answers, msgspec.json.Decoder(Execute | Settle).decode_lines(written)


def execute(id, attempt=1, fence=1):
    order = {"id": id, "attempt": attempt, "fence": fence, "kind": "drain_host", "target": "h", "params": {}}
    return "/execute", order


def settle(id, attempt=1):
    return "/settle", {"id": id, "attempt": attempt}


def test_a_repeated_request_runs_again_so_that_the_record_shows_it(tmp_path):
    answers, seen = converse(tmp_path, [execute("a"), execute("a"), settle("a")], action_s=0.01)
    assert answers == [200, 200, "done"]
    assert [request.runs_until is not None for request in seen[:2]] == [True, True]


def test_a_voided_attempt_is_refused_and_the_next_is_not(tmp_path):
    requests = [settle("a"), execute("a"), settle("a"), execute("a", attempt=2)]
    answers, seen = converse(tmp_path, requests, action_s=0.01)
    assert answers == ["void", 409, "void", 200]
    assert seen[1].runs_until is None


def test_a_fence_must_rise_from_one_action_to_the_next(tmp_path):
    requests = [execute("a", fence=5), execute("b", fence=4), execute("c", fence=5), execute("d", fence=6)]
    assert converse(tmp_path, [*requests, settle("b")], action_s=0.01)[0] == [200, 409, 409, 200, "failed"]


def test_an_early_answer_leaves_the_action_running(tmp_path):
    assert converse(tmp_path, [execute("a"), settle("a")], accepts_early=True, action_s=600)[0] == [
        202,
        "running",
    ]


def test_a_target_that_cannot_settle_voids_nothing(tmp_path):
    assert converse(tmp_path, [settle("a"), execute("a")], settles=False, action_s=0.01)[0] == [404, 200]


@pytest.mark.parametrize(
    ("quirk", "expected"),
    [
        (Quirk.DROPS_REQUEST, ["lost", "void"]),
        (Quirk.DROPS_ANSWER, ["lost", "done"]),
        (Quirk.REFUSES, [422, "failed"]),
    ],
)
def test_settling_tells_what_a_quirk_did(tmp_path, quirk, expected):
    assert (
        converse(tmp_path, [execute("a"), 0.05, settle("a")], quirks={quirk: 1}, action_s=0.01)[0] == expected
    )
