"""Drains beside real admission webhooks: ones that hang, that deny, and that move the pod themselves."""

import base64
import json
import ssl
import subprocess
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from galewatch.actuators.base import Outcome
from galewatch.actuators.kubernetes import api
from tests.actuators.kubernetes.scene import pod, pods, reply, settle
from tests.actuators.kubernetes.test_last_pod import begin, run
from tests.programs import eventually

HOOKS = "apis/admissionregistration.k8s.io/v1/validatingwebhookconfigurations"


@contextmanager
def eviction_webhook(plane, namespace, review, **options):
    """`review` is given each request to evict a pod there, and returns a status with which to deny it."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["request"]
            status = {"message": "in place"} if request["name"] == "probe" else review(request)
            response = {"uid": request["uid"], "allowed": not status, "status": status}
            kind = {"apiVersion": "admission.k8s.io/v1", "kind": "AdmissionReview"}
            self.send_response(200)
            self.send_header("Content-Type", "application/json")
            self.end_headers()
            self.wfile.write(json.dumps(kind | {"response": response}).encode())

    def is_in_place():
        eviction = json.dumps({"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "probe"}})
        path = f"/api/v1/namespaces/{namespace}/pods/probe/eviction"
        return "in place" in plane.try_kubectl("create", "--raw", path, "-f", "-", stdin=eviction).stderr

    request = (
        "req -x509 -days 1 -key accounts.key -out hook.crt -subj /CN=hook -addext subjectAltName=IP:127.0.0.1"
    )
    subprocess.run(
        [plane.bin / "openssl", *request.split()], cwd=plane.folder, check=True, capture_output=True
    )
    tls, server = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    tls.load_cert_chain(plane.folder / "hook.crt", plane.folder / "accounts.key")
    server.socket = tls.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    rule = {
        "apiGroups": [""],
        "apiVersions": ["v1"],
        "operations": ["CREATE"],
        "resources": ["pods/eviction"],
    }
    hook = {
        "name": "hook.galewatch.test",
        "rules": [rule],
        "namespaceSelector": {"matchLabels": {"kubernetes.io/metadata.name": namespace}},
        "sideEffects": "NoneOnDryRun",
        "admissionReviewVersions": ["v1"],
        "clientConfig": {
            "url": f"https://127.0.0.1:{server.server_port}/",
            "caBundle": base64.b64encode((plane.folder / "hook.crt").read_bytes()).decode(),
        },
    }
    plane.call("POST", HOOKS, {"metadata": {"name": namespace}, "webhooks": [hook | options]})
    try:
        eventually(is_in_place, "the webhook")
        yield
    finally:
        plane.call("DELETE", f"{HOOKS}/{namespace}")
        server.shutdown()
        server.server_close()


def test_a_write_outlasts_a_hung_webhook_that_fails_open(plane, name):
    def hang(_):
        ended.wait()

    ended, patience_s = threading.Event(), int(api.TIMEOUT_S) + 1
    plane.create(pod(name, "web"))
    with eviction_webhook(plane, name, hang, failurePolicy="Ignore", timeoutSeconds=patience_s):
        outcome = settle(plane, begin(plane, name))
        ended.set()
    assert (outcome, pods(plane, name)) == (Outcome.RUNNING, {})


@pytest.mark.parametrize("code", [0, 403, 422, 500])
def test_a_denied_eviction_strands_no_other_pod_and_is_asked_for_again(plane, name, code):
    def deny_the_first(request):
        return {"message": "not now", "code": code} if request["name"] == "a" else None

    plane.create(pod(name, "a"), pod(name, "b"))
    drain = begin(plane, name)
    with eviction_webhook(plane, name, deny_the_first):
        note = reply(plane, "settle", drain).note
    assert (note.startswith("blocked: "), "not now" in note, list(pods(plane, name))) == (True, True, ["a"])
    eventually(lambda: settle(plane, drain) == Outcome.DONE, "the drain")


@pytest.mark.parametrize(
    ("guard", "requests"),
    [("webhook", 2), ("budget", 1), ("nothing", 0)],
)
def test_an_operators_last_pod_is_asked_for_only_if_that_will_be_denied(plane, name, guard, requests):
    def start_a_migration(request):
        asked.append(not request["dryRun"])
        return {"message": "it is being moved", "code": 429} if guard == "webhook" else None

    asked, (machine,) = [], run(plane, name, "machine", "Database", name)
    if guard == "budget":
        plane.kubectl(
            "create", "pdb", "machine", "-n", name, f"--selector=app={machine}", "--min-available=1"
        )
    drain = begin(plane, name)
    with eviction_webhook(plane, name, start_a_migration):
        assert [settle(plane, drain), settle(plane, drain)] == [Outcome.RUNNING] * 2
    assert (sum(asked), list(pods(plane, name))) == (requests, [machine])

    plane.kubectl("delete", "pod", machine, "-n", name)
    assert settle(plane, drain) == Outcome.DONE
