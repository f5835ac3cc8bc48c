"""Made the `0.8.0-*.tar.xz` fixtures: folders of 0.8.0, with what it had told clients in `expected.json`.

Run it with that release's Python, in a checkout of its source into which today's `freeze_*.py` are copied:

    PYTHONPATH=. python -P PATH/TO/freeze_0_8_0.py NAME OUT.tar.xz

Every cluster has lived through 0.7.0's story, and then through ladders, vetoes, rates and queries.
"""

import itertools
import json
import shutil
import sys
import tarfile
import tempfile
import time
from pathlib import Path

from galewatch.log.entries import Kind
from galewatch.log.storage.tail import SEGMENT_END
from tests.cluster import samples
from tests.formats import freeze_0_5_0, freeze_0_6_0, freeze_0_7_0
from tests.formats.freeze_0_5_0 import ARCHIVE, YEARS_S, act
from tests.programs import eventually
from tests.runner.rig import kill, runner_in
from tests.system.repairs import succeeds
from tests.system.test_retention import ask_the_log

FIRST_PORT = 3800
RUNBOOKS = {
    "signals": """
  unit_failed: {of: host}
  disk_used: {of: host}
  nic_errors: {of: host, metric: nic_errors_total, rate_s: 1}
  celsius: {of: host, query: node_celsius, every_s: 1}""",
    "conditions": """
  unit_down: {signal: unit_failed, fires: {above: 0.5}, clears: {below: 0.5}}
  disk_full: {signal: disk_used, fires: {above: 0.9}, clears: {below: 0.8}}
  nic_bad: {signal: nic_errors, fires: {above: 10}, clears: {below: 1}}
  hot: {signal: celsius, fires: {above: 90}, clears: {below: 70}}""",
    "actions": """
  restart_unit:
    {target: host, when: [{condition: unit_down, is: firing}], params: {unit: {label: name}}, settles_s: 1}
  reboot: {target: host, when: [{condition: unit_down, is: firing}], after: restart_unit, settles_s: 1}
  reimage: {target: host, when: [{condition: unit_down, is: firing}], after: reboot, settles_s: 1}
  stop_writes: {target: host, when: [{condition: disk_full, is: firing}], params: {mount: {label: mount}}}
  allow_writes: {target: host, undoes: stop_writes, when: [{condition: disk_full, is: clear}]}
  disable_nic: {target: host, when: [{condition: nic_bad, is: firing}]}
  enable_nic: {target: host, undoes: disable_nic, when: [{condition: nic_bad, is: clear}]}
  cap_power: {target: host, when: [{condition: hot, is: firing}]}
  uncap_power: {target: host, undoes: cap_power, when: [{condition: hot, is: clear}]}""",
    "rules": """
  one_reboot: {type: budget, action: reboot, per: rack, share: 0.1}""",
}
"""What is added to each section of the default policy."""
STEPS = "restart_unit", "reboot", "reimage"
PREAMBLES = {
    "stopped": "from galewatch.log.ledger import retention; retention.SECONDS_MIN = 1",  # Not an hour.
    "workers": "import os; os.environ['GALEWATCH_PROCESSES'] = 'shards=2,workers=2'",
}
_readings = itertools.count()


def unit(host, value):
    return samples("unit_failed", value, host=host, labels={"name": "web.service"})


def mount(host, path, value):
    return samples("disk_used", value, host=host, labels={"mount": path})


def counter(host, first, step):
    """Five readings, a second apart, that end now."""
    now = time.time()
    return [
        {"ts": now - 4 + n, "signal": "nic_errors_total", "host": host, "value": first + n * step}
        for n in range(5)
    ]


def answer_query(handler, hot):
    """As Prometheus does, for h85 and h86. No two answers have the same values."""
    values = {host: (95 if host == hot else 50) + next(_readings) / 1e4 for host in ("h85", "h86")}
    result = [{"metric": {"host": host}, "value": [time.time(), str(one)]} for host, one in values.items()]
    body = json.dumps({"status": "success", "data": {"resultType": "vector", "result": result}}).encode()
    handler.send_response(200)
    handler.send_header("Content-Length", str(len(body)))
    handler.end_headers()
    handler.wfile.write(body)


class Target(freeze_0_5_0.Target):
    """It is also the `prometheus` setting's server."""

    def never_answers(self, call):
        return (call["kind"], call["target"]) == ("reboot", "h71") or super().never_answers(call)

    def do_GET(self):
        answer_query(self, hot="h85")


def taken(cluster, host):
    """The kind and the parameters' values of each action that was decided for it, in order."""
    acts = cluster.lines(f"/v1/decisions?target={host}&outcome=act")
    return [" ".join([one["kind"], *one["action"]["params"].values()]) for one in acts]


def keep_failing(cluster, host, until):
    def is_over():
        dated_before_the_look = unit(host, 1)
        return until() or not cluster.send(dated_before_the_look)

    eventually(is_over, f"the ladder of {host}", gap_s=0.5)


def climb(cluster, host, step, outcome="act"):
    """The unit's last sample is from before that step has settled, so the step is not judged."""
    wanted = f"/v1/decisions?target={host}&kind={step}&outcome={outcome}"
    keep_failing(cluster, host, lambda: cluster.lines(wanted))
    return cluster.decided(step, host, outcome)


def is_paged(cluster, host):
    return any(host in page["summary"] for page in cluster.json("GET", "/v1/overview")["pages"])


def add_runbooks(cluster):
    policy = cluster.json("GET", "/v1/policy")
    text = policy["text"]
    for section, more in RUNBOOKS.items():
        text = text.replace(f"\n{section}:", f"\n{section}:{more}")
    server = cluster.json("GET", "/v1/settings")["actuator"]["value"]
    cluster.json("POST", "/v1/settings", {"name": "prometheus", "value": server})
    cluster.json("PUT", f"/v1/policy?replaces={policy['version']}", text.encode())
    pairs = "stop_writes", "allow_writes", "disable_nic", "enable_nic", "cap_power", "uncap_power"
    for kind in *STEPS, *pairs:
        cluster.json("POST", "/v1/mode", {"kind": kind, "mode": "live", "prefix": cluster.status()["head"]})


def climb_ladders(cluster):
    """h20 and h41 have had one step, h31 two and h42 all. h32 waits for the budget that h31 has taken."""
    for host, step in ("h20", 0), ("h41", 0), ("h31", 1), ("h42", 2):
        cluster.ended(climb(cluster, host, STEPS[step]))
    climb(cluster, "h32", "reboot", "blocked")
    keep_failing(cluster, "h42", lambda: is_paged(cluster, "h42"))


def veto_and_hold(cluster):
    """Writes to /a are vetoed on h51 and h52, and h52's veto lies over a timed hold. An approval for h53 has
    expired. h55 has a timed hold, and h61 and h62 are held by a selector."""
    for host, path, count in ("h51", "/a", 1), ("h51", "/b", 2), ("h52", "/a", 1):
        cluster.send(mount(host, path, 1))
        acts = f"/v1/decisions?target={host}&outcome=act"
        cluster.ended(eventually(lambda: cluster.lines(acts)[count - 1 :], "the action")[0])  # noqa: B023
    timed = {"expires_s": YEARS_S, "reason": "for a while"}
    for scope in {"target": "h52", "kind": "stop_writes"}, {"target": "h55"}:
        cluster.json("POST", "/v1/hold", scope | timed)
    cluster.json("POST", "/v1/hold", {"select": ["rack=r6", "id=~h6[12]"], "of": "host"})
    for host in "h51", "h52":
        undo = act(cluster, "allow_writes", host, host, params={"mount": "/a"}, override_hold_down=True)
        cluster.ended(undo[1])
    cluster.json("POST", "/v1/mode", {"kind": "restart_unit", "mode": "approve", "expires_s": 1})
    action = climb(cluster, "h53", "restart_unit")["action"]["id"]
    eventually(lambda: cluster.json("GET", f"/v1/actions/{action}")["finished"], "the approval to expire")
    live = {"kind": "restart_unit", "mode": "live", "prefix": cluster.status()["head"]}
    cluster.json("POST", "/v1/mode", live)


def story(cluster, told):
    freeze_0_7_0.story(cluster, told)
    add_runbooks(cluster)
    climb_ladders(cluster)
    veto_and_hold(cluster)
    cluster.send(counter("h81", 1000, 100) + counter("h82", 1000, 0))
    for kind, host in ("disable_nic", "h81"), ("cap_power", "h85"):
        cluster.ended(cluster.decided(kind, host))


def begin_a_reboot(cluster):
    climb(cluster, "h71", "reboot")
    calls = Target.executed
    eventually(lambda: ("reboot", "h71") in [(one["kind"], one["target"]) for one in calls], "the call")


def end_segments(cluster):
    """More than any member keeps on its disk."""
    for _ in range(10):
        ask_the_log(cluster, lambda log: log.append(Kind.MARK, SEGMENT_END, resend=True))


def stopped(cluster, told):
    """Stopped with SIGTERM. Its first segments have expired, and later ones are only in `archive/`."""
    Path("archive").mkdir()
    cluster.json("POST", "/v1/settings", {"name": "archive", "value": ARCHIVE})
    cluster.json("POST", "/v1/settings", {"name": "retention_s", "value": "1"})
    end_segments(cluster)
    eventually(lambda: cluster.ask("GET", "/v1/log?from=1")[0] == 410, "the first entries to expire")
    cluster.json("POST", "/v1/settings", {"name": "retention_s", "value": str(YEARS_S)})
    story(cluster, told)
    end_segments(cluster)
    data = cluster.folder / "data"
    eventually(lambda: all(any(data.glob(f"{one}/log/*.archived")) for one in cluster.names), "the archive")
    freeze_0_6_0.stopped(cluster, told)
    shutil.copytree("archive", cluster.folder / "archive")


def killed(cluster, told):
    """Killed while two drains, a rollback and the second step of h71's ladder run."""
    story(cluster, told)
    begin_a_reboot(cluster)
    freeze_0_6_0.killed(cluster, told)


def backup(cluster, told):
    """No data folders, but `backup/`, which `galewatch backup` made at that point."""
    killed(cluster, told)
    succeeds("backup", cluster.folder / "data/n2", cluster.folder / "backup")
    return "backup"


def workers(cluster, told):
    """Killed likewise. Each gate has two shards, and two added machines reason for zone 0."""
    story(cluster, told)
    begin_a_reboot(cluster)
    told["parts"] = [part["name"] for part in cluster.status()["gate"]["parts"]]
    freeze_0_7_0.workers(cluster, told, host="127.0.0.2", offset=0)


def freeze_runner(out):
    """A runner's folder, killed while `running` ran. Each attempt's id says what became of it."""
    with tempfile.TemporaryDirectory() as folder, runner_in(Path(folder)) as runner:
        runner.start()
        for name, status in ("done", 0), ("failed", 3):
            runner.execute(name, params={"status": status})
            runner.ended(name)
        runner.settle("void")
        runner.execute("running", fence=7, params={"waits": True})
        command = runner.began(3)
        runner.kill()
        kill(command["pid"])
        with tarfile.open(out, "x:xz") as packed:
            packed.add(runner.folder / "data", "data", filter=freeze_0_5_0.without_reserve)


FIXTURES = stopped, killed, backup, workers

if __name__ == "__main__":
    if sys.argv[1] == "runner":
        freeze_runner(sys.argv[2])
    else:
        freeze_0_5_0.main(FIXTURES, FIRST_PORT, lambda *_: None, Target, PREAMBLES)
