"""Keys go only where they are needed: not into another machine's bundle, and not into the log."""

import shutil
from datetime import UTC, datetime

import pytest

from galewatch.cli.machine.bundle import renew
from galewatch.cluster.bundle import write_bundle
from galewatch.cluster.config import Cluster, LocalMachine
from galewatch.cluster.folder import parse_machines, write_cluster
from galewatch.cluster.rotation import Rotation
from galewatch.errors import InvalidInput
from galewatch.gateway.backend import settings
from galewatch.policy.parse import default_policy_text, parse_policy

POLICY = parse_policy(default_policy_text())


def cluster_folder(path, name="c"):
    machines = parse_machines([f"n{number}=127.0.0.{number}:7100" for number in range(1, 6)])
    write_cluster(path, Cluster(1, name, machines, "first", "secret", True))
    return path


def test_a_bundle_may_replace_its_own_machines_and_no_others(tmp_path):
    home, out = cluster_folder(tmp_path / "dir"), tmp_path / "out"
    for _ in range(2):
        write_bundle(LocalMachine.load(home, "n1"), out)
    with pytest.raises(InvalidInput, match=r"n1\.pem must not go to n2"):
        write_bundle(LocalMachine.load(home, "n2"), out)
    assert [path.name for path in out.glob("machines/*")] == ["n1.pem"]
    with pytest.raises(InvalidInput, match="another cluster's"):
        write_bundle(LocalMachine.load(cluster_folder(tmp_path / "other", "d"), "n1"), out)


@pytest.mark.parametrize("name", ["ca.key", "client.json"])
def test_a_bundle_is_not_written_beside_the_operators_keys(tmp_path, name):
    home, out = cluster_folder(tmp_path / "dir"), tmp_path / "out"
    out.mkdir()
    shutil.copy(home / name, out)
    with pytest.raises(InvalidInput, match=f"{name} must not go to n1"):
        write_bundle(LocalMachine.load(home, "n1"), out)


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("archive", "s3://ID:hunter2/more@bucket/logs"),
        ("archive", "s3://ID:/hunter2@bucket/logs"),
        ("archive", "s3://ID:hunter2/bucket"),
        ("archive", "https://ID:12/hunter2@store.example/bucket"),
        ("archive", "https://store.example/bucket/logs?sig=hunter2"),
        ("archive", "s3://bucket/logs#hunter2"),
        ("actuator", "https://ana:12/hunter2@target.example/"),
        ("inventory", "https://ana:/hunter2@source.example/fleet.json"),
    ],
)
def test_a_url_whose_key_would_be_logged_is_refused(name, value):
    with pytest.raises(InvalidInput) as refusal:
        settings.check(name, value, POLICY, "tag")
    assert "hunter2" not in str(refusal.value)


@pytest.mark.parametrize(
    "value",
    [
        "s3://my.bucket",
        "s3://bucket/a/b",
        "http://[::1]:9000/bucket",
        "https://store.example/b/é",
        "/mnt/a@b",
    ],
)
def test_a_plain_archive_address_is_logged_as_it_is(value):
    assert settings.check("archive", value, POLICY, "tag") == (value, None)


def test_a_key_in_the_archive_of_cluster_json_is_not_logged_either(tmp_path):
    machines = parse_machines([f"n{number}=127.0.0.{number}:7100" for number in range(1, 6)])
    cluster = Cluster(1, "c", machines, "first", "secret", False, archive="s3://bucket/logs?sig=hunter2")
    with pytest.raises(InvalidInput, match="AWS_ACCESS_KEY_ID"):
        settings.founding(LocalMachine(tmp_path, cluster, machines[0], tmp_path))


def test_renewing_does_not_break_off_a_rotation(tmp_path):
    home = cluster_folder(tmp_path / "dir")
    Rotation(home).advance()
    with pytest.raises(InvalidInput, match="finish it with `machine rotate`"):
        renew(home)
    assert Rotation(home).step == 1


def test_renewing_expired_certificates_in_a_rotation_asks_for_one_restart_of_all(
    tmp_path, monkeypatch, capsys
):
    home = cluster_folder(tmp_path / "dir")
    Rotation(home).advance()
    monkeypatch.setattr("galewatch.cluster.certificates.expiry", lambda _: datetime(2001, 1, 1, tzinfo=UTC))
    renew(home)
    said = capsys.readouterr().out
    assert "all together" in said and "in turn" not in said and "old token still works" in said
