"""A GPU's series names the pod that uses it, so a drain changes its labels."""

import pytest

from galewatch.evidence.frames.variants import ENDED, Origin, variant
from tests.evidence.stage import Stage, edited
from tests.evidence.test_debts import scrape
from tests.evidence.test_kinship import posted, send_labelled, written

GPU = {"job": "dcgm", "instance": "10.0.0.1:9400", "gpu": "0", "UUID": "GPU-1"}
USER = {"pod": "train-x7k2p", "namespace": "ml", "container": "trainer"}
EXPORTER = {"pod": "dcgm-m9q4z", "namespace": "gpu-operator", "container": "exporter"}
EXPORTED = EXPORTER | {f"exported_{key}": value for key, value in USER.items()}
ROUTES = pytest.mark.parametrize("route", [posted, written])


def recovers(route, before, after, stage=None):
    stage = stage or Stage()
    assert send_labelled(stage, route, "hw_errors", [50] * 5, before)[-1] == "firing"
    is_clear = "clear" in send_labelled(stage, route, "hw_errors", [0] * 15, after)
    assert bool(stage.observations.lost_firing(stage.time)) != is_clear
    return is_clear


@ROUTES
@pytest.mark.parametrize(
    ("before", "after"),
    [
        (USER, {}),
        (USER, dict.fromkeys(USER, "")),
        (USER, EXPORTER),
        (EXPORTED, EXPORTER),
        (USER | {"Hostname": "dcgm-m9q4z"}, {"Hostname": "dcgm-b2c4d"}),
    ],
)
def test_a_device_recovers_without_the_workload_that_used_it(route, before, after):
    assert recovers(route, GPU | before, GPU | after)


@ROUTES
@pytest.mark.parametrize(
    ("before", "after"),
    [
        (GPU | USER, GPU | {"gpu": "1"}),
        (GPU | USER, GPU | {"job": "other"}),
        ({"job": "node"} | USER, {"job": "node"} | EXPORTER),
    ],
    ids=["another device", "another job", "no device"],
)
def test_nothing_else_pays_for_it(route, before, after):
    assert not recovers(route, before, after)


@ROUTES
def test_the_policy_says_which_labels_name_a_device(route):
    stage = Stage(edited(("format: 1", "format: 1\nlabels: {device: [fpga]}")))
    assert recovers(route, {"fpga": "0"} | USER, {"fpga": "0"}, stage)


@pytest.mark.parametrize("origin", [Origin.SCRAPE, Origin.RULE])
def test_a_row_of_an_earlier_release_takes_its_new_family_when_it_is_heard(origin):
    stage, device = Stage(), {"gpu": "0"}
    scrape(stage, {variant(origin, device | USER): 50}, times=5, gap_s=15)
    scrape(stage, {variant(origin, device, None, USER): 50}, gap_s=15)
    assert scrape(stage, {variant(origin, device): 0}, times=15, gap_s=15) == "clear"


def test_a_host_does_not_count_as_silent_while_the_new_series_makes_its_first_run():
    """Prometheus sends a scrape's new series before the stale markers of those that have gone."""
    stage, (used, idle) = Stage(), (variant(Origin.SCRAPE, {"gpu": "0"}, None, one) for one in (USER, None))
    scrape(stage, {used: 50}, times=5, gap_s=15)
    assert scrape(stage, {idle: 0, used | ENDED: None}, gap_s=15) == "unknown"
    assert stage.reading().may_resume
    assert scrape(stage, {idle: 5}, times=9, gap_s=15) == "unknown"
    assert not stage.reading().may_resume


def in_use(labels, replica=None):
    return variant(Origin.SCRAPE, {"gpu": "0"}, replica, labels)


@pytest.mark.parametrize("has_markers", [True, False])
@pytest.mark.parametrize("replicas", [[None], ["a", "b"]])
@pytest.mark.parametrize("busy_scrapes", [3, 20])
def test_a_device_that_was_idle_just_before_its_fault_recovers_when_idle_again(
    busy_scrapes, replicas, has_markers
):
    stage = Stage()
    idle, busy = ([in_use(labels, one) for one in replicas] for labels in (EXPORTER, EXPORTED))

    def change(old, new, value, times):
        """Prometheus sends a scrape's stale markers after its samples."""
        markers = {one | ENDED: None for one in old if has_markers}
        scrape(stage, dict.fromkeys(new, value) | markers, gap_s=15)
        return scrape(stage, dict.fromkeys(new, value), times=times - 1, gap_s=15)

    change([], idle, 0, 5)
    assert change(idle, busy, 50, busy_scrapes) == "firing"
    assert change(busy, idle, 0, 2) != "clear"
    assert scrape(stage, dict.fromkeys(idle, 0), times=10, gap_s=15) == "clear"


@pytest.mark.parametrize("is_beside", [True, False], ids=["heard beside it", "missed no scrape"])
def test_a_series_that_never_made_way_for_the_faulty_one_does_not_pay_for_it(is_beside):
    stage, other, faulty = Stage(), in_use(EXPORTER), in_use(EXPORTED)
    scrape(stage, {other: 0}, times=5, gap_s=15)
    if is_beside:
        scrape(stage, {faulty: 50, other: 0}, gap_s=15)
        scrape(stage, {other | ENDED: None}, gap_s=15)
    assert scrape(stage, {faulty: 50}, times=3, gap_s=15 if is_beside else 4) == "firing"
    scrape(stage, {faulty | ENDED: None})
    assert "clear" not in [scrape(stage, {other: 0}, gap_s=15) for _ in range(15)]
