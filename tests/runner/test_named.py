"""A runner as one named actuator of a real cluster, beside a default one."""

import subprocess
import sys

from galewatch.policy.parse import default_policy_text
from tests.cluster import running_cluster, samples, webhook
from tests.programs import eventually
from tests.runner.rig import PASSWORD


def test_each_kind_goes_to_its_own_and_one_that_is_down_holds_up_no_other(unstarted, tmp_path):
    runner, policy, kind = unstarted, tmp_path / "policy.yaml", "\n  throttle_tenant:\n"
    policy.write_text(default_policy_text().decode().replace(kind, f"{kind}    actuator: scripts\n"))
    runner.declare(throttle_tenant={"argv": runner.job}, unthrottle_tenant={"argv": runner.job})
    with (
        webhook() as usual,
        running_cluster(tmp_path, actuator=usual.url, extra=["--policy", policy]) as cluster,
    ):

        def galewatch(*words):
            command = [sys.executable, "-m", "galewatch", *words, "--cluster", cluster.folder]
            return subprocess.run(command, capture_output=True, text=True, check=True).stdout

        cluster.send(samples("quota_used", 2, tenant="t0"))
        assert cluster.ended(cluster.decided("throttle_tenant", "t0")) == "shadow"
        assert "once there is an actuator.scripts" in galewatch("mode", "throttle_tenant", "live")
        said = galewatch("settings", "set", "actuator.scripts", f"http://:{PASSWORD}@127.0.0.1:{runner.port}")
        eventually(
            lambda: '"actuator.scripts"' in cluster.ask("GET", "/v1/status")[1].decode(), "its trouble"
        )
        cluster.send(samples("hw_errors", 50, host="h1"))
        assert cluster.ended(cluster.decided("drain_host", "h1")) == "done"
        runner.start()
        assert runner.began()["request"]["kind"] == "throttle_tenant"
        eventually(
            lambda: cluster.send(samples("quota_used", 0.1, tenant="t0")) and runner.runs()[1:],
            "undo",
            gap_s=1,
        )
        assert [run["request"]["kind"] for run in runner.runs()] == ["throttle_tenant", "unthrottle_tenant"]
        assert [call["kind"] for call in usual.executed] == ["drain_host"]
        assert PASSWORD not in said + galewatch("settings", "show") + str(cluster.lines("/v1/log"))
        assert PASSWORD in next((cluster.folder / "secrets").glob("actuator.scripts-*")).read_text()
        galewatch("settings", "unset", "actuator.scripts")
        assert cluster.json("GET", "/v1/controls")["modes"]["throttle_tenant"]["lacks"] == "actuator.scripts"
