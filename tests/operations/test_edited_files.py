"""`cluster.json` and `client.json` are read as files that a person may have edited."""

from pathlib import Path

import pytest

from galewatch.client.access import Access
from galewatch.cluster.config import load_cluster
from galewatch.cluster.folder import client_token
from galewatch.errors import InvalidInput
from tests.discovery.scene import galewatch

EXAMPLE = Path(__file__).parents[2] / "examples/inventory.json"
READERS = [
    pytest.param("cluster.json", load_cluster, id="cluster"),
    pytest.param("client.json", lambda folder: Access.load(folder / "client.json"), id="client"),
    pytest.param("client.json", lambda folder: client_token(folder, load_cluster(folder)), id="token"),
]


@pytest.fixture(scope="module")
def originals(tmp_path_factory):
    folder = tmp_path_factory.mktemp("founded") / "cluster"
    done = galewatch("init", folder, "--nodes", "5", "--inventory", EXAMPLE)
    assert done.returncode == 0, done.stderr
    return {path.name: path.read_bytes() for path in folder.glob("*.json")}


@pytest.fixture
def folder(originals, tmp_path):
    for name, text in originals.items():
        (tmp_path / name).write_bytes(text)
    return tmp_path


@pytest.mark.parametrize(("name", "read"), READERS)
@pytest.mark.parametrize(
    ("start", "cause"),
    [
        (b'{"token": "old",', "the key 'token' twice"),
        (b"{\n// a note", r"\(line 2, column 1\)"),
        (b'{"token": "\xe9",', r"not UTF-8 \(line 1, column 12\)"),
    ],
)
def test_3027_a_slip_is_refused_with_its_file_and_cause(folder, originals, name, read, start, cause):
    (folder / name).write_bytes(originals[name].replace(b"{", start, 1))
    with pytest.raises(InvalidInput, match=f"{name}: .*{cause}"):
        read(folder)


@pytest.mark.parametrize(("name", "read"), READERS)
def test_3027_a_byte_order_mark_and_windows_line_ends_change_nothing(folder, originals, name, read):
    before = read(folder)
    (folder / name).write_bytes(b"\xef\xbb\xbf" + originals[name].replace(b"\n", b"\r\n"))
    assert read(folder) == before
