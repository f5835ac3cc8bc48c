"""A calm move leaves the evidence as the rules of rollouts would, and is stored in one way."""

import random
from collections import Counter

import msgspec
import pytest
from msgspec.structs import replace

from galewatch.evidence.deploys.updates import deploys
from galewatch.evidence.deploys.updates.moves import Moves
from galewatch.evidence.event import Event
from galewatch.policy.inventory import Patch
from tests.evidence.stage import Stage, edited, fleet

HOSTS = [f"h{number}" for number in range(8)]
SHAPES = "hosts", "listed", "unversioned"
WEIGHTS = {
    "move": 9,
    "grow": 2,
    "shrink": 2,
    "flip": 3,
    "fail": 1,
    "deploy": 1,
    "notice": 1,
    "recreate": 0.5,
    "": 9,
}


class Churn:
    """One service whose instances come, go and sometimes fail, with a deploy now and then."""

    def __init__(self, seed, shape, takes_short_way):
        self.stage, self._rng, self._shape = (
            Stage(inventory=fleet(hosts=len(HOSTS))),
            random.Random(seed),
            shape,
        )
        self._takes_short_way, self._version, self._made, self._failing = takes_short_way, "v1", 0, set()
        self._ready_share = 0.9 if seed % 2 else 0.6
        self._instances = [self._new_instance(host) for host in HOSTS[:3]]
        self._patch(is_move=False)

    def _new_instance(self, host):
        self._made += 1
        version = {"version": self._version} if self._shape == "listed" else {}
        return {
            "id": f"p{self._made}",
            "host": host,
            "ready": self._rng.random() < self._ready_share,
        } | version

    def _patch(self, is_move):
        stage, service = self.stage, {"id": "cart", "group": "g", "tenant": "t", "version": self._version}
        hosts = [instance["host"] for instance in self._instances]
        service |= {"hosts": hosts} if self._shape == "hosts" else {"instances": self._instances}
        stage.head += 1
        touched = stage.world.apply(msgspec.convert({"services": [service]}, Patch), stage.time)
        moved = 0, touched.left["instance"], touched.joined["instance"], stage.head, stage.time
        may_skip = self._takes_short_way and is_move and touched.moves and not touched.grew
        if not (may_skip and stage.observations.follow_calm_move(*moved)):
            stage.observations.follow(touched, stage.head, stage.time)
        stage.edit()

    def step(self):
        rng, stage, instances = self._rng, self.stage, self._instances
        events = [
            Event(stage.time, signal, "cart", instance["host"], value=value)
            if self._shape == "hosts" or self._made % 7 == 0
            else Event(stage.time, signal, "cart", instance=instance["id"], value=value)
            for instance in instances
            for signal, value in [
                ("error_rate", 0.9 if instance["id"] in self._failing or rng.random() < 0.04 else 0.0),
                ("latency_ms", 20.0),
            ]
        ]
        stage.append(events)
        stage.expire(rng.choice([1, 5, 5, 20, 100]))
        free, chosen = (
            sorted(set(HOSTS) - {instance["host"] for instance in instances}),
            rng.choice(instances),
        )
        weights = WEIGHTS if stage.time % 2500 > 1800 else WEIGHTS | {"deploy": 0, "notice": 0, "recreate": 0}
        match rng.choices(list(weights), list(weights.values())):
            case ["move"]:
                instances[instances.index(chosen)] = self._new_instance(rng.choice(free))
                self._patch(is_move=True)
            case ["grow"] if len(instances) < 6:
                instances.append(self._new_instance(rng.choice(free)))
                self._patch(is_move=True)
            case ["shrink"] if len(instances) > 1:
                instances.remove(chosen)
                self._patch(is_move=True)
            case ["flip"]:
                for instance in rng.sample(instances, rng.randint(1, len(instances))):
                    instance["ready"] = rng.random() < self._ready_share
                self._patch(is_move=False)
            case ["fail"]:
                self._failing.add(chosen["id"])
            case ["deploy"] if rng.random() < 0.5:
                self._version = f"v{self._made}"
                self._patch(is_move=False)
            case ["recreate"]:
                self._version = f"v{self._made}"
                stage.deploy(self._version, gap_s=0)
                instances[:] = [self._new_instance(old["host"]) | {"ready": False} for old in instances]
                self._patch(is_move=False)
            case ["notice"]:
                stage.deploy(self._version, gap_s=0, ago_s=rng.choice([0, 30]))


def states(seed, shape, takes_short_way, is_restarted=False):
    """Returns what is stored after each step, and what a reader finds then."""
    churn, stored, read = Churn(seed, shape, takes_short_way), [], []
    for step in range(160):
        churn.step()
        if is_restarted and step % 7 == 0:
            churn.stage.restart()
        observations, saved = churn.stage.observations, churn.stage.observations.save()
        ledger = observations.histories.ledgers.get(observations.histories.series_of("cart"))
        stored.append(churn.stage.saved())
        read.append(
            (replace(ledger, review_at=0), replace(saved, ledgers={}, moves={}), len(churn.stage.notes.moves))
        )
    return stored, read


@pytest.mark.parametrize("shape", SHAPES)
def test_a_calm_move_reads_as_any_other_and_is_stored_in_one_way(shape, monkeypatch):
    monkeypatch.setattr(
        deploys, "PRUNE_EVERY_S", 0.0
    )  # Calm moves lapse on time, and others would soon after.
    ways, take_if_calm = Counter(), Moves.take_if_calm

    def counted(*arguments):
        ways[is_calm := take_if_calm(*arguments)] += 1
        return is_calm

    for seed in range(8):
        monkeypatch.setattr(Moves, "take_if_calm", counted)
        stored, read = states(seed, shape, takes_short_way=True)
        assert states(seed, shape, takes_short_way=False, is_restarted=True)[0] == stored
        monkeypatch.setattr(Moves, "take_if_calm", lambda *_: False)
        assert states(seed, shape, takes_short_way=False)[1] == read
    assert min(ways[True], ways[False]) > 50


def rested(stage, seconds):
    for _ in range(seconds // 20):
        stage.expire(20)
    return stage.observations.histories.ledgers.get(stage.observations.histories.series_of("cart"))


@pytest.mark.parametrize(("deployed_s_ago", "remembered"), [(600, 1), (1000, 0)])
def test_a_host_that_joins_while_a_deploy_can_be_rolled_back_is_remembered(deployed_s_ago, remembered):
    stage = Stage()
    stage.deploy("v2")
    rested(stage, deployed_s_ago)
    stage.edit(inventory=fleet(on=["h1", "h2", "h3"]))
    assert len(rested(stage, 400).joined) == remembered


def test_a_version_that_becomes_ready_long_after_its_deploy_has_served():
    stage = Stage()

    def list_pods(ready):
        pods = [{"id": f"p{number}", "host": "h0", "version": "v2", "ready": ready} for number in range(3)]
        service = {"id": "cart", "group": "g", "tenant": "t", "version": "v2", "instances": pods}
        touched = stage.world.apply(msgspec.convert({"services": [service]}, Patch), stage.time)
        stage.observations.follow(touched, stage.head, stage.time)
        return stage.observations.notices("cart")[-1].never_ready

    stage.deploy("v2")
    assert list_pods(ready=False)
    rested(stage, 1000)
    assert not list_pods(ready=True)


def departed_after(*edits):
    """Returns the past of an instance that left after two bad samples, as it reads after these edits."""
    stage = Stage()
    stage.errors(0, 0, 0, 0, 0.9, 0.9, hosts=["h0"])
    stage.edit(inventory=fleet(on=["h1", "h2", "h3"]))
    for policy in edits:
        stage.edit(policy)
    stage.restart()
    histories = stage.observations.histories
    (period,) = histories.ledgers[histories.series_of("cart")].departed
    return bool(period.parting), histories.pasts.opened(period)


def test_the_rows_of_an_instance_that_left_stay_packed_until_an_edit_changes_its_tables():
    is_packed, period = departed_after()
    assert is_packed
    assert sum(stretch.count for stretch in period.traces["service_errors"][0].stretches) == 6
    assert departed_after(edited(("above: 10", "above: 20"))) == (True, period)
    assert departed_after(edited(("fires: {above: 500}", "samples: 9, fires: {above: 500}"))) == (
        False,
        period,
    )
