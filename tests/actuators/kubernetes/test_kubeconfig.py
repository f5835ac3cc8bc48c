"""The kubeconfig, and the way to the API server."""

import asyncio
import base64
import json
import os
import socket
import ssl
import subprocess
import sys
import tempfile

import pytest

from galewatch.actuators.base import Outcome
from galewatch.actuators.kubernetes import kubeconfig
from galewatch.actuators.kubernetes.actuator import CHANGES, Kubernetes
from galewatch.actuators.kubernetes.kubeconfig import read_kubeconfig
from galewatch.errors import InvalidInput
from galewatch.policy.verbs import VERBS
from tests.actuators.kubernetes.scene import (
    action,
    ask,
    drained,
    execute,
    reply,
    settle,
)
from tests.kubernetes import AGENT, SERVER_NAME

AS_AGENT = {"tokenFile": "agent.token"}


@pytest.fixture
def configure(plane, name, monkeypatch):
    def configure(user, cluster=()):
        plane.write_config(plane.folder / name, user, cluster)
        monkeypatch.setattr(plane, "agent_config", plane.folder / name)

    return configure


def certified(plane):
    key = base64.b64encode((plane.folder / "accounts.key").read_bytes()).decode()
    return {"client-certificate": "client.crt", "client-key-data": key}


def test_a_kubeconfig_may_hold_a_client_certificate(plane, name, configure):
    configure(certified(plane))
    drained(plane, name)
    assert plane.is_closed(name)


def test_the_agent_has_only_the_rights_of_whoever_it_impersonates(plane, name, configure):
    configure({**certified(plane), "as": "nobody"})
    refusal = reply(plane, "execute", action("drain_host", name))
    assert (refusal.outcome, 'User "nobody" cannot' in refusal.note) == (Outcome.REFUSED, True)

    configure({**certified(plane), "as": "nobody", "as-groups": ["a", "system:masters", "b"]})
    drained(plane, name)
    configure({**certified(plane), "as": AGENT})
    assert execute(plane, action("undrain_host", name)) == Outcome.DONE


def test_a_server_name_under_an_old_authority_is_accepted_by_a_strict_python(
    plane, name, configure, monkeypatch
):
    def strict_context(lenient=ssl.create_default_context, **options):
        context = lenient(**options)
        context.verify_flags |= ssl.VERIFY_X509_STRICT  # The default from Python 3.13.
        return context

    monkeypatch.setattr(ssl, "create_default_context", strict_context)
    strict = strict_context(cafile=plane.folder / "client.crt")
    with (
        socket.create_connection(("127.0.0.1", plane.port)) as connection,
        pytest.raises(ssl.SSLCertVerificationError, match="key usage"),
    ):
        strict.wrap_socket(connection, server_hostname=SERVER_NAME)

    configure(AS_AGENT, {"certificate-authority": "client.crt"})
    assert "certificate verify failed" in reply(plane, "probe")
    configure(AS_AGENT, {"certificate-authority": "client.crt", "tls-server-name": SERVER_NAME})
    drained(plane, name)


@pytest.mark.parametrize(
    ("word", "verifies"), [("no", True), ("Off", True), ('"false"', True), ("yes", False)]
)
def test_only_a_yes_turns_verification_off(plane, configure, word, verifies):
    configure(AS_AGENT, {"certificate-authority": None, "insecure-skip-tls-verify": "WORD"})
    plane.agent_config.write_text(plane.agent_config.read_text().replace('"WORD"', word))

    assert ("certificate verify failed" in (reply(plane, "probe") or "")) == verifies


def test_an_empty_field_does_not_hide_the_authoritys_file(plane, configure):
    configure(AS_AGENT, {"certificate-authority-data": ""})
    assert reply(plane, "probe") is None


@pytest.mark.parametrize("hangs", [False, True])
def test_failed_probes_leave_no_descriptor_file_or_process(plane, configure, monkeypatch, tmp_path, hangs):
    """The plugin hangs, or gives a new certificate each time, which the server does not take."""

    async def descriptors_after_each_probe():
        actuator, counts = Kubernetes(plane.agent_config), []
        for _ in range(4):
            assert await actuator.probe()
            await asyncio.sleep(0.05)  # A connection closes in the background.
            counts.append(len(os.listdir("/proc/self/fd")))
        return counts

    version, plugin, litter = "client.authentication.k8s.io/v1", tmp_path / "plugin", tmp_path / "litter"
    status = {"clientCertificateData": "certificate $$", "clientKeyData": "key $$"}
    credential = json.dumps({"apiVersion": version, "kind": "ExecCredential", "status": status})
    script = "exec sleep 60" if hangs else f"cat <<END\n{credential}\nEND"
    plugin.write_text(f"#!/bin/sh\necho $$ >> {tmp_path}/pids\n{script}")
    plugin.chmod(0o700)
    configure({"exec": {"apiVersion": version, "command": str(plugin)}})
    litter.mkdir()
    monkeypatch.setattr(tempfile, "tempdir", str(litter))
    monkeypatch.setattr(kubeconfig, "PLUGIN_TIMEOUT_S", 0.3 if hangs else 30)

    counts = asyncio.run(descriptors_after_each_probe())
    assert counts[-1] <= counts[0]
    assert not list(litter.iterdir())
    assert not [pid for pid in (tmp_path / "pids").read_text().split() if os.path.exists(f"/proc/{pid}")]


def test_a_credential_plugin_may_give_a_certificate(plane, name, configure):
    files = {"clientCertificateData": "client.crt", "clientKeyData": "accounts.key"}
    status = {field: (plane.folder / file).read_text() for field, file in files.items()}
    (plane.folder / "credential.json").write_text(json.dumps({"status": status}))
    plugin = {"command": "cat", "args": [str(plane.folder / "credential.json")]}
    configure({"exec": {"apiVersion": "client.authentication.k8s.io/v1", **plugin}})

    drained(plane, name)


def test_calls_go_through_the_kubeconfigs_proxy(plane, name, configure):
    async def relay(reader, writer):
        while chunk := await reader.read(65536):
            writer.write(chunk)
        writer.close()

    async def tunnel(reader, writer):
        requests.append((await reader.readuntil(b"\r\n\r\n")).split()[:2])
        from_server, to_server = await asyncio.open_connection("127.0.0.1", plane.port)
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
        await asyncio.gather(relay(reader, to_server), relay(from_server, writer), return_exceptions=True)

    async def scenario():
        async with await asyncio.start_server(tunnel, "127.0.0.1", 0) as proxy:
            configure(AS_AGENT, {"proxy-url": f"http://127.0.0.1:{proxy.sockets[0].getsockname()[1]}"})
            return await ask(plane, "execute", action("drain_host", name))

    requests = []
    assert asyncio.run(scenario()).outcome == Outcome.RUNNING
    assert requests[0] == [b"CONNECT", f"127.0.0.1:{plane.port}".encode()]


def test_a_credential_plugin_is_run_and_its_failure_is_not_final(plane, name, configure, caplog):
    version = "client.authentication.k8s.io/v1"
    token = (plane.folder / "agent.token").read_text()
    credential = json.dumps({"apiVersion": version, "kind": "ExecCredential", "status": {"token": token}})
    plugin = plane.folder / "plugin"
    plugin.write_text("#!/bin/sh\necho the login service refuses hunter2 >&2; exit 1")
    plugin.chmod(0o700)
    configure({"exec": {"apiVersion": version, "command": "./plugin", "interactiveMode": "Never"}})
    drain = action("drain_host", name)

    assert execute(plane, drain) == Outcome.UNSENT
    told = reply(plane, "probe")
    assert "ended with status 1" in told and "hunter2" not in told
    assert caplog.text.count("the login service refuses hunter2") == 1
    plugin.write_text(f"#!/bin/sh\necho '{credential}'")
    assert execute(plane, drain) == Outcome.RUNNING


def test_one_actuator_outlives_a_missing_an_expired_and_a_rotated_token(plane, name, configure):
    async def scenario():
        actuator = Kubernetes(plane.agent_config)
        token.unlink()
        assert "No such file" in await actuator.probe()
        token.write_text("expired")
        assert (await actuator.execute(drain)).outcome == Outcome.UNSENT
        assert "401" in await actuator.probe()
        token.write_text((plane.folder / "agent.token").read_text() + "\n")
        assert await actuator.probe() is None
        assert (await actuator.execute(drain)).outcome == Outcome.RUNNING

    token, drain = plane.folder / "rotating.token", action("drain_host", name)
    token.write_text("first")
    configure({"tokenFile": token.name})
    asyncio.run(scenario())


@pytest.mark.parametrize("content", ["", "\n"])
def test_an_empty_token_file_is_no_login(plane, name, configure, content):
    (plane.folder / "empty.token").write_text(content)
    configure({"tokenFile": "empty.token"})
    answer = reply(plane, "execute", action("drain_host", name))
    assert (answer.outcome, "tokenFile is empty" in answer.note) == (Outcome.UNSENT, True)


def test_an_api_server_that_is_down_leaves_the_attempt_unsent(plane, name, configure):
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        configure(AS_AGENT, {"server": f"https://127.0.0.1:{closed.getsockname()[1]}"})
        assert execute(plane, action("drain_host", name)) == Outcome.UNSENT


def test_a_wrong_address_is_not_taken_for_a_deleted_node(plane, name, configure):
    configure(certified(plane), {"server": f"https://127.0.0.1:{plane.port}/wrong"})

    assert execute(plane, action("undrain_host", name)) == Outcome.REFUSED
    assert settle(plane, action("drain_host", name)) == Outcome.LOST


@pytest.mark.parametrize(
    ("user", "cluster", "cause"),
    [
        ({"tokenFile": "missing"}, {}, "No such file"),
        ({"exec": {"args": []}}, {}, "missing required field `command`"),
        (AS_AGENT, {"insecure-skip-tls-verify": "never"}, "must be true or false"),
        (AS_AGENT, {"insecure-skip-tls-verify": True}, "would ignore that"),
        ({"as-groups": "one"}, {}, "as-groups"),
        (AS_AGENT, {"server": None}, "server"),
        (AS_AGENT, {"proxy-url": "socks5://127.0.0.1"}, "proxy-url"),
    ],
)
def test_a_kubeconfig_that_cannot_work_is_refused_with_the_cause(plane, user, cluster, cause):
    plane.write_config(plane.folder / "wrong", user, cluster)
    with pytest.raises(InvalidInput, match=cause):
        read_kubeconfig(plane.folder / "wrong")


@pytest.mark.parametrize("text", ["", "[]", "{}", "token: 'secret", "contexts: 3", "contexts: [1]"])
def test_a_file_that_is_no_kubeconfig_is_refused_without_quoting_it(tmp_path, text):
    (tmp_path / "config").write_text(text)
    with pytest.raises(InvalidInput, match="kubeconfig") as refusal:
        read_kubeconfig(tmp_path / "config")
    assert "secret" not in str(refusal.value)


def test_the_kinds_are_known_without_loading_the_client_library():
    script = "import sys, galewatch.actuators.open; sys.exit('kubernetes_asyncio' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", script]).returncode == 0
    assert VERBS.keys() == CHANGES.keys()
