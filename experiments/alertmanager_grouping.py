"""Can a sender give each page its own incident, behind an Alertmanager that groups by `alertname`?

    python experiments/alertmanager_grouping.py PORT

It needs Debian's `prometheus-alertmanager`, and uses PORT and the next. Each way of sending meets each
configuration with two pages. It prints how many incidents each mock receiver then has open.
"""

import contextlib
import json
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.request import Request, urlopen

from galewatch.actuators.receivers.alertmanager import _as_alert
from galewatch.actuators.receivers.messages import Page

PORT, FLUSH_S = int(sys.argv[1]), 2.0
BY_NAME = {"group_by": ["alertname"]}
OWN_ROUTE = {"matchers": ["alertname=GalewatchPage"], "receiver": "duty"}
ROUTES = {
    "by alertname": BY_NAME,
    "Debian's": {"group_by": ["alertname", "cluster", "service"]},
    "own route": BY_NAME | {"receiver": "other", "routes": [OWN_ROUTE]},
    "silenced later": BY_NAME,
}
last_events = {}


class PagerDuty(BaseHTTPRequestHandler):
    def do_POST(self):
        event = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        last_events[event["routing_key"], event["dedup_key"]] = event["event_action"]
        self.send_response(202)
        self.end_headers()

    def log_message(self, *_):
        pass


def call(path, body=None):
    data, headers = body and json.dumps(body).encode(), {"Content-Type": "application/json"}
    with urlopen(Request(f"http://127.0.0.1:{PORT}/api/v2/{path}", data, headers)) as answer:
        return json.loads(answer.read() or "null")


def send(page, resolved=False, **labels):
    alert = _as_alert(page, resolved)
    call("alerts", [alert | {"labels": alert["labels"] | labels}])


def as_now(page, _):
    send(page)


def own_name(page, _):
    send(page, alertname=f"GalewatchPage{page.number}")


def own_service(page, _):
    send(page, service=page.key)


def take_turns(page, earlier):
    """Ends the group's incident, so that the next page opens a new one."""
    for one in earlier:
        send(one, resolved=True)
        time.sleep(FLUSH_S)
    for one in page, *earlier:
        send(one)


def twin_if_grouped(page, earlier):
    send(page)
    groups = call("alerts/groups?silenced=false&filter=alertname%3DGalewatchPage")
    if any(len(group["alerts"]) > 1 for group in groups):
        own_name(page, earlier)


def silence():
    now, matcher = datetime.now(UTC), {"name": "alertname", "value": "GalewatchPage", "isRegex": False}
    times = {"startsAt": now.isoformat(), "endsAt": (now + timedelta(hours=1)).isoformat()}
    call("silences", {"matchers": [matcher], "createdBy": "trial", "comment": "trial"} | times)


@contextlib.contextmanager
def alertmanager(route):
    url = f"http://127.0.0.1:{PORT + 1}/"
    config = {
        "route": {"receiver": "duty", "group_wait": "1s", "group_interval": "1s"} | route,
        "receivers": [
            {"name": name, "pagerduty_configs": [{"routing_key": name, "url": url}]}
            for name in ("duty", "other")
        ],
    }
    options = "--config.file=config.yml", "--storage.path=data", "--cluster.listen-address="
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "config.yml").write_text(json.dumps(config))
        command = ["prometheus-alertmanager", *options, f"--web.listen-address=127.0.0.1:{PORT}"]
        with subprocess.Popen(command, cwd=folder, stderr=subprocess.DEVNULL) as process:
            try:
                while process.poll() is None:
                    time.sleep(0.2)
                    with contextlib.suppress(OSError):
                        call("status")
                        break
                yield
            finally:
                process.kill()


threading.Thread(
    target=ThreadingHTTPServer(("127.0.0.1", PORT + 1), PagerDuty).serve_forever, daemon=True
).start()
for way in as_now, own_name, own_service, take_turns, twin_if_grouped:
    for name, route in ROUTES.items():
        with alertmanager(route):
            last_events.clear()
            way(first := Page("no version", "", time.time(), number=1), [])
            time.sleep(0 if name == "silenced later" else FLUSH_S)
            way(Page("failed drain_host h1", "", time.time(), number=2), [first])
            if name == "silenced later":
                silence()
            time.sleep(FLUSH_S)
            is_open = Counter(key for (key, _), event in last_events.items() if event == "trigger")
            print(f"{way.__name__:16} {name:15} {dict(is_open)}", flush=True)
