"""Examples on one real cluster, with a real Prometheus, node exporters and runner.

The exporters' own collectors read a made-up /proc and /sys, so every name and label is theirs. Each example
has a host on which it must act, and its look-alike is on the host `well`. Only the examples' durations are
shortened, and the programs in their runner files give way to `echo`. A webhook stands in for Kubernetes.
"""

import json
import os
import re
import socket
import subprocess
import sys
from contextlib import ExitStack
from itertools import count
from pathlib import Path

import pytest

from tests.cluster import running_cluster, webhook
from tests.examples.files import FOLDER, merged, policy_text, runner_file
from tests.executor.receiver import page_key, running_receiver
from tests.monitoring import node_exporter, prometheus
from tests.programs import eventually, free_port, running

RUNBOOKS = "raid-disk", "nic-errors", "database-memory", "playbook", "ecc-or-heat", "notify", "approve"
HOSTS = "well", "raid", "nic", "db", "conntrack", "ecc", "hot", "oom", "thrashing"
COLLECTORS = "mdadm", "netdev", "meminfo", "conntrack", "edac", "hwmon", "vmstat"
EDAC, HWMON, CONNTRACK = "sys/devices/system/edac/mc/mc0", "sys/class/hwmon/hwmon0", "proc/sys/net/netfilter"


def mdstat(second_disk="", status="[2/2] [UU]"):
    array = f"md0 : active raid1 sdc1[2](S) sdb1[1]{second_disk} sda1[0]\n      1024 blocks {status}"
    return {"proc/mdstat": f"Personalities : [raid1]\n{array}\n\nunused devices: <none>"}


def netdev(packets, errors):
    return {"proc/net/dev": f"Inter-|\n face |\n  eth0: 0 {packets} {errors}" + " 0" * 13}


def meminfo(available):
    return {"proc/meminfo": f"MemTotal: 100 kB\nMemAvailable: {available} kB"}


def vmstat(oom_kills=3, major_faults=10**7):
    return {"proc/vmstat": f"oom_kill {oom_kills}\npgmajfault {major_faults}"}


# Each of these would mislead a careless policy: active and spare disks, old errors, kills and faults, memory
# that is short only for a database, corrected memory errors, and a high Tctl.
WELL = mdstat() | netdev(10**6, 10**5) | meminfo(17) | vmstat()
WELL |= {f"{CONNTRACK}/nf_conntrack_count": 70_000, f"{CONNTRACK}/nf_conntrack_max": 100_000}
WELL |= {f"{EDAC}/{name}_count": 9 * (name == "ce") for name in ("ce", "ce_noinfo", "ue", "ue_noinfo")}
WELL |= {f"{HWMON}/name": "k10temp", f"{HWMON}/temp1_label": "Tctl", f"{HWMON}/temp1_input": 80_000}
WELL |= {f"{HWMON}/temp2_label": "Tdie", f"{HWMON}/temp2_input": 53_000}


def hurried_policy():
    policy = merged(map(policy_text, RUNBOOKS))
    for signal in policy["signals"].values():
        if "query" in signal:
            signal |= {"query": re.sub(r"\[\d+m\]", "[8s]", signal["query"]), "every_s": 1}
        if "rate_s" in signal:
            signal["rate_s"] = 4
    for condition in policy["conditions"].values():
        if "for_s" in condition:
            condition["for_s"] = 2
    return policy | {"scrape_interval_s": 1}


class Stack:
    def __init__(self, folder, stack):
        self.folder, self.kubernetes = folder, stack.enter_context(webhook())
        self.slack, self.pagerduty = (stack.enter_context(running_receiver()) for _ in range(2))
        (folder / "policy.json").write_text(json.dumps(hurried_policy()))
        # The examples drain a tenth of a fleet at most, so hosts that export nothing make up its size.
        names = [*HOSTS, *(f"h{number}" for number in range(40))]
        # In one rack, the unrelated faults' pages would be grouped into an incident.
        hosts = [{"id": name, "rack": f"rack-of-{name}", "labels": {"role": name}} for name in names]
        self.cluster = stack.enter_context(
            running_cluster(
                folder,
                inventory={"hosts": hosts, "tenants": [], "services": []},
                actuator=self.kubernetes.url,
                extra=["--policy", folder / "policy.json"],
            )
        )
        self._start_prometheus(stack)
        self._start_runner(stack)
        self._run_script("notify.sh")
        self.approver = self._run_script("approve.sh").split()[-1]

    def _start_prometheus(self, stack):
        targets = []
        for host in HOSTS:
            self.write(host, WELL | meminfo(50) if host == "db" else WELL)
            options = [f"--collector.{name}" for name in COLLECTORS]
            options += ["--path.procfs=proc", "--path.sysfs=sys", "--no-collector.netdev.netlink"]
            address = stack.enter_context(node_exporter(self.folder / host, *options))
            targets.append({"targets": [address], "labels": {"instance": f"{host}:9100"}})
        access = self.cluster.access
        write = {"url": access["urls"]["n1"] + "/api/v1/write", "bearer_token": access["token"]}
        config = {
            "global": {"scrape_interval": "1s"},
            "scrape_configs": [{"job_name": "node", "static_configs": targets}],
            "remote_write": [write | {"queue_config": {"batch_send_deadline": "200ms"}}],
        }
        address = stack.enter_context(prometheus(self.folder / "server", config))
        self.cluster.json("POST", "/v1/settings", {"name": "prometheus", "value": f"http://{address}"})

    def _start_runner(self, stack):
        file = merged(path.read_text() for path in map(runner_file, RUNBOOKS) if path.exists())
        for command in file["commands"].values():
            command["argv"][:0] = ["/bin/sh", "-c", 'echo "$0" "$@" >>commands; test ! -e broken']
        (self.folder / "runner.json").write_text(json.dumps(file))
        (self.folder / "password").write_text("sesame")
        (self.folder / "commands").touch()
        port = free_port()
        options = f"runner.json --listen 127.0.0.1:{port} --data runner --password-file password"
        command = [sys.executable, "-m", "galewatch", "runner", *options.split()]
        stack.enter_context(
            running(
                command,
                self.folder / "runner.log",
                lambda: not socket.create_connection(("127.0.0.1", port)).close(),
            )
        )
        url = f"http://:sesame@127.0.0.1:{port}"
        self.cluster.json("POST", "/v1/settings", {"name": "actuator.scripts", "value": url})

    def _run_script(self, name):
        environment = os.environ | {
            "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
            "GALEWATCH_CLUSTER": str(self.cluster.folder),
            "SLACK_URL": self.slack.url,
            "PAGERDUTY_URL": self.pagerduty.url,
            "PAGERDUTY_KEY": "0" * 32,
        }
        return subprocess.check_output([FOLDER / name], env=environment, text=True)

    def write(self, host, files):
        for name, text in files.items():
            (path := self.folder / host / name).parent.mkdir(parents=True, exist_ok=True)
            (self.folder / "next").write_text(f"{text}\n")
            (self.folder / "next").replace(path)

    def keep_writing(self, host, files_at, until):
        """For counters, which must go on rising."""
        steps = count(1)
        return eventually(lambda: self.write(host, files_at(next(steps))) or until(), f"news of {host}")

    def drained(self, kind):
        return [one["target"] for one in self.kubernetes.executed if one["kind"] == kind]

    def commands(self, word):
        return [line for line in (self.folder / "commands").read_text().splitlines() if word in line]

    def said(self, words):
        return [one["text"] for one in self.slack.taken if words in one["text"]]

    def incidents(self):
        return {page_key(one["dedup_key"]) for one in self.pagerduty.taken}

    def spares_the_look_alike(self, *conditions):
        """Its samples have arrived, and none of them looks bad."""
        shown = self.cluster.json("GET", "/v1/why?target=well&of=host")
        return {shown["conditions"][name]["state"] for name in conditions} == {"clear"} and not shown[
            "history"
        ]


@pytest.fixture(scope="module")
def stack(tmp_path_factory):
    with ExitStack() as started:
        stack = Stack(tmp_path_factory.mktemp("examples"), started)

        def states():
            conditions = stack.cluster.json("GET", "/v1/why?target=well&of=host")["conditions"]
            return {one["state"] for name, one in conditions.items() if name != "nic_bad"}

        eventually(lambda: states() == {"clear"}, "every signal but that of the idle interface")
        yield stack


def test_raid_disk(stack):
    stack.write("raid", mdstat("(F)", "[2/1] [U_]"))
    assert eventually(lambda: stack.drained("drain_for_raid"), "the drain") == ["raid"]
    stack.write("raid", mdstat())
    assert eventually(lambda: stack.drained("undrain_for_raid"), "the undrain") == ["raid"]
    assert stack.spares_the_look_alike("raid_disk_failed", "raid_degraded")


def test_nic_errors(stack):
    def traffic(step):
        stack.write("well", netdev(10**6 + step * 10**5, 10**5 + step * 50))
        return netdev(10**6 + step * 1000, 10**5 + step * 50)

    assert stack.keep_writing("nic", traffic, lambda: stack.drained("drain_for_nic")) == ["nic"]
    stack.keep_writing(
        "nic", lambda step: traffic(step + 10**4), lambda: stack.spares_the_look_alike("nic_bad")
    )


def test_database_memory(stack):
    stack.write("db", meminfo(17))
    ran = eventually(lambda: stack.commands("batch-workers"), "the restart")
    assert ran == ["/usr/bin/ssh db sudo systemctl restart batch-workers.service"]
    assert stack.spares_the_look_alike("memory_low")


def test_playbook(stack):
    stack.write("conntrack", {f"{CONNTRACK}/nf_conntrack_count": 80_000})
    ran = eventually(lambda: stack.commands("ansible"), "the playbook")
    assert ran == ["/usr/bin/ansible-playbook /etc/ansible/conntrack.yml --limit conntrack"]
    eventually(lambda: stack.said("grow_conntrack of conntrack: done"), "its notice")
    assert stack.spares_the_look_alike("conntrack_full")


def test_ecc_or_heat(stack):
    stack.write("ecc", {f"{EDAC}/ue_count": 1})
    stack.write("hot", {f"{HWMON}/temp2_input": 80_000})
    eventually(lambda: len(stack.drained("drain_for_hardware")) > 1, "both drains")
    assert sorted(stack.drained("drain_for_hardware")) == ["ecc", "hot"]
    assert stack.spares_the_look_alike("memory_bad", "too_hot")


def test_approve(stack):
    def thrash(step):
        return vmstat(major_faults=10**7 + next(faults))

    faults = count(0, 10**5)
    (question, *_) = stack.keep_writing("thrashing", thrash, lambda: stack.said("Approve reboot_thrashing"))
    decision = stack.cluster.decided("reboot_thrashing", "thrashing")
    assert f"/#{decision['number']}" in question and not stack.commands("shutdown")

    stack.cluster.json("POST", f"/v1/actions/{decision['action']['id']}/approve", {}, token=stack.approver)
    ran = stack.keep_writing("thrashing", thrash, lambda: stack.commands("shutdown"))
    assert ran == ["/usr/bin/ssh thrashing sudo shutdown -r +1"]
    assert f"approve {decision['action']['id']}" not in stack.incidents()
    assert stack.spares_the_look_alike("thrashing")


def test_notify(stack, request):
    (broken := stack.folder / "broken").touch()
    request.addfinalizer(broken.unlink)
    key = "failed save_kernel_log oom"
    stack.keep_writing("oom", lambda step: vmstat(oom_kills=3 + step), lambda: key in stack.incidents())
    eventually(lambda: stack.said("save_kernel_log of oom: failed"), "its notice")
    assert stack.spares_the_look_alike("oom_killed")
