"""A rollout that begins when the old instances have hardly reported."""

import msgspec

from galewatch.backtest.rehearsal import Rehearsal
from galewatch.evidence.event import Event
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.gate import records
from galewatch.policy.inventory import Inventory, Patch
from galewatch.policy.parse import default_policy_text, parse_policy

START = 1_800_000_000


def services(*pods):
    instances = [{"id": f"s-{n}", "host": f"h{n}", "version": "v1" if n < 3 else "v2"} for n in pods]
    return [
        {"id": "s", "group": "g", "tenant": "t", "version": instances[-1]["version"], "instances": instances}
    ]


def rollout(only_value_of_the_first_pod, values_of_the_last_pod=(), until=40):
    fleet = {"hosts": [{"id": f"h{n}", "rack": f"r{n}"} for n in range(6)], "tenants": [{"id": "t"}]}
    policy = parse_policy(default_policy_text())
    run = Rehearsal(policy, msgspec.convert(fleet | {"services": services(0, 1, 2)}, Inventory), START - 80)

    def send(at, **event):
        run.run_until(START + at)
        run.send([Event(ts=START + at, service="s", **event)])

    def errors(at, pod, value):
        send(at, signal="error_rate", host=f"h{pod}", instance=f"s-{pod}", value=value)

    def list_pods(at, *pods):
        run.run_until(START + at)
        patch = msgspec.convert({"services": services(*pods)}, Patch)
        run.order(records.Change(records.pack_patch(patch), None, 0))
        run.series = SeriesIndex(run._gate.world.catalog, policy.signals, policy.labels)

    errors(10, 1, 0.002)
    for value in values_of_the_last_pod:
        errors(11, 2, value)
    errors(12, 0, only_value_of_the_first_pod)
    send(12.6, signal="deploy", text="v2")
    list_pods(13, 2, 3, 4)
    errors(14, 2, 0.0136)
    list_pods(16, 3, 4, 5)
    for at in range(22, until):
        for pod in 3, 4, 5:
            errors(at, pod, 0.4)
    return [decision.outcome for decision in run.decisions], [page.key for page in run.pages]


def test_a_bad_rollout_is_rolled_back_although_the_old_pods_sent_one_sample_each():
    assert rollout(0.002) == (["act"], [])


def test_one_old_pods_spike_does_not_outweigh_two_that_were_well():
    assert rollout(0.12) == (["act"], [])


def test_two_spikes_page_in_time_and_a_later_healthy_sample_then_allows_the_rollback():
    """Until the inventory has had its two minutes, that sample may be of a new pod with the old one's id."""
    assert rollout(0.12, [0.12], until=24 + 15) == ([], ["deploy cannot tell"])
    assert rollout(0.12, [0.12], until=150)[0][:1] == ["act"]
