"""Stands in for kubelets, volumes and DNS: runs each pod that the scheduler has placed as processes here.

Commands, variables, files and probes all come from the pod in the API server, and from the Dockerfile.
Each pod has its own view of the file system, where names are looked up only in a hosts file of ours, and each
gets a loopback address that no pod has had.
"""

import base64
import http.client
import ipaddress
import json
import os
import random
import re
import shlex
import ssl
import subprocess
import sys
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import psutil
import pytest

from tests.kubelet import repeating
from tests.programs import debian

ROOT = Path(__file__).parents[2]
ENTRY_POINT = json.loads(re.search(r"^ENTRYPOINT (.*)", (ROOT / "Dockerfile").read_text(), re.M)[1])
PRIVATE_VIEW = ["unshare", "--map-root-user", "--mount", "--uts"]


class Pod:
    def __init__(self, kubelet, manifest):
        self.name, self.uid = manifest["metadata"]["name"], manifest["metadata"]["uid"]
        self.labels, self.spec = manifest["metadata"]["labels"], manifest["spec"]
        (self.container,) = self.spec["containers"]
        self.ports = {port["name"]: port["containerPort"] for port in self.container["ports"]}
        self.address, self.is_ready, self.is_ending = str(next(kubelet.addresses)), None, False
        self.env = {"PATH": f"{Path(sys.executable).parent}:{kubelet.tini}:{os.environ['PATH']}"}
        self.env["GALEWATCH_PROCESSES"] = os.environ.get("GALEWATCH_PROCESSES", "")
        for variable in self.container["env"]:
            if "valueFrom" in variable:
                part, field = variable["valueFrom"]["fieldRef"]["fieldPath"].split(".")
                self.env[variable["name"]] = manifest[part][field]
            else:
                self.env[variable["name"]] = self._expand(variable["value"])
        self._view = self._mount(kubelet)
        command = [*self._view, *ENTRY_POINT, *map(self._expand, self.container["args"])]
        self.log = kubelet.folder / f"{self.name}-{self.address}.log"
        with self.log.open("wb") as output:
            self.process = subprocess.Popen(
                command, env=self.env, cwd="/", stdin=subprocess.DEVNULL, stdout=output, stderr=output
            )

    def _expand(self, text):
        return re.sub(r"\$\((\w+)\)", lambda match: self.env[match[1]], text)

    def _mount(self, kubelet):
        """The start of a command that runs the rest with the pod's volumes in place."""
        volumes = {one["name"]: kubelet.volume(self, one) for one in self.spec["volumes"]}
        mounts = {
            one["mountPath"]: (
                volumes[one["name"]] / (one.get("subPath") or self._expand(one.get("subPathExpr", ""))),
                one.get("readOnly"),
            )
            for one in self.container["volumeMounts"]
        }
        if self.spec["automountServiceAccountToken"]:
            mounts["/run/secrets/kubernetes.io/serviceaccount"] = kubelet.account(self), True
        steps = [["mount", "-n", "-t", "tmpfs", "none", path] for path in ("/run", "/var/lib")]
        steps += [
            ["mount", "-nB", kubelet.folder / name, f"/etc/{name}"] for name in ("hosts", "nsswitch.conf")
        ]
        steps.append(["hostname", self.spec["hostname"]])
        for path, (source, is_read_only) in mounts.items():
            assert path.startswith(("/run/", "/var/lib/")), f"{path} would be made on the host"
            steps += [["mkdir", "-p", Path(path).parent], ["mkdir" if source.is_dir() else "touch", path]]
            steps.append(["mount", "-nBr" if is_read_only else "-nB", source, path])
        script = " && ".join(shlex.join(map(str, step)) for step in steps)
        return [*PRIVATE_VIEW, "sh", "-c", f'{script} && exec "$@"', "sh"]

    def execute(self, *command, **env):
        """As `kubectl exec`."""
        result = subprocess.run(
            [*self._view, *command], env=self.env | env, cwd="/", capture_output=True, text=True
        )
        assert result.returncode == 0, result.stdout + result.stderr
        return result.stdout

    def passes(self, kind):
        """Like a kubelet, it dials the pod's address, sends no token, and checks no certificate."""
        probe, tls = self.container[f"{kind}Probe"], ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
        assert probe["httpGet"]["scheme"] == "HTTPS"
        connection = http.client.HTTPSConnection(
            self.address, self.ports[probe["httpGet"]["port"]], timeout=probe["timeoutSeconds"], context=tls
        )
        with suppress(OSError, http.client.HTTPException), closing(connection):
            connection.request("GET", probe["httpGet"]["path"])
            return 200 <= connection.getresponse().status < 400
        return False

    def kill(self):
        """Each process is stopped first, so that it starts no other."""

        def end(process):
            with suppress(psutil.NoSuchProcess):
                process.suspend()
                for child in process.children():
                    end(child)
                process.kill()

        self.is_ending = True
        if self.process.poll() is None:
            end(psutil.Process(self.process.pid))
            self.process.wait()


class Kubelet:
    def __init__(self, plane, namespace, folder):
        self.plane, self.namespace, self.folder, self.pods = plane, namespace, folder, {}
        self.held_back = set()
        """The names of pods that are not to be started yet."""
        self.tini = debian("tini") / "usr/bin"
        draw = random.SystemRandom().randrange
        self.addresses = ipaddress.ip_network(f"127.{draw(100, 250)}.{draw(256)}.0/24").hosts()
        self._api = f"api/v1/namespaces/{namespace}"
        (folder / "nsswitch.conf").write_text("passwd: files\ngroup: files\nhosts: files\n")
        (folder / "hosts").touch()

    def volume(self, pod, volume):
        if claim := volume.get("persistentVolumeClaim"):
            (folder := self.folder / claim["claimName"]).mkdir(exist_ok=True)
            # This is `fsGroup` at its worst: some drivers do it at every mount, whatever the policy.
            subprocess.run(["chgrp", "-R", str(os.getgid()), folder], check=True)
            subprocess.run(["chmod", "-R", "g+rwX", folder], check=True)
            return folder
        (folder := self.folder / pod.uid / volume["name"]).mkdir(parents=True)
        if "configMap" in volume:
            for name, text in self._get(f"configmaps/{volume['configMap']['name']}")["data"].items():
                (folder / name).write_text(text)
            return folder
        for source in volume["projected"]["sources"]:
            data = self._get(f"secrets/{source['secret']['name']}")["data"]
            for item in source["secret"]["items"]:
                (folder / item["path"]).write_bytes(base64.b64decode(data[item["key"]]))
        return folder

    def account(self, pod):
        (folder := self.folder / pod.uid / "account").mkdir(parents=True)
        path = f"{self._api}/serviceaccounts/{pod.spec['serviceAccountName']}/token"
        (folder / "token").write_text(self.plane.call("POST", path, {"spec": {}})["status"]["token"])
        (folder / "ca.crt").write_bytes((self.plane.folder / "certs/apiserver.crt").read_bytes())
        return folder

    def _get(self, path):
        return self.plane.call("GET", f"{self._api}/{path}")

    def step(self):
        for manifest in self._get("pods")["items"]:
            name, uid = manifest["metadata"]["name"], manifest["metadata"]["uid"]
            pod = self.pods.get(name)
            if "deletionTimestamp" in manifest["metadata"]:
                if pod is None or pod.process.poll() is not None:
                    self.pods = {key: one for key, one in self.pods.items() if key != name}
                    at_once = {"gracePeriodSeconds": 0, "preconditions": {"uid": uid}}
                    self.plane.call("DELETE", f"{self._api}/pods/{name}", at_once)
                elif not pod.is_ending:
                    pod.is_ending = True
                    pod.process.terminate()
            elif pod:
                self._probe(pod)
            elif "nodeName" in manifest["spec"] and name not in self.held_back:
                self.pods = self.pods | {name: Pod(self, manifest)}  # The test's thread may be reading it.
        self._publish_names()

    def _probe(self, pod):
        assert pod.process.poll() is None or pod.is_ending, pod.log.read_text()
        if (is_ready := pod.passes("readiness")) != pod.is_ready:
            ready = {"type": "Ready", "status": str(is_ready), "lastTransitionTime": "2020-01-01T00:00:00Z"}
            status = {"phase": "Running", "podIP": pod.address, "conditions": [ready]}
            self.plane.call("PATCH", f"{self._api}/pods/{pod.name}/status", {"status": status})
            pod.is_ready = is_ready

    def _publish_names(self):
        """DNS lags, so a pod gets its name only after it has looked for it."""
        lines = [
            f"{pod.address} {pod.spec['hostname']}.{pod.spec['subdomain']}.{self.namespace}.svc\n"
            for service in self._get("services")["items"]
            for pod in self.pods.values()
            if service["metadata"]["name"] == pod.spec["subdomain"]
            and service["spec"]["clusterIP"] == "None"
            and service["spec"]["selector"].items() <= pod.labels.items()
            and (pod.is_ready or service["spec"].get("publishNotReadyAddresses"))
            and "to lead to this pod" in pod.log.read_text()
        ]
        with (self.folder / "hosts").open("r+") as hosts:  # It is mounted, so it must stay the same file.
            hosts.write("".join(lines).ljust(2000, "\n"))


@contextmanager
def pods_as_processes(plane, namespace, folder):
    if subprocess.run([*PRIVATE_VIEW, "true"], capture_output=True).returncode:
        pytest.skip("giving each pod its own mounts needs user namespaces")
    kubelet = Kubelet(plane, namespace, folder)
    try:
        with repeating(kubelet.step, 0.3):
            yield kubelet
    finally:
        for pod in kubelet.pods.values():
            pod.kill()
