"""What an executor tells others of the time does not come from its own clock."""

import os
import time
from datetime import datetime

import pytest

from galewatch.actuators.receivers.alertmanager import ALERT_LIFETIME
from tests.cluster import running_cluster, samples
from tests.executor.receiver import running_receiver
from tests.programs import eventually

WRONG_CLOCK = """
import datetime, sys, time

class Wrong(datetime.datetime):
    @classmethod
    def now(cls, tz=None):
        return cls.fromtimestamp(time.time(), tz)

if "executor" in sys.orig_argv:
    real = time.time
    time.time, datetime.datetime = lambda: real() + {ahead_s}, Wrong
"""
DAY_S = 86_400
SLACK_S = 3600
"""Far more than a busy host adds, and far less than the clock is wrong by."""


@pytest.mark.parametrize("ahead_s", [-DAY_S, DAY_S])
def test_calls_and_alerts_expire_by_the_agreed_time(tmp_path, monkeypatch, ahead_s):
    (tmp_path / "sitecustomize.py").write_text(WRONG_CLOCK.format(ahead_s=ahead_s))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)

    def alert_about(host):
        alerts = (alert for batch in pager.taken for alert in batch)
        return next((alert for alert in alerts if f"drain_host {host}" in alert["labels"]["key"]), None)

    with running_receiver() as target, running_receiver() as pager:
        target.answer = lambda _: (422, {})
        extra = ["--pager", f"{pager.url}/api/v2/alerts"]
        with running_cluster(tmp_path, actuator=target.url, extra=extra) as cluster:
            cluster.send(samples("hw_errors", 50, host="h11"))
            alert = eventually(lambda: alert_about("h11"), "a page for the refused drain")

    expiry = next(filter(None, (headers["Galewatch-Expires"] for headers in target.headers)))
    calls_last_s = float(expiry) - time.time()
    alerts_last_s = datetime.fromisoformat(alert["endsAt"]).timestamp() - time.time()
    assert (calls_last_s, alerts_last_s) == pytest.approx((0, ALERT_LIFETIME.total_seconds()), abs=SLACK_S)
