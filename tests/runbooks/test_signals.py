"""`metric` and `where`, and the labels that a series keeps."""

import json
import random

import numpy as np
import pytest

from galewatch.errors import InvalidInput
from galewatch.evidence.frames.frame import Frame
from galewatch.evidence.frames.samples import Samples
from galewatch.gateway.intake.columns import numbers_of
from galewatch.matchers import Matchers
from tests.runbooks.gateway import ROUTES, Gateway
from tests.runbooks.site import policy_of

UNITS = """
scrape_interval_s: 1
signals:
  unit: {of: host, where: [state=odd]}
  failed: {of: host, metric: unit, where: [state=failed, name=~app-.*]}
  not_active: {of: host, metric: unit, where: [state!=active]}
  masked: {of: host, role: fact, metric: unit, where: [state=masked]}
conditions:
  odd: {signal: unit, fires: {above: 0.5}, clears: {below: 0.5}}
  failed: {signal: failed, fires: {above: 0.5}, clears: {below: 0.5}}
  not_active: {signal: not_active, fires: {above: 0.5}, clears: {below: 0.5}}
"""


def firing(gateway):
    return [name for name, state in gateway.states().items() if state == "firing"]


@pytest.mark.parametrize("route", ROUTES)
@pytest.mark.parametrize(
    ("metric", "labels", "fired"),
    [
        ("unit", {"state": "failed", "name": "app-a"}, ["failed", "not_active"]),
        ("unit", {"state": "failed", "name": "my-app-a"}, ["not_active"]),
        ("unit", {"state": "odd"}, ["odd", "not_active"]),
        ("unit", {"state": "active", "name": "app-a"}, []),
        ("unit", {}, ["not_active"]),
        ("failed", {"state": "failed", "name": "app-a"}, []),
    ],
)
def test_each_signal_reads_the_series_of_its_metric_that_match(route, metric, labels, fired):
    gateway = Gateway(UNITS)
    for _ in range(3):
        gateway.sample(route, metric, 1, **labels)
    assert firing(gateway) == fired


@pytest.mark.parametrize("route", ROUTES)
def test_an_edit_that_overtakes_a_frame_gives_no_signal_what_it_does_not_read(route):
    sender, gate = Gateway(UNITS), Gateway(UNITS)
    gate.edit(gate.world.policy)
    for _ in range(3):
        sender.sample(route, "unit", 1, state="active")
    gate.time = sender.time
    gate.observations.fold(Samples.read(sender.entries))
    assert firing(gate) == []


@pytest.mark.parametrize("route", ROUTES)
def test_a_fact_may_share_a_metric_with_samples(route):
    gateway = Gateway(UNITS)
    gateway.sample(route, "unit", 1, state="masked")
    assert gateway.observations.fact(gateway.series("masked")) == 1


def send_columns(gateway, signal):
    for _ in range(3):
        gateway.time += 1
        columns = np.array([gateway.series(signal)]), np.array([gateway.time]), np.ones(1)
        gateway.store(gateway.index.rows_of_columns(*columns))


def disks(**wheres):
    signals = {name: {"of": "host", "metric": "disk", "where": its} for name, its in wheres.items()}
    conditions = {
        name: {"signal": name, "fires": {"above": 0.5}, "clears": {"below": 0.5}} for name in wheres
    }
    return Gateway(f"signals: {json.dumps(signals)}\nconditions: {json.dumps(conditions)}")


def number_for(gateway, name):
    index = gateway.index
    return numbers_of([(index.routing.signal_for(name), None, "h0", None)], index, 64).item()


@pytest.mark.parametrize(
    ("signal", "fired"), [("root", ["root", "system", "each"]), ("data", ["data", "each"])]
)
def test_a_number_counts_for_its_signal_and_for_those_that_include_it(signal, fired):
    gateway = disks(root=["mount=/"], data=["mount!=/"], system=["mount=~/|/boot"], each=[])
    assert number_for(gateway, signal) == gateway.series(signal)
    send_columns(gateway, signal)
    assert firing(gateway) == fired


def test_a_metrics_name_never_gets_the_number_of_a_signal_that_needs_a_label():
    assert number_for(disks(root=["mount=/"]), "disk") == 0
    gateway = disks(root=["mount=/"], each=[])
    assert number_for(gateway, "disk") == gateway.series("each")


@pytest.mark.parametrize("seed", range(25))
def test_a_number_is_refused_or_counts_for_its_own_signal_and_none_that_could_be_another_series(seed):
    draw = random.Random(seed)
    matchers = [label + test for label in "ab" for test in ("=x", "=y", "!=x", "!=y", "=~x|y", "!~x|y")]
    wheres = {name: draw.sample(matchers, draw.randrange(3)) for name in ("one", "two", "three")}
    gateway = disks(**wheres)
    if not number_for(gateway, "one"):
        with pytest.raises(InvalidInput, match="send JSON Lines"):
            send_columns(gateway, "one")
        return
    send_columns(gateway, "one")
    assert "one" in firing(gateway)
    for labels in ({"a": a, "b": b} for a in ("", *"xyz") for b in ("", *"xyz")):
        if Matchers(wheres["one"]).match(labels):
            assert all(Matchers(wheres[name]).match(labels) for name in firing(gateway))


@pytest.mark.parametrize("route", ROUTES)
@pytest.mark.parametrize(("where", "labels"), [("[type=Ready]", {"type": "Ready"}), ("[]", {})])
def test_a_renamed_metric_reaches_its_signal_by_every_route(route, where, labels):
    gateway = Gateway(f"""
scrape_interval_s: 1
labels: {{signals: {{kubernetes_node_condition: ready}}}}
signals: {{ready: {{of: host, where: {where}}}}}
conditions: {{down: {{signal: ready, fires: {{below: 0.5}}, clears: {{above: 0.5}}}}}}
""")
    for _ in range(3):
        gateway.sample(route, "kubernetes_node_condition", 0, **labels)
    assert firing(gateway) == ["down"]


@pytest.mark.parametrize("route", ROUTES[1:])
def test_a_quiet_series_labels_are_found_in_every_samples_own_frame(route):
    gateway = Gateway(UNITS)
    for _ in range(100):
        gateway.sample(route, "unit", 0, gap_s=15, state="failed", name="app-a")
    sent = {"__name__": "unit", "host": "h0", "state": "failed", "name": "app-a"}
    for frame in map(Frame, gateway.entries):
        assert [frame.labels(0), frame.labels(1)] == [sent, sent]


@pytest.mark.parametrize(
    ("signal", "message"),
    [
        ("where: [state]", r"signals.s.where\[0\]: 'state' is not LABEL"),
        ("metric: errors_total", "signals.s.metric: .*`rate_s`"),
        ("metric: 'rate(errors[5m])'", "signals.s.metric: .*like a query"),
        ("metric: old", "signals.s.metric: .*give 'new'"),
        ("rate_s: 60, query: up", "signals.s.query: it cannot go with rate_s"),
        ("rate_s: 60, role: fact", "signals.s.rate_s: it needs the role sample"),
        ("pattern: oom", "signals.s.within_s: give pattern and within_s"),
        ("within_s: 5", "signals.s.within_s: give pattern and within_s"),
        ("pattern: '(?=a)', within_s: 5", "signals.s.pattern: .*RE2"),
        ("query: up, every_s: 0.5", "signals.s: .*every_s"),
        ("query: up, metric: up", "signals.s.metric: a query takes none"),
        ("query: up, where: [a=b]", "signals.s.where: a query takes none"),
        ("query: up, every_s: 300", "signals.s.every_s: .*fall silent"),
        ("every_s: 5", "signals.s.every_s: it is only for a query"),
        ("rate_s: 60", "conditions.c.clears: .*never below 0"),
    ],
)
def test_a_signal_that_cannot_work_is_refused(signal, message):
    rest = (
        "conditions: {c: {signal: s, fires: {above: 0}, clears: {below: 0}}}\nlabels: {signals: {old: new}}"
    )
    with pytest.raises(InvalidInput, match=message):
        policy_of(f"signals: {{s: {{of: host, {signal}}}}}\n{rest}")


def firing_labels(gateway, condition="failed", signal="failed"):
    variants = gateway.observations.variants(gateway.series(signal), condition)
    return [one.labels and one.labels["name"] for one in variants if one.reading.state == "firing"]


@pytest.mark.parametrize("route", ROUTES)
def test_the_fold_has_the_labels_of_what_fires_and_keeps_no_others(route):
    gateway = Gateway(UNITS)
    for values in [(0, 0, 0)] * 5 + [(1, 0, 1)] * 3:
        for name, value in zip(("app-a", "app-b", "app-c"), values, strict=True):
            gateway.sample(route, "unit", value, state="failed", name=name)
    gateway.restart()
    assert firing_labels(gateway) == ["app-a", "app-c"]
    for name in ["app-a", "app-b", "app-c"] * 3:
        gateway.sample(route, "unit", 0, state="failed", name=name)
    assert gateway.observations.save().labels == {}


@pytest.mark.parametrize("route", ROUTES)
def test_the_fold_has_the_labels_of_a_rate_that_fires_after_a_silence(route):
    gateway = Gateway(
        "scrape_interval_s: 1\n"
        "signals: {drops: {of: host, metric: drops_total, rate_s: 5}}\n"
        "conditions: {bad: {signal: drops, fires: {above: 5}, clears: {below: 1}}}"
    )
    gateway.sample(route, "drops_total", 0, name="eth0")
    gateway.expire(121)
    assert gateway.observations.save().labels == {}
    for value in [0] * 10 + [100, 200, 300]:
        gateway.sample(route, "drops_total", value, name="eth0")
    assert firing_labels(gateway, "bad", "drops") == ["eth0"]
