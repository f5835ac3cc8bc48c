"""Filters over the history, against a plain reading of every row."""

import asyncio
import json
import random
from collections import Counter
from functools import wraps
from itertools import product
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from galewatch.errors import Unavailable
from galewatch.gate import api
from galewatch.gate.history import index, reader, rows
from galewatch.gate.history.files import Files
from galewatch.gate.history.reader import HistoryReader
from galewatch.gate.history.rows import History, HistoryRow
from galewatch.gateway.api import decisions, why_target
from galewatch.gateway.backend.polls import DecisionPolls

FILTERS = [
    api.Filter(),
    api.Filter("h1"),
    api.Filter("nobody"),
    api.Filter(kind="never"),
    api.Filter(kind=""),
    api.Filter("h2", "drain", "act"),
    api.Filter(outcome="blocked", since=70, until=230),
    api.Filter(since=299),
    api.Filter(since=1000),
    api.Filter(judgement="helped"),
    api.Filter("h3", "restart", judgement="unknown", since=50),
]


@pytest.fixture(autouse=True)
def small_units(monkeypatch):
    for module, name, value in (
        (rows, "CHUNK_ROWS", 8),
        (reader, "CHUNK_ROWS", 8),
        (reader, "CHUNKS_PER_STEP", 3),
        (index, "BLOCK_ROWS", 50),
        (index, "CHUNKS_PER_FILE", 4),
        (index, "ROWS_AT_ONCE", 5),
        (decisions, "FIRST_READ_MAX", 6),
    ):
        monkeypatch.setattr(module, name, value)


def in_a_loop(test):
    return wraps(test)(lambda **fixtures: asyncio.run(test(**fixtures)))


class Past:
    """A history whose actions end, and are judged, late and out of order. It plays a gateway's backend."""

    def __init__(self, data, count=300):
        self.data, self.files, self.history, self.random = data, Files(data), History(), random.Random(1)
        self.truth, self.live, self.unjudged, self.opened, self.lost = [], {}, [], [], set()
        self.on_read, self.disk_answers = lambda: None, asyncio.Event()
        self.disk_answers.set()
        self.gates, self.decisions, self.decision_readers = self, DecisionPolls(self), asyncio.Lock()
        self.grow(count)
        self.restart()

    def restart(self):
        self.reader = HistoryReader(self.history, self.content, Files(self.data, index.FOLDER))
        self.opened.clear()

    def grow(self, count):
        pick, history = self.random.choice, self.history
        for number in range(history.total + 1, history.total + 1 + count):
            one = {"number": number, "time": number, "kind": pick(["drain", "restart"]), "outcome": "blocked"}
            one |= {"subject": "rare" if number == 9 else f"h{pick(range(4))}", "action": None}
            if pick([True, False]):
                one |= {"outcome": "act", "action": {"id": f"a-{number}"}}
                self.live[f"a-{number}"] = SimpleNamespace(state="claimed", number=number)
            history.decisions.recent.append(HistoryRow(number, number, json.dumps(one).encode()))
            self.truth.append(one | {"action_state": one["action"] and "claimed", "action_outcome": None})
            if len(self.live) > 6:
                its = self.truth[self.live.pop(pick(list(self.live))).number - 1]
                state = its["action_state"] = pick(["done", "done", "failed", "cancelled"])
                ended = {"number": its["number"], "kind": its["kind"], "state": state}
                history.actions.recent.append(HistoryRow(its["number"], number, json.dumps(ended).encode()))
                self.unjudged += [its] * (state != "cancelled")
            if len(self.unjudged) > 6:
                its = self.unjudged.pop(pick(range(7)))
                its["action_outcome"] = pick(["helped", "did_not_help", "unknown"])
                history.record_outcomes([(its["number"], its["action_outcome"])])
        history.write_full_chunks(self.files)

    async def content(self, name):
        self.opened.append(name)
        await asyncio.sleep(0)
        await self.disk_answers.wait()
        self.on_read()
        if name in self.lost:
            raise Unavailable(name)
        return self.files.content(name)

    async def ask_any(self, _, read):
        lines, looked_to = await self.reader.decisions(read, total := self.history.total, self.live)
        return api.Decisions(lines, total, 0, looked_to)

    async def page(self, wanted, after=0, limit=1000, before=0, with_actions=True):
        read = api.ReadDecisions(
            0, after, limit, 0, None if wanted == api.Filter() else wanted, before, with_actions
        )
        return [json.loads(line) for line in (await decisions.read_page(self, read))[0]]

    def expected(self, wanted, after=0, limit=1000, before=0):
        return [
            one
            for one in self.truth[after : (before or api.NEWEST) - 1][:: -1 if before else 1]
            if wanted.target in (None, one["subject"])
            and wanted.kind in (None, one["kind"])
            and wanted.outcome in (None, one["outcome"])
            and wanted.judgement in (None, one["action_outcome"])
            and wanted.since <= one["time"] <= wanted.until
        ][:limit]

    async def check(self):
        for asked in product(FILTERS, (0, 49, 5000), (1, 20, 1000), (0, 1, 151, api.NEWEST)):
            assert await self.page(*asked) == self.expected(*asked), asked
        counts = {"drain": Counter(), "restart": Counter()}
        for one in self.truth:
            found = json.loads(await self.reader.finished_action(one["number"]) or b"{}")
            state = None if one["action_state"] == "claimed" else one["action_state"]
            assert (found.get("state"), found.get("outcome")) == (state, one["action_outcome"])
            counts[one["kind"]].update(filter(None, (state, one["action_outcome"])))
        assert await self.reader.index.counts() == counts


@in_a_loop
async def test_filters_and_counts_are_true_while_the_history_grows(tmp_path):
    past = Past(tmp_path)
    for more in 1, 2, 40, 0:
        await past.check()
        past.grow(more)


@pytest.mark.parametrize("search_s", [-1, 60])
@in_a_loop
async def test_a_search_needs_no_index_to_begin_with_and_may_be_cut_short(tmp_path, monkeypatch, search_s):
    monkeypatch.setattr(reader, "SEARCH_S", search_s)
    past = Past(tmp_path)
    for wanted, before in product(FILTERS, (0, api.NEWEST)):
        past.restart()
        assert await past.page(wanted, before=before) == past.expected(wanted, before=before)


@in_a_loop
async def test_targets_with_one_hash_are_told_apart(tmp_path, monkeypatch):
    monkeypatch.setattr(index, "_hash", len)
    await Past(tmp_path).check()


@in_a_loop
async def test_more_kinds_than_fit_a_byte_are_told_apart(tmp_path):
    past = Past(tmp_path, 0)
    for number in range(1, 601):
        one = {"number": number, "time": 0, "kind": f"k{number}", "subject": "h1"}
        past.history.decisions.recent.append(HistoryRow(number, 0, json.dumps(one).encode()))
    for number in 1, 255, 257, 600:
        assert [one["number"] for one in await past.page(api.Filter(kind=f"k{number}"))] == [number]


@in_a_loop
async def test_rows_that_move_to_chunks_during_a_search_are_found_once(tmp_path):
    past = Past(tmp_path)
    past.on_read = lambda: past.history.total < 700 and past.grow(8)
    for wanted in api.Filter(since=285), api.Filter("h1"):
        found = await past.page(replace(wanted, until=300), with_actions=False)
        assert [one["number"] for one in found] == [
            one["number"] for one in past.expected(replace(wanted, until=300))
        ]


@in_a_loop
async def test_a_restart_reads_only_the_newest_chunks_and_a_search_only_those_that_match(tmp_path):
    past = Past(tmp_path)
    await past.reader.index.catch_up()
    past.restart()
    await past.reader.index.load()
    await past.reader.index.catch_up()
    assert len(past.opened) == sum(len(its.chunks) % 4 for its in past.history.sequences)
    past.opened.clear()
    assert await past.page(api.Filter("rare"), before=api.NEWEST) == [past.truth[8]]
    assert past.opened == [past.history.decisions.chunks[1].name]
    await past.check()


@in_a_loop
async def test_an_index_that_is_damaged_or_of_another_history_is_made_again(tmp_path):
    await Past(tmp_path).reader.index.catch_up()
    past = Past(tmp_path, 100)
    past.random.seed(2)
    past.grow(200)
    kept = sorted((tmp_path / index.FOLDER).iterdir())
    sound = kept[0].read_bytes()
    kept[0].write_bytes(sound[:-9] + bytes(9))
    await past.reader.index.load()
    await past.check()
    await past.reader.index.catch_up()
    assert kept[0].read_bytes() == sound and not kept[-1].exists()


@in_a_loop
async def test_a_lost_chunk_fails_only_the_searches_that_it_could_answer(tmp_path):
    past, wanted = Past(tmp_path), api.Filter("h1")
    past.lost.add(past.history.decisions.chunks[20].name)
    assert not await past.reader.index.catch_up()
    for asked in {"after": 168}, {"before": 161}, {"limit": 20}, {"limit": 20, "before": api.NEWEST}:
        assert await past.page(wanted, **asked) == past.expected(wanted, **asked)
    for asked in {"after": 167}, {"before": 162}:
        with pytest.raises(Unavailable):
            await past.page(wanted, **asked)
    past.lost.clear()
    await past.check()


@in_a_loop
async def test_searches_that_hang_on_the_disk_hold_back_no_new_decision(tmp_path):
    past, wanted = Past(tmp_path), api.Filter("h1")
    await past.reader.index.catch_up()
    past.opened.clear()
    past.disk_answers.clear()
    hanging = asyncio.gather(*(past.page(wanted, after) for after in (0, 50, 100)))
    while len(past.opened) < reader.THREADS:
        await asyncio.sleep(0)
    newest = api.Filter(past.truth[-1]["subject"]), 299
    assert await asyncio.wait_for(past.page(*newest), 20) == [past.truth[-1]]
    assert len(past.opened) == reader.THREADS
    past.disk_answers.set()
    assert (await hanging)[0] == past.expected(wanted)


@in_a_loop
async def test_a_targets_last_actions_leave_out_those_of_a_namesake(tmp_path, monkeypatch):
    past = Past(tmp_path, 600)
    action = msgspec.defstruct("Ordered", ["id"])
    brief = msgspec.defstruct("Decision", ["number", "kind", ("action", action)])
    monkeypatch.setattr(why_target, "Decision", brief)
    monkeypatch.setattr(why_target, "read_action", lambda *_: asyncio.sleep(0, api.Filter()))
    drains = [one["number"] for one in past.expected(api.Filter("h1", "drain", "act"), before=api.NEWEST)]
    found = await why_target.last_actions(past, 0, "h1", {"restart"})
    assert len(drains) > 20 and [one["decision"] for one in found] == drains[:20]
