"""A run that is judged in slices gets the verdict of its whole log, or is refused."""

import dataclasses
from collections import Counter
from itertools import groupby
from random import Random
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from galewatch.errors import InvalidInput
from galewatch.policy.parse import parse_policy
from galewatch_lab.bench.producer import BACKLOG_BATCH_EVENTS
from galewatch_lab.check import api, sent
from galewatch_lab.check.judge import judge
from galewatch_lab.check.observe import SAMPLE_PAGE_ENTRIES, drawn_pages
from galewatch_lab.check.policy import REFERENCE
from galewatch_lab.check.record import Answer, Batch, Undated
from tests.check import rehearsed, runbooks
from tests.check.scene import Scene
from tests.check.sliced import judge_here, sliced

SECONDS = 100
"""No series can fall silent in that time. A slice would refuse such a run."""


def rehearse_a_sparse_fleet(seed, gates_rules):
    """Few subjects are neighbours here, and some senders lag. The gate gets the rules as changed."""
    random = Random(seed)
    hosts = [api.Host(f"h{number}", f"r{number // 4}") for number in range(16)]
    tenants = [api.Tenant(f"t{number}") for number in range(4)]
    services = [
        api.Service(f"s{n}", f"g{n % 2}", f"t{n % 4}", [h.id for h in random.sample(hosts, 1 + n % 2)], "v0")
        for n in range(8)
    ]
    inventory, policy = api.Inventory(hosts, tenants, services), rehearsed.with_short_windows(random)
    if seed % 2:  # The fleet's budget then never binds, so a slice lists only some of the hosts.
        ample = replace(policy.rules["fleet_budget"], share=1)
        policy = replace(policy, rules=policy.rules | {"fleet_budget": ample})

    def parse(text):
        declared = msgspec.json.decode(text)
        rules = {name: rule | gates_rules.get(name, {}) for name, rule in declared["rules"].items()}
        return parse_policy(msgspec.json.encode(declared | {"rules": rules}))

    with mock.patch("tests.check.rehearsed.parse_policy", parse):
        cluster = rehearsed.Recorded(policy, inventory, random)
    arrivals = rehearsed.random_events(random, policy, inventory, (start := rehearsed.START, start + SECONDS))
    arrivals = runbooks.with_backlogs(random, arrivals, start - 150)
    for half_second, batch in groupby(arrivals, lambda arrival: int(2 * arrival.time) + 1):
        cluster.run_until(half_second / 2)
        cluster.send([event for _, event in batch if event.ts > cluster.time - SECONDS])
        if random.random() < 0.05:
            cluster.change(rehearsed.random_patch(random, cluster.fleet.inventory(), inventory))
    cluster.run_until(cluster.time + 0.5)
    return cluster.record()


def summary(verdict):
    needs = sorted(verdict.needs, key=lambda need: (need.position, need.kind, need.target))
    return verdict.broken, verdict.wrong, needs


@pytest.mark.parametrize(
    ("gates_rules", "check"),
    [
        ({}, None),
        ({"rack_budget": {"share": 1}, "fleet_budget": {"share": 1}}, "COMPATIBLE"),
        ({"fleet_budget": {"share": 0.01}}, "NEED_MET"),
    ],
    ids=["a right gate", "a gate that drains too many", "a gate that drains too few"],
)
def test_slices_find_what_the_whole_log_does(gates_rules, check, tmp_path):
    broken = Counter()
    for seed in range(4):
        record = rehearse_a_sparse_fleet(seed, gates_rules)
        whole = judge(record)
        assert summary(judge_here(sliced(record, tmp_path / str(seed)))) == summary(whole), f"seed {seed}"
        broken.update(whole.broken)
    assert check in broken if check else not broken


def unacknowledged(batch, count):
    return replace(batch, count=count, answers=[Answer("n1", 1000.0, 1000.1, 0, 0, 0)])


@pytest.mark.parametrize(
    ("in_doubt", "is_extra"),
    [([3, 3], False), ([1, 2, 3, 9], False), ([3], True), ([100], True), ([2, 4], True)],
)
def test_a_batch_in_doubt_accounts_only_for_its_own_number_of_events_and_once(in_doubt, is_extra, tmp_path):
    """The log has two stretches of three events that no acknowledgement explains."""
    scene = Scene()
    for host in "h1", "h2", "h3":
        scene.hardware(host, 0, 0, 0)
        scene.tick()
    record = sliced(scene.record(), tmp_path)
    first, _, last = record.all(Batch)
    seen = [seen for seen in record.seen if seen not in (first, last)]
    seen += [unacknowledged(first, count) for count in in_doubt]
    assert ("NOTHING_EXTRA" in judge_here(dataclasses.replace(record, seen=seen)).broken) == is_extra


def lose_the_set_of_h7(record):
    lost = next(each for each in sent.read_sets(record.folder) if "h7" in each.subjects)
    (record.folder / f"sent/{lost.name}.json").unlink()
    record.seen[:] = [replace(s, producer=lost.name) if isinstance(s, Batch) else s for s in record.seen]


def list_h7_twice(record):
    other = next(each for each in sent.read_sets(record.folder) if "h7" not in each.subjects)
    sent.write_set(record.folder, replace(other, subjects=[*other.subjects, "h7"]))


@pytest.mark.parametrize(
    ("doctor", "reason"),
    [
        (lose_the_set_of_h7, "no sender's set has the events of"),
        (list_h7_twice, "several senders' sets have h7"),
        (lambda record: record.seen.append(Undated(1)), "must be read back whole"),
    ],
)
def test_a_record_whose_slices_would_lack_evidence_is_refused(doctor, reason, tmp_path):
    """The whole log shows that h7 was never drained."""
    scene = Scene()
    for host in range(8):
        scene.hardware(f"h{host}", *[20 * (host == 7)] * 3)
    scene.wait(20)
    record = sliced(scene.record(), tmp_path)
    assert "NEED_MET" in judge_here(record).broken
    doctor(record)
    with pytest.raises(InvalidInput, match=reason):
        judge_here(record)


def test_a_policy_with_an_implied_cap_is_refused(tmp_path):
    rules = {name: rule for name, rule in REFERENCE.rules.items() if name != "fleet_budget"}
    scene = Scene(policy=replace(REFERENCE, rules=rules))
    scene.fail("h7")
    with pytest.raises(InvalidInput, match="must be read back whole"):
        judge_here(sliced(scene.record(), tmp_path))


def test_the_sample_has_room_for_a_whole_batch_of_a_backlog_wherever_it_is_drawn():
    pages, spanned = set(drawn_pages(6000, 0.01)), BACKLOG_BATCH_EVENTS // SAMPLE_PAGE_ENTRIES + 1
    assert len(pages) == 60
    assert sum(pages.issuperset(range(page, page + spanned)) for page in pages) >= len(pages) / 2
