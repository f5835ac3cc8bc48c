"""The folder of a cluster that runs from the Helm chart, and the Secrets made from it."""

import asyncio
import base64
import errno
import json
import os
import socket
from unittest import mock

import pytest
from cryptography import x509

from galewatch.cli.init import init
from galewatch.cli.machine.bundle import renew, secrets
from galewatch.cluster.bundle import unpack_bundle
from galewatch.cluster.config import Chart, LocalMachine
from galewatch.cluster.rotation import Rotation
from galewatch.errors import InvalidInput
from galewatch.node import pod


@pytest.fixture
def folder(tmp_path):
    init(tmp_path / "dir", chart="ops/gw", pager="https://user:password@pager.test/")
    return tmp_path / "dir"


@pytest.fixture
def mounted(tmp_path, capsys):
    def mounted(folder, name):
        capsys.readouterr()
        secrets(folder)
        found = {one["metadata"]["name"]: one["data"] for one in json.loads(capsys.readouterr().out)["items"]}
        (path := tmp_path / name).write_bytes(base64.b64decode(found[name]["bundle"]))
        return path

    return mounted


@pytest.mark.parametrize("name", ["gw-member-3", "gw-worker"])
def test_a_pod_gets_its_own_key_and_the_passwords_but_no_token(folder, mounted, tmp_path, name):
    unpack_bundle(mounted(folder, name), own := tmp_path / "pod")
    files = {str(path.relative_to(own)): path.read_text() for path in own.rglob("*") if path.is_file()}
    assert [path for path, text in files.items() if "PRIVATE KEY" in text] == [f"machines/{name}.pem"]
    assert any(path.startswith("secrets/pager") for path in files)
    assert json.loads((folder / "client.json").read_text())["token"] not in "".join(files.values())


def test_renewed_and_rotated_keys_reach_a_worker_and_keep_their_names(folder, mounted, tmp_path):
    rotation, seen = Rotation(folder), set()
    for change in [lambda: None, lambda: renew(folder), *[rotation.advance] * 3]:
        change()
        unpack_bundle(mounted(folder, "gw-worker"), tmp_path / "pod")
        local_machine = LocalMachine.load(tmp_path / "pod", "gw-worker-17")
        extensions = x509.load_pem_x509_certificate(local_machine.identity.read_bytes()).extensions
        names = extensions.get_extension_for_class(x509.SubjectAlternativeName).value
        assert [name.value for name in names] == ["*.gw-worker.ops.svc", "gw.ops.svc"]
        seen.add(local_machine.fingerprint())
    assert len(seen) == 5


def test_a_volume_left_by_another_cluster_is_not_written_over(folder, mounted, tmp_path):
    unpack_bundle(mounted(folder, "gw-member-0"), own := tmp_path / "pod")
    init(tmp_path / "second", chart="ops/gw")
    with pytest.raises(InvalidInput, match="another cluster's files"):
        unpack_bundle(mounted(tmp_path / "second", "gw-member-0"), own)
    assert (own / "ca.pem").read_bytes() == (folder / "ca.pem").read_bytes()


def test_wrong_input_is_named(folder, tmp_path):
    for text in "gw", "Ops/gw", "ops/gw-", "ops/1gw", "ops/" + "g" * 41, "":
        with pytest.raises(InvalidInput, match="NAMESPACE/RELEASE"):
            init(tmp_path / "new", chart=text)
    with pytest.raises(InvalidInput, match="neither --nodes nor --node"):
        init(tmp_path / "new", chart="ops/gw", nodes=5)
    for path in folder / "ca.pem", folder / "missing", folder:
        with pytest.raises(InvalidInput, match="not a bundle"):
            unpack_bundle(path, tmp_path / "pod")
    (folder / "inventory.json").write_bytes(os.urandom(1 << 20))
    with pytest.raises(InvalidInput, match="a Secret holds"):
        secrets(folder)


def test_a_pod_waits_out_a_missing_name_and_a_stale_one(monkeypatch):
    monkeypatch.setattr(pod, "RETRY_S", 0)
    answers = [socket.gaierror(), OSError(errno.EADDRNOTAVAIL, "the last pod's"), listener := mock.Mock()]
    monkeypatch.setattr(asyncio.BaseEventLoop, "create_server", mock.AsyncMock(side_effect=answers))
    asyncio.run(pod.until_name_leads_here(Chart("ops", "gw", 7100).members[0]))
    listener.close.assert_called_once()
