"""A real Kubernetes control plane on loopback: etcd, the API server and a few controllers, but no kubelet."""

import json
import secrets
import shutil
import signal
import ssl
import subprocess
import urllib.error
import urllib.request
from contextlib import ExitStack, contextmanager
from functools import cached_property
from pathlib import Path

from tests.programs import conda, eventually, free_port, running

RBAC = Path(__file__).parent.parent / "examples/kubernetes/rbac.yaml"
AGENT = "system:serviceaccount:default:galewatch"
SERVER_NAME = "api.galewatch.test"  # Never looked up: it is only a name in a certificate.
AUDIT_POLICY = {
    "apiVersion": "audit.k8s.io/v1",
    "kind": "Policy",
    "omitStages": ["RequestReceived"],
    "rules": [{"level": "Request", "users": [AGENT], "verbs": ["create", "update", "patch", "delete"]}],
}


def is_tainted(node):
    return {"key": "galewatch.io/drained", "effect": "NoSchedule"} in node["spec"].get("taints", ())


class ControlPlane:
    def __init__(self, folder):
        self.folder = folder
        self.bin = conda("kubernetes", "kubernetes-server=1.34", "kubernetes-client=1.34", "etcd", "openssl")
        self.port = free_port()
        self.admin_config = folder / "admin.kubeconfig"
        self.agent_config = folder / "agent.kubeconfig"
        self.actuator_url = f"kubernetes://{self.agent_config}"
        self.admin_token = secrets.token_hex()

    def call(self, method, path, body=None):
        """One request with every right, far quicker than kubectl. None if the object has gone or changed."""
        kind = "application/merge-patch+json" if method == "PATCH" else "application/json"
        headers = {"Authorization": f"Bearer {self.admin_token}", "Content-Type": kind}
        url, data = f"https://127.0.0.1:{self.port}/{path}", body and json.dumps(body).encode()
        try:
            with self._direct.open(
                urllib.request.Request(url, data, headers, method=method), timeout=30
            ) as answer:
                return json.load(answer)
        except urllib.error.HTTPError as error:
            assert error.code in (404, 409), error.read()
            return None

    @cached_property
    def _direct(self):
        tls = ssl.create_default_context(cafile=self.folder / "certs/apiserver.crt")
        return urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)
        )

    @contextmanager
    def outage(self):
        """Kills the API server, and starts it again at the end."""
        self.api_server.kill()
        self.api_server.wait()
        try:
            yield
        finally:
            self.start_api_server()
            self.await_rights()

    @contextmanager
    def controllers_paused(self):
        self.controllers.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self.controllers.send_signal(signal.SIGCONT)

    @contextmanager
    def without_etcd(self):
        """Its folder may be copied or replaced meanwhile."""
        with self.outage():
            self.etcd.kill()
            self.etcd.wait()
            yield self.folder / "etcd"
            self.start_etcd()

    def back_up(self):
        with self.without_etcd() as data:
            shutil.copytree(data, self.folder / "backup")

    def restore(self):
        """With no bump of the revision, so versions go back."""
        with self.without_etcd() as data:
            shutil.rmtree(data)
            (self.folder / "backup").rename(data)

    def await_rights(self):
        may_act = ("auth", "can-i", "update", "nodes", "--as", AGENT)
        eventually(lambda: self.try_kubectl(*may_act).returncode == 0, "the agent's rights")

    def try_kubectl(self, *arguments, stdin=None):
        """Run kubectl as a person with every right."""
        command = [
            self.bin / "kubectl",
            "--kubeconfig",
            self.admin_config,
            "--cache-dir",
            self.folder / "cache",
        ]
        return subprocess.run([*command, *arguments], input=stdin, capture_output=True, text=True)

    def kubectl(self, *arguments, stdin=None):
        result = self.try_kubectl(*arguments, stdin=stdin)
        assert result.returncode == 0, result.stderr
        return result.stdout

    def helm(self, major, *arguments):
        """Run that major version of Helm as a person with every right."""
        program = conda(f"helm{major}", f"kubernetes-helm={major}") / "helm"
        env = {"HOME": str(self.folder), "KUBECONFIG": str(self.admin_config)}
        result = subprocess.run([program, *map(str, arguments)], env=env, capture_output=True, text=True)
        assert result.returncode == 0, result.stderr
        return result.stdout

    def stock_chart(self):
        """What `helm create` gives. Its version label is fixed, whatever image a release sets."""
        if not (chart := self.folder / "web").exists():
            self.helm(4, "create", chart)
        return chart

    def get(self, *arguments):
        return json.loads(self.kubectl("get", *arguments, "--output=json"))

    def create(self, *objects):
        items = {"apiVersion": "v1", "kind": "List", "items": objects}
        self.kubectl("create", "--filename=-", stdin=json.dumps(items))

    def create_node(self, name):
        metadata = {"name": name, "labels": {"kubernetes.io/hostname": name}}
        status = {"conditions": [{"type": "Ready", "status": "True"}]}
        self.call("POST", "api/v1/nodes", {"metadata": metadata, "status": status})

    def is_cordoned(self, node):
        return self.get("node", node)["spec"].get("unschedulable", False)

    def is_closed(self, node):
        """To new pods, by a drain or by a person."""
        return is_tainted(self.get("node", node)) or self.is_cordoned(node)

    def reopen(self, node):
        """As the manual tells a person to."""
        self.kubectl("taint", "node", node, "galewatch.io/drained-")

    def agent_writes(self, name):
        """Every body that the agent has stored under this name, from the API server's own audit log."""
        return [each["requestObject"] for each in self._granted() if each["objectRef"].get("name") == name]

    def evictions(self, namespace):
        """The name of the pod in each eviction that the API server granted to the agent."""
        return [
            record["objectRef"]["name"]
            for record in self._granted()
            if record["objectRef"].get("subresource") == "eviction"
            and record["objectRef"]["namespace"] == namespace
        ]

    def _granted(self):
        lines = (self.folder / "audit.log").read_text().split("\n")[:-1]
        records = (record for record in map(json.loads, lines) if "dryRun" not in record["requestURI"])
        return [record for record in records if record["responseStatus"]["code"] < 300]

    def write_config(self, path, user, cluster=()):
        server = {"server": f"https://127.0.0.1:{self.port}", "certificate-authority": "certs/apiserver.crt"}
        server.update(cluster)
        config = {
            "apiVersion": "v1",
            "kind": "Config",
            "current-context": "test",
            "clusters": [{"name": "test", "cluster": server}],
            "users": [{"name": "test", "user": user}],
            "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}],
        }
        path.write_text(json.dumps(config))


@contextmanager
def control_plane(folder, with_controllers=True):
    plane = ControlPlane(folder)
    token = plane.admin_token
    plane.write_config(plane.admin_config, {"token": token})
    (folder / "tokens.csv").write_text(f"{token},admin,1,system:masters\n")
    (folder / "audit.json").write_text(json.dumps(AUDIT_POLICY))
    # One key signs service account tokens, and a client certificate that is its own authority.
    # It also signs a certificate for another server name, as an old authority did: with no key usage.
    for request in (
        "-newkey rsa:2048 -nodes -keyout accounts.key -out client.crt -subj /O=system:masters/CN=certified",
        f"""-key accounts.key -CA client.crt -CAkey accounts.key -out named.crt -subj /CN={SERVER_NAME}
            -addext subjectAltName=DNS:{SERVER_NAME}""",
    ):
        command = [plane.bin / "openssl", "req", "-x509", "-days", "1", *request.split()]
        subprocess.run(command, cwd=folder, check=True, capture_output=True)
    clients, peers = f"http://127.0.0.1:{free_port()}", f"http://127.0.0.1:{free_port()}"
    etcd = f"""--data-dir=etcd --listen-client-urls={clients} --advertise-client-urls={clients}
        --listen-peer-urls={peers} --initial-advertise-peer-urls={peers} --initial-cluster=default={peers}"""
    api_server = f"""--etcd-servers={clients} --bind-address=127.0.0.1 --advertise-address=127.0.0.1
        --secure-port={plane.port} --endpoint-reconciler-type=none --cert-dir=certs
        --token-auth-file=tokens.csv --anonymous-auth=false --authorization-mode=RBAC
        --service-account-key-file=accounts.key --service-account-signing-key-file=accounts.key
        --service-account-issuer=https://127.0.0.1:{plane.port}
        --service-cluster-ip-range=10.0.0.0/24 --disable-admission-plugins=ServiceAccount
        --audit-policy-file=audit.json --audit-log-path=audit.log --client-ca-file=client.crt
        --tls-sni-cert-key=named.crt,accounts.key"""
    controllers = """--kubeconfig=admin.kubeconfig --secure-port=0 --bind-address=127.0.0.1
        --leader-elect=false
        --controllers=deployment,replicaset,statefulset,daemonset,disruption,resourcequota"""

    with ExitStack() as stack:

        def start(program, options, ready=lambda: True):
            return stack.enter_context(
                running([plane.bin / program, *options.split()], folder / f"{program}.log", ready)
            )

        def start_api_server():
            def answers():
                return plane.try_kubectl("get", "namespace/default").returncode == 0

            plane.api_server = start("kube-apiserver", api_server, answers)

        def start_etcd():
            plane.etcd = start("etcd", etcd)

        plane.start_etcd, plane.start_api_server = start_etcd, start_api_server
        start_etcd()
        start_api_server()
        if with_controllers:
            plane.controllers = start("kube-controller-manager", controllers)
        plane.kubectl("create", "--filename", RBAC)
        (folder / "agent.token").write_text(plane.kubectl("create", "token", "galewatch"))
        plane.write_config(plane.agent_config, {"tokenFile": "agent.token"})
        plane.await_rights()
        yield plane
