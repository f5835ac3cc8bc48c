"""However a round's work is shared among deciders, the coordinator makes the same of it."""

from random import Random

import msgspec
import pytest

from galewatch.gate import checkpoint, state_diff
from galewatch.gate.commons.coordinator import Coordinator
from galewatch.gate.decisions import UNNUMBERED, Decided
from galewatch.gate.messages import EndOfPass
from galewatch.gate.result import PageChange, Result
from galewatch.gate.rulebook.inventory_summary import FleetSummary
from galewatch.gate.state.page_keys import PageKey, Source
from galewatch.gate.state.pages import PageRequest
from galewatch.gate.state_diff import ChangedRows
from galewatch.policy.world import Need, World

HOSTS = [f"h{number}" for number in range(12)]


def decided(host, number=UNNUMBERED, exchange=0, **fields):
    line = msgspec.json.encode({"number": number, "subject": host, **fields})
    return Decided(number, exchange, Need("drain_host", host), line)


def joined(*results):
    """Returns the step that a new coordinator makes of one round, and its pages."""
    memory, state = checkpoint.commons_state(None)
    lasting = checkpoint.watch_commons(memory, state)
    coordinator = Coordinator(
        World.empty().policy, FleetSummary([]), memory, state, lasting, lambda: b"origin"
    )
    coordinator.close(results, None)
    end = EndOfPass(0, 0, memory.clock.now, 0, False, 0, None, [], [], [])
    (step,) = coordinator.take_outcome(end, {}).steps
    return step, memory.pages


def opened(step):
    return msgspec.msgpack.decode(step.rows, type=ChangedRows)


def result_for(hosts, seed):
    """What happens to a host depends on the seed alone. The first four are granted an action."""
    result, rows = Result(0), ChangedRows()
    for host in hosts:
        rng, place = Random(f"{seed} {host}"), HOSTS.index(host)
        result.decisions += [decided(host, place + 1)] * (place < 4)
        result.decisions += [decided(host, reason=str(nth)) for nth in range(rng.randrange(3))]
        if rng.random() < 0.7:
            rows.put.setdefault("arbiter.targets", {})[f"host:{host}"] = {"settled_at": rng.randrange(99)}
        if rng.random() < 0.3:
            rows.removed.setdefault("arbiter.cases", {})["drain_host", host] = None
            rows.ended.append({"number": place})
            result.judged.append((place, "helped"))
        if rng.random() < 0.5:
            request = PageRequest(PageKey(rng.choice(["escalated", "dismissed"]), "drain_host"), host, {})
            result.pages.append(PageChange(Source("need", "drain_host", host), [request]))
    result.rows = state_diff.encode_rows(rows)
    return result


@pytest.mark.parametrize("seed", range(30))
def test_no_sharing_of_targets_and_no_order_changes_the_digest_the_decisions_or_the_pages(seed):
    rng, (whole, pages) = Random(seed), joined(result_for(HOSTS, seed))
    hosts, count = rng.sample(HOSTS, len(HOSTS)), rng.randint(2, 6)
    step, other_pages = joined(*(result_for(hosts[first::count], seed) for first in range(count)))
    assert (step.digest, other_pages) == (whole.digest, pages)
    ours, theirs = opened(step), opened(whole)
    assert (ours.put, ours.removed, ours.decisions) == (theirs.put, theirs.removed, theirs.decisions)
    assert state_diff.digest_after("", 0, state_diff.hash_sum_of(step.rows)) == whole.digest


def test_any_other_row_gives_another_digest():
    different = [
        ChangedRows(put={"a": {"x": None}}),
        ChangedRows(removed={"a": {"x": None}}),
        ChangedRows(put={"b": {"x": None}}),
        ChangedRows(put={"a": {"x": 1, "y": 2}}),
        ChangedRows(put={"a": {"x": 2, "y": 1}}),
        ChangedRows(put={"a": {"x": 1}, "b": {"y": 2}}),
        ChangedRows(put={"a": {"y": 2}, "b": {"x": 1}}),
        ChangedRows(ended=[["x", None]]),
    ]
    results = [Result(0, rows=state_diff.encode_rows(rows)) for rows in different]
    results += [Result(0, judged=[(1, "helped")]), Result(0, judged=[(1, "unknown")])]
    assert len({joined(result)[0].digest for result in results}) == len(results)


def test_decisions_with_no_grant_fill_the_gaps_by_exchange_and_then_by_need():
    first = [decided("h5"), decided("h9", 3, 1), decided("h3", exchange=1), decided("h3", 5, 2)]
    step, _ = joined(Result(0, first), Result(0, [decided("h4"), decided("h0", exchange=2)]))
    lines = map(msgspec.json.decode, opened(step).decisions)
    assert [(line["number"], line["subject"]) for line in lines] == [
        *enumerate(["h4", "h5", "h9", "h3", "h3", "h0"], 1)
    ]


@pytest.mark.parametrize("numbers", [(2,), (1, 1), (1, 3)])
def test_grants_that_would_skip_or_repeat_a_number_stop_the_gate(numbers):
    with pytest.raises(AssertionError, match="do not run on from 1"):
        joined(*(Result(0, [decided(host, number)]) for host, number in zip(HOSTS, numbers, strict=False)))


def test_a_result_of_another_round_stops_the_gate():
    with pytest.raises(AssertionError, match=r"positions \[7\]"):
        joined(Result(0), Result(7))
