"""What an edit of the policy or the inventory leaves known."""

import numpy as np
import pytest
from msgspec.structs import replace

from galewatch.evidence.facts import early
from galewatch.evidence.frames.variants import Origin, variant
from galewatch.policy import slots
from galewatch.policy.inventory import Host, Inventory, Service, Tenant
from galewatch.policy.schema import Clearing
from tests.evidence.rationing import limit, neighbours
from tests.evidence.stage import Stage, edited, fleet


def test_a_renamed_condition_keeps_its_state_and_its_run():
    stage = Stage()
    stage.hardware(50, 50, 50, 5, 5, 5, 5, 0)
    before = stage.reading()
    stage.edit(edited(("host_faulty", "host_sick")))
    assert stage.reading(condition="host_sick") == before
    assert (before.state, before.run) == ("firing", 1)


@pytest.mark.parametrize(
    ("values", "threshold", "state"),
    [
        ([50] * 9, 20, "firing"),
        ([50] * 9, 60, "unknown"),
        ([50] * 3 + [5] * 4, 20, "unknown"),
        ([50] * 3 + [0] * 3, 20, "clear"),
        ([5] * 9, 4, "firing"),
        ([0] * 9, 4, "clear"),
        ([], 4, "clear"),
    ],
)
def test_a_new_threshold_is_settled_from_the_buffer_or_else_by_the_next_run(values, threshold, state):
    stage = Stage()
    stage.hardware(*values)
    stage.edit(edited(("above: 10", f"above: {threshold}")))
    assert stage.state() == state
    assert (stage.series() in stage.observations.notable()) == (state != "clear")
    stage.hardware(70, 70, 70)
    assert stage.state() == "firing"


def test_a_removed_condition_leaves_nothing_behind():
    stage = Stage()
    stage.send("latency_ms", *[900] * 9, service="cart", host="h0")
    stage.edit(edited(("  service_slow:", "  # service_slow:")))
    assert (stage.observations.notable(), stage.observations.firing([stage.series("latency_ms")])) == ([], [])


def test_what_was_failing_before_a_deploy_outlasts_a_new_name_and_threshold():
    stage = Stage()
    stage.errors(0.5, 0.5, 0.5)
    stage.deploy("v2")
    stage.edit(edited(("service_errors", "errors"), ("above: 0.05", "above: 0.9")))
    assert stage.release().failing_before == ("errors",)


def test_a_raised_threshold_excuses_the_errors_from_before_a_deploy():
    stage = Stage()
    stage.errors(0.07, 0.07, 0.07)
    stage.edit(edited(("above: 0.05", "above: 0.2")))
    stage.deploy("v2")
    stage.errors(0.9, 0.9, 0.9)
    assert (stage.release().failing_before, stage.release().last_good) == ((), "v1")


def test_bad_samples_on_both_sides_of_an_edit_are_one_failure_before_a_deploy():
    stage = Stage()
    stage.errors(0.5, 0.5)
    stage.edit(edited(("above: 0.05", "above: 0.1")))
    stage.errors(0.5)
    stage.deploy("v2")
    assert stage.release().failing_before == ("service_errors",)


@pytest.mark.parametrize(("before", "after", "further"), [(5, 3, 0), (3, 5, 0), (3, 5, 1), (3, 5, 2)])
def test_a_failure_before_a_deploy_outlasts_a_change_of_run_length(before, after, further):
    def policy(samples):
        return edited(("reset_by_deploy:", f"samples: {samples}, reset_by_deploy:"))

    stage = Stage(policy(before))
    stage.errors(0.5, 0.5, 0.5)
    stage.edit(policy(after))
    stage.errors(*[0.5] * further)
    stage.deploy("v2")
    assert stage.release().failing_before == ("service_errors",)


@pytest.mark.parametrize(
    ("before", "threshold", "after", "failing"),
    [
        ([0.5] * 3, 0.05, [0] * 4, True),
        ([0.5] * 3, 0.05, [0] * 5, False),
        ([0.5] * 3 + [0.03] * 9, 0.05, [0.03] * 9, True),
        ([0.5] * 3, 0.1, [], True),
        ([0.5] * 3, 0.9, [], False),
        ([0.5] * 2, 0.05, [0.5], False),
        ([0.5] * 3 + [0] * 3, 0.05, [0.5], False),
    ],
)
def test_a_failure_that_edits_leave_unknown_counts_against_its_version_until_a_run_settles_it(
    before, threshold, after, failing
):
    stage = Stage()
    stage.errors(*before)
    for samples in 6, 5:
        longer = "reset_by_deploy:", f"samples: {samples}, reset_by_deploy:"
        stage.edit(edited(longer, ("above: 0.05", f"above: {threshold}")))
    stage.restart()
    stage.errors(*after)
    assert stage.state(condition="service_errors") != "firing"
    stage.deploy("v2")
    assert bool(stage.release().failing_before) == failing
    stage.errors(0)
    stage.deploy("v3", gap_s=1000)
    assert not stage.release().failing_before


@pytest.mark.parametrize("failing", [["h0"], ["h0", "h1"]])
@pytest.mark.parametrize("later", [["h0"], ["h2", "h3"], ["h0", "h1", "h2", "h3"]])
def test_a_deploy_is_judged_on_the_instances_that_it_had(failing, later):
    stage = Stage()
    stage.errors(0.5, 0.5, 0.5, hosts=failing)
    stage.deploy("v2")
    stage.edit(inventory=fleet(on=later))
    stage.restart()
    assert bool(stage.release().failing_before) == (len(failing) == 2)


def test_another_services_errors_are_no_failure_before_a_deploy():
    stage = Stage(inventory=fleet(services=("cart", "shop")))
    stage.errors(0.5, 0.5, 0.5)
    stage.deploy("v2", service="shop")
    assert not stage.release(service="shop").failing_before


@pytest.mark.parametrize(
    ("values", "state"), [([0.5] * 3, "firing"), ([0] * 3, "clear"), ([0.5, 0.03, 0.5], "clear")]
)
def test_an_instance_that_leaves_while_firing_fails_in_its_successors_place_for_three_samples(values, state):
    stage = Stage()
    stage.errors(0, 0, 0, hosts=["h1", "h2"])
    stage.errors(0.5, 0.5, 0.5, hosts=["h0"])
    before = stage.reading("h0", "service_errors")
    stage.edit(inventory=fleet(on=["h1", "h2", "h3"]))
    stage.restart()
    assert replace(stage.reading("h3", "service_errors"), heard=before.heard, born=before.born) == before
    assert stage.observations.silent_hosts(stage.time + 200) == {"h1", "h2"}
    stage.errors(*values[:2], hosts=["h3"])
    assert stage.state("h3", "service_errors") == "firing"
    stage.errors(values[2], hosts=["h3"])
    after = stage.reading("h3", "service_errors")
    assert (after.state, after.since) == (state, before.since if state == "firing" else stage.head)
    stage.errors(*[0.03] * 9, hosts=["h3"])
    assert stage.state("h3", "service_errors") == state


def test_a_failure_is_passed_on_again_and_never_to_an_established_instance():
    stage = Stage(inventory=fleet(hosts=5))
    stage.errors(0, 0, 0, hosts=["h1", "h2"])
    stage.errors(0.5, 0.5, 0.5, hosts=["h0"])
    for hosts, firing in (["h3"], ["h3"]), (["h4"], ["h4"]), ([], []):
        stage.edit(inventory=fleet(hosts=5, on=["h1", "h2", *hosts]))
        assert stage.observations.notable() == [stage.series("error_rate", host) for host in firing]


def test_a_subject_that_is_removed_and_added_again_is_new():
    stage = Stage()
    stage.hardware(50, 50, 50, host="h3")
    stage.send("burn_in", 1, 0, host="h3")
    stage.deploy("v2")
    stage.edit(inventory=fleet(hosts=3, services=()))
    stage.hardware(50, 50, 50, host="h3")
    stage.edit(inventory=fleet(version="v7"))
    assert (stage.state("h3"), stage.observations.fact(stage.series("burn_in", "h3"))) == ("clear", None)
    assert [notice.version for notice in stage.observations.notices("cart")] == ["v7"]


@pytest.mark.parametrize("was_known", [False, True])
@pytest.mark.parametrize(("wait_s", "fact", "version"), [(890, 1, "v2"), (901, None, "v1")])
def test_a_fact_or_a_deploy_counts_if_its_subject_joins_within_15_minutes(wait_s, fact, version, was_known):
    larger = fleet(hosts=5, services=("cart", "shop"))
    stage = Stage(inventory=larger if was_known else None)
    stage.edit(inventory=fleet())
    stage.send("burn_in", 0, 1, host="h4")
    stage.deploy("v2", "shop")
    stage.edit()
    stage.restart()
    stage.time += wait_s
    stage.edit(inventory=larger)
    assert (
        stage.observations.fact(stage.series("burn_in", "h4")),
        stage.release(service="shop").version,
    ) == (
        fact,
        version,
    )


def test_subjects_that_never_join_take_bounded_room(monkeypatch):
    limit(monkeypatch, "awaited", 5)
    stage = Stage()
    for number in range(20):
        stage.send("burn_in", *range(9), host=f"nowhere-{number}")
    stage.send("burn_in", 1, host="x" * 2000)
    assert [len(one.events) for one in stage.observations.save().awaited] == [early.EACH_MAX] * 5
    assert len(stage.saved()) < len(Stage().saved()) + 2000


@pytest.mark.parametrize("restarts", [False, True])
def test_notices_of_unknown_services_push_out_no_fact_of_a_host_that_is_about_to_join(monkeypatch, restarts):
    limit(monkeypatch, "awaited", 5)
    stage = Stage()
    stage.send("burn_in", 1, host="h4")
    for service in neighbours("cart", 20):
        stage.deploy("v2", service)
        if restarts:
            stage.restart()
    stage.edit(inventory=fleet(hosts=5))
    assert stage.observations.fact(stage.series("burn_in", "h4")) == 1
    assert len(stage.observations.save().awaited) == 5 + 5  # The others are the copies by short name.


def test_events_that_a_lagging_gateway_could_not_number_count_from_the_change_on():
    stage = Stage()
    stage.hardware(50, 50, 50, host="h4")
    stage.edit(inventory=fleet(hosts=5), lagging=True)
    assert stage.state("h4") == "clear"
    stage.hardware(50, 50, 50, host="h4")
    assert stage.state("h4") == "firing"


@pytest.mark.parametrize("is_undo", [False, True])
def test_a_series_that_joins_is_announced_if_an_action_other_than_an_undo_wants_it_clear(is_undo):
    stage = Stage(None if is_undo else edited(("    undoes: drain_host\n", "")))
    stage.edit(inventory=fleet(hosts=5, on=["h0", "h4"]))
    assert stage.notes.moves == [(stage.series(host="h4"), stage.head)] * (not is_undo)


def replace_every_instance(stage, turn, lagging=False):
    names = tuple(f"gen{turn}-{place}" for place in range(30))
    cart = Service("cart", "g", "t", names, "v1")
    stage.edit(
        inventory=Inventory([Host(name, "r") for name in names], [Tenant("t")], [cart]), lagging=lagging
    )
    return names


def test_a_slot_that_has_been_reused_gets_none_of_its_old_subjects_events(monkeypatch):
    monkeypatch.setattr(slots, "SPARE_MIN", dict.fromkeys(slots.SPARE_MIN, 30))
    stage = Stage()
    old = replace_every_instance(stage, 0)
    numbers = [stage.series(host=host) for host in old]
    for turn in range(1, 20):
        replace_every_instance(stage, turn, lagging=True)
        if stage.world.present[numbers].any():
            break
    assert stage.world.present[numbers].any()
    for host in old:
        stage.hardware(50, 50, 50, host=host, gap_s=0.01)
    assert not stage.observations.notable()


def test_nothing_grows_while_every_instance_is_replaced(monkeypatch):
    monkeypatch.setattr(slots, "SPARE_MIN", dict.fromkeys(slots.SPARE_MIN, 30))
    limit(monkeypatch, "absent", 30)
    stage, sizes = Stage(), []
    for turn in range(20):
        for host in replace_every_instance(stage, turn):
            stage.send("burn_in", 1, host=host, gap_s=0)
            for pod in "ab":
                stage.errors(
                    0.5, 0.5, 0.5, hosts=[host], gap_s=0.01, variant=variant(Origin.PLAIN, {"pod": pod})
                )
        sizes.append(
            (len(stage.saved()), stage.observations.tables.by_condition["service_errors"].native.used)
        )
    early_on, later = (np.max(some, axis=0) for some in (sizes[:6], sizes[6:]))
    assert (later <= 1.1 * early_on).all(), sizes


def with_condition(policy, **changes):
    changed = replace(policy.conditions["host_faulty"], **changes)
    return replace(policy, conditions=policy.conditions | {"host_faulty": changed})


@pytest.mark.parametrize("was_edited", [False, True])
@pytest.mark.parametrize(
    ("values", "change", "state"),
    [
        ([50] * 3 + [0] * 4, {"samples": 6}, "unknown"),
        ([50] * 3 + [None, 0, 0, 0], {"samples": 4}, "unknown"),
        ([50] * 3 + [0] * 4, {"for_s": 8}, "unknown"),
        ([50] * 3 + [0] * 4, {"out_of": 6}, "unknown"),
        ([50] * 3 + [0] * 4, {"clears": Clearing(below=1, samples=6)}, "unknown"),
        ([50] * 3 + [0.5] * 3 + [None] * 3 + [0], {"clears": Clearing(below=0.1)}, "unknown"),
        ([50] * 3 + [0] * 4, {"samples": 4}, "clear"),
        ([0] * 4, {"samples": 6}, "clear"),
    ],
)
def test_a_recovery_outlasts_an_edit_only_if_it_meets_the_new_terms(values, change, state, was_edited):
    stage = Stage()
    stage.hardware(*values)
    if was_edited:
        stage.edit(edited(("above: 10", "above: 20")))
    stage.edit(with_condition(stage.world.policy, **change))
    assert stage.state() == state
    stage.hardware(*[0] * 9)
    assert stage.state() == "clear"


def test_a_healthy_run_that_is_longer_than_the_buffer_counts_in_full_after_an_edit():
    stage = Stage()
    stage.hardware(*[50] * 3, *[0] * 6)
    stage.edit(with_condition(stage.world.policy, samples=6))
    assert stage.state() == "clear"
