"""For each example, stories in which it acts, and stories in which it must not."""

import re
from dataclasses import replace

from tests.examples.playback import Playback, Rising, Story


def series(name, /, **labels):
    return name + "{" + ",".join(f'{key}="{value}"' for key, value in labels.items()) + "}"


def node(metric, host="h1", /, **labels):
    return series(f"node_{metric}", instance=f"{host}:9100", job="node", **labels)


def kube(metric, **labels):
    return series(f"kube_{metric}", instance="10.8.0.9:8080", job="kube-state-metrics", **labels)


def raid(active, failed):
    return {
        node("md_disks_required", device="md0"): 2,
        node("md_disks", device="md0", state="active"): active,
        node("md_disks", device="md0", state="failed"): failed,
        node("md_disks", device="md0", state="spare"): 1,
    }


def nic(errors):
    return {
        node("network_receive_errs_total", device="eth0"): Rising(errors),
        node("network_receive_packets_total", device="eth0"): Rising({0: 1000}),
        node("network_receive_errs_total", device="idle0"): 0,
        node("network_receive_packets_total", device="idle0"): 0,
    }


def mount(path, free, readonly=0):
    values = {"avail_bytes": free, "size_bytes": 100, "readonly": readonly}
    return {node(f"filesystem_{name}", mountpoint=path): value for name, value in values.items()}


def memory(host, free):
    return {node("memory_MemAvailable_bytes", host): free, node("memory_MemTotal_bytes", host): 100}


def unit(name, failed, type="simple"):
    active = {minute: 1 - value for minute, value in failed.items()}
    return {
        node("systemd_unit_state", name=name, state=state, type=type): values
        for state, values in (("failed", failed), ("active", active))
    }


def conntrack(limit):
    return {node("nf_conntrack_entries"): 60_000, node("nf_conntrack_entries_limit"): limit}


def pod(name, waiting=0, reason=None, owner="StatefulSet"):
    its = {"namespace": "shop", "pod": name}
    reasons = {kube("pod_container_status_waiting_reason", **its, container="app", reason=reason): waiting}
    return (reasons if reason else {}) | {
        kube("pod_owner", **its, owner_kind=owner): 1,
        kube("pod_status_phase", **its, phase="Failed"): 0,
        kube("pod_container_status_waiting", **its, container="app"): waiting,
    }


def ended_pod(name, phase):
    return pod(name) | {kube("pod_status_phase", namespace="shop", pod=name, phase=phase): 1}


def autoscaler(replicas, limit, least=1):
    its = {"namespace": "shop", "horizontalpodautoscaler": "web-by-cpu"}
    return {
        kube("horizontalpodautoscaler_info", **its, scaletargetref_name="web"): 1,
        kube("horizontalpodautoscaler_status_current_replicas", **its): replicas,
        kube("horizontalpodautoscaler_spec_max_replicas", **its): limit,
        kube("horizontalpodautoscaler_spec_min_replicas", **its): least,
    }


def requests(failing_pods, errors):
    """Each of ten pods gets 100 requests a second. The first few fail `errors` of them."""
    metrics = {}
    for number in range(10):
        its = {
            "reporter": "destination",
            "namespace": "shop",
            "destination_workload": "web",
            "pod": f"web-{number}",
        }
        rates = {200: {0: 100}}
        if number < failing_pods:
            rates = {200: {minute: 100 - count for minute, count in errors.items()}, 503: errors}
        for code, rate in rates.items():
            metrics[series("istio_requests_total", **its, response_code=code)] = Rising(rate)
    return metrics


def ready(**by_host):
    return {
        kube("node_status_condition", node=f"h{n}", condition="Ready", status="true"): by_host.get(f"h{n}", 1)
        for n in range(7)
    }


DOWN = {0: True, 2: False}
THRASHING = {node("vmstat_pgmajfault"): Rising({0: 5, 2: 5000, 12: 5})}
KUBELET = {"instance": "h1:10250", "job": "kubelet"}
GREEDY = {
    series("container_cpu_usage_seconds_total", **KUBELET, namespace="shop", container="app"): Rising(
        {0: 1, 5: 9, 20: 1}
    ),
    series("container_cpu_usage_seconds_total", **KUBELET, namespace="shop"): Rising({0: 9}),
    kube("pod_container_resource_requests", namespace="shop", resource="cpu"): 2,
    series("up", **KUBELET): 1,
    series("up", instance="10.8.0.9:8080", job="kube-state-metrics"): 1,
}
DEPLOY, CANARY = {10: lambda site: site.deploy(pods=10)}, {10: lambda site: site.deploy(pods=2)}

STORIES = [
    Story(
        "kernel-problem",
        "a read-only disk drains until it is mended",
        20,
        nodes={"h1 ReadonlyFilesystem": {0: False, 2: True, 10: False}},
        acts=["2 drain_for_kernel h1", "15 undrain_for_kernel h1"],
    ),
    Story(
        "kernel-problem",
        "another condition, or an unknown one",
        10,
        nodes={"h1 DiskPressure": True, "h2 KernelDeadlock": "Unknown"},
    ),
    Story(
        "raid-disk",
        "a failed disk drains until the array is rebuilt",
        25,
        raid(active={0: 2, 2: 1, 20: 2}, failed={0: 0, 2: 1, 10: 0}),
        acts=["2 drain_for_raid h1", "20 undrain_for_raid h1"],
    ),
    Story(
        "ceph-drain",
        "a node is drained once Ceph is well",
        15,
        {
            node("memory_HardwareCorrupted_bytes"): 4096,
            series("ceph_health_status", job="ceph"): {0: 1, 8: 0},
        },
        acts=["8 drain_storage h1"],
        withheld=["ceph_ok"],
    ),
    Story(
        "ceph-drain",
        "Ceph has never reported",
        10,
        {node("memory_HardwareCorrupted_bytes"): 4096},
        withheld=["ceph_ok"],
    ),
    Story("raid-disk", "active and spare disks", 10, raid(active=2, failed=0)),
    Story(
        "nic-errors",
        "an hour of errors drains until an hour has had none",
        140,
        nic({0: 0, 5: 200, 70: 0}),
        acts=["65 drain_for_nic h1", "132 undrain_for_nic h1"],
    ),
    Story("nic-errors", "fifty minutes of errors", 80, nic({0: 0, 5: 200, 55: 0})),
    Story(
        "disk-full",
        "only the full mount is cleaned",
        15,
        mount("/", 50) | mount("/var", {0: 50, 2: 4, 5: 40}),
        acts=["4 clean_disk h1 mount=/var"],
    ),
    Story(
        "disk-full",
        "a cleaning that frees nothing pages",
        15,
        mount("/var", {0: 50, 2: 4}),
        acts=["4 clean_disk h1 mount=/var"],
        pages=["no better clean_disk", "clean_once clean_disk h1"],
        withheld=["clean_once"],
    ),
    Story(
        "disk-full",
        "a mounted image is full and read-only",
        10,
        mount("/", 50) | mount("/iso", 0, readonly=1),
    ),
    Story(
        "database-memory",
        "15% is too little for a database",
        15,
        memory("h0", {0: 50, 2: 15, 5: 50}),
        acts=["4 free_memory h0"],
    ),
    Story("database-memory", "15% is enough for a worker", 15, memory("h1", {0: 50, 2: 15})),
    Story(
        "clock-skew",
        "a clock that stays behind",
        30,
        {node("timex_offset_seconds"): {0: 0, 2: -0.25, 13: 0}},
        acts=["12 restart_time_service h1"],
    ),
    Story(
        "clock-skew",
        "a clock that is converging",
        30,
        {node("timex_offset_seconds"): {minute: 0.5 - minute / 100 for minute in range(31)}},
    ),
    Story(
        "failed-unit",
        "two units are restarted in turn",
        10,
        unit("app-a.service", {0: 0, 2: 1, 4: 0}) | unit("app-b.service", {0: 0, 3: 1, 4: 0}),
        acts=["2 restart_unit h1 unit=app-a.service", "3 restart_unit h1 unit=app-b.service"],
    ),
    Story(
        "failed-unit", "someone else's unit", 10, unit("app-a.service", {0: 0}) | unit("cron.service", {0: 1})
    ),
    Story(
        "fence-node",
        "a silent worker",
        30,
        nodes={"h1 Ready": {0: True, 2: "Unknown", 12: True}},
        acts=["7 fence h1"],
    ),
    Story(
        "fence-node",
        "half of the workers at once",
        15,
        nodes={f"h{n} Ready": DOWN for n in (1, 2, 3)},
        pages=["fence_storm fence"],
        withheld=["fence_storm"],
    ),
    Story(
        "fence-node",
        "a hiccup, and a host that is no worker",
        15,
        nodes={"h0 Ready": DOWN, "h1 Ready": DOWN | {6: True}},
    ),
    Story(
        "restart-then-drain",
        "nothing helps",
        50,
        nodes={"h1 Ready": DOWN},
        acts=["7 restart_kubelet h1", "12 evacuate h1"],
        pages=["no better evacuate"],
    ),
    Story(
        "restart-then-drain",
        "the restart helps",
        30,
        nodes={"h1 Ready": DOWN | {9: True}},
        acts=["7 restart_kubelet h1"],
    ),
    Story("restart-then-drain", "a hiccup", 15, nodes={"h1 Ready": DOWN | {6: True}}),
    Story(
        "drain-and-power-cycle",
        "a deadlock",
        25,
        nodes={"h1 KernelDeadlock": {0: False, 2: True, 8: False}},
        acts=["2 drain_for_reset h1", "3 power_cycle h1", "10 undrain_for_reset h1"],
    ),
    Story(
        "drain-and-power-cycle",
        "a node that has only stopped reporting",
        10,
        nodes={"h1 KernelDeadlock": {0: False, 2: "Unknown"}, "h1 Ready": {0: True, 2: "Unknown"}},
        pages=["blind kernel_deadlock"],
    ),
    Story(
        "playbook",
        "a table that stays full",
        10,
        conntrack({0: 65_536, 1: 262_144}),
        acts=["0 grow_conntrack h1"],
    ),
    Story("playbook", "as many entries in a larger table", 10, conntrack(262_144)),
    Story(
        "crash-loop",
        "one pod of ten",
        45,
        pod("web-0") | pod("web-1", {0: 0, 2: 1, 18: 0}, "CrashLoopBackOff"),
        acts=["17 delete_pod shop/web host=h1 instance=shop/web-1"],
    ),
    Story(
        "crash-loop",
        "pods that a node's shutdown has ended, and the inventory leaves out",
        10,
        pod("web-0") | ended_pod("web-x2k4q", "Failed") | ended_pod("web-b7z9c", "Succeeded"),
    ),
    Story(
        "crash-loop",
        "a missing image, and a DaemonSet's pod",
        25,
        pod("web-1", 1, "ImagePullBackOff") | pod("logs-x2k4q", 1, "CrashLoopBackOff", "DaemonSet"),
    ),
    Story(
        "autoscaler-at-limit",
        "a quarter of an hour at the limit",
        40,
        autoscaler({0: 8, 2: 10}, {0: 10, 18: 12}),
        acts=["17 raise_limit shop/web by=2.0 max=20.0"],
    ),
    Story("autoscaler-at-limit", "a short peak", 25, autoscaler({0: 8, 2: 10, 12: 9}, 10)),
    Story("autoscaler-at-limit", "a singleton that is pinned", 25, autoscaler(1, 1)),
    Story("autoscaler-at-limit", "pinned after a peak", 30, autoscaler({0: 8, 2: 10}, 10, {0: 2, 9: 10})),
    Story(
        "success-rate",
        "a deploy that fails on and off",
        30,
        requests(10, {0: 0, 11: 20, 12: 0, 13: 20, 14: 0, 15: 20, 16: 0}),
        steps=DEPLOY | {17: lambda site: site.replace_pods(10, "v1")},
        acts=["16 roll_back shop/web from=v2 to=v1"],
    ),
    Story("success-rate", "two bad measurements", 30, requests(10, {0: 0, 11: 20, 13: 0}), steps=DEPLOY),
    Story("success-rate", "a deploy that cures", 30, requests(10, {0: 20, 10: 0}), steps=DEPLOY),
    Story(
        "canary",
        "two pods in ten are worse than the rest",
        30,
        requests(2, {0: 0, 11: 30, 17: 0}),
        steps=CANARY | {17: lambda site: site.replace_pods(2, "v1")},
        acts=["16 abort_canary shop/web from=v2 to=v1"],
    ),
    Story("canary", "the old pods fail as much", 25, requests(10, {0: 0, 11: 30}), steps=CANARY),
    Story(
        "canary",
        "a lone pod",
        25,
        requests(1, {0: 0, 11: 30}),
        steps={10: lambda site: site.deploy(pods=1)},
        pages=["deploy too few"],
    ),
    Story(
        "reboot-window",
        "two nodes wait for Saturday night, and go in turn",
        45,
        {node("reboot_required", "h1"): {0: 1, 15: 0}, node("reboot_required", "h2"): {0: 0, 2: 1, 28: 0}},
        starts="2027-01-09T01:50+01:00",
        acts=["10 reboot h1", "15 reboot h2"],
        pages=["one_at_a_time the fleet"],
        withheld=["weekend_nights"],
    ),
    Story(
        "reboot-window",
        "the same hour on a Friday",
        30,
        {node("reboot_required"): 1},
        starts="2027-01-08T01:50+01:00",
        withheld=["weekend_nights"],
    ),
    Story("notify", "one kill", 15, {node("vmstat_oom_kill"): {0: 7, 3: 8}}, acts=["3 save_kernel_log h1"]),
    Story(
        "notify",
        "old kills, and a reboot that resets their count",
        15,
        {node("vmstat_oom_kill"): {0: 7, 3: 0}},
    ),
    Story(
        "approve",
        "a person agrees",
        30,
        THRASHING,
        steps={0: Playback.ask_first, 10: lambda site: site.answer(True)},
        acts=["4 reboot_thrashing h1"],
        pages=["approve replay-0-1"],
    ),
    Story(
        "approve",
        "a person declines",
        30,
        THRASHING,
        steps={0: Playback.ask_first, 6: lambda site: site.answer(False)},
        pages=["approve replay-0-1"],
        withheld=["operator"],
    ),
    Story(
        "ecc-or-heat",
        "heat drains, and memory errors keep it so until a reboot",
        35,
        {
            node("hwmon_temp_celsius", chip="cpu", sensor="temp1"): {0: 50, 2: 85, 10: 50},
            node("edac_uncorrectable_errors_total", controller=0): {0: 0, 9: 2, 30: 0},
        },
        acts=["7 drain_for_hardware h1", "30 undrain_for_hardware h1"],
    ),
    Story(
        "ecc-or-heat",
        "Tctl reads high",
        15,
        {
            node("hwmon_temp_celsius", chip="cpu", sensor="temp1"): 85,
            node("hwmon_sensor_label", chip="cpu", sensor="temp1", label="Tctl"): 1,
            node("hwmon_temp_celsius", chip="cpu", sensor="temp2"): 58,
        },
    ),
    Story("noisy-tenant", "a surge", 35, GREEDY, acts=["10 throttle shop", "27 unthrottle shop"]),
    Story("noisy-tenant", "a launch", 35, GREEDY, steps={1: Playback.announce_launch}, withheld=["unless"]),
    Story(
        "starter",
        "each of node_exporter's symptoms",
        30,
        mount("/var", {0: 50, 1: 1, 2: 50})
        | unit("app.service", {0: 0, 4: 1, 5: 0})
        | {node("timex_offset_seconds"): {0: -0.3, 11: 0}}
        | raid(active={0: 1, 17: 2}, failed=0),
        acts=[
            "1 clean_disk h1 mount=/var",
            "4 restart_unit h1 unit=app.service",
            "10 restart_time_service h1",
            "15 drain_host h1",
        ],
    ),
    Story(
        "starter",
        "each of kube-state-metrics' symptoms",
        20,
        ready(h1={0: 1, 2: 0, 9: 1})
        | {
            kube("node_status_condition", node="h2", condition="KernelDeadlock", status="true"): {0: 1, 10: 0}
        },
        acts=["0 drain_host h2", "7 restart_kubelet h1", "15 undrain_host h2"],
    ),
    Story(
        "starter",
        "a mounted image, a failed one-off job and a whole array",
        20,
        mount("/iso", 0, readonly=1) | unit("backup.service", {0: 1}, "oneshot") | raid(2, 0) | ready(),
    ),
    Story(
        "starter",
        "most nodes look dead",
        10,
        ready(h0=0, h1=0, h2=0, h3=0),
        pages=["storm restart_kubelet"],
        withheld=["storm"],
    ),
]


def without_honor_labels(name):
    """As Prometheus stores a series that it got from a pod on h5, whose own labels it adds."""
    if not name.startswith(("kube_", "container_", "istio_")):
        return name
    name = re.sub(r"(?<=[{,])(node|namespace|pod|service)=", r"exported_\1=", name)
    return name[:-1] + ',node="h5",namespace="monitoring",pod="exporter-0",service="exporter"}'


STORIES += [
    replace(story, name=f"{story.name}, without honor_labels", metrics=metrics)
    for story in STORIES
    if (metrics := {without_honor_labels(name): its for name, its in story.metrics.items()}) != story.metrics
]
