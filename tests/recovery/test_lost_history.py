"""`backup` and `recover` say when a chunk of the decisions is damaged or missing."""

from tests.formats.fixtures import unpack
from tests.system.repairs import galewatch


def test_both_commands_report_a_chunk_of_decisions_that_is_not_whole(tmp_path):
    folder = unpack("0.7.0-archive", tmp_path)
    n1, n2 = folder / "data" / "n1", folder / "data" / "n2"
    chunk = min(n1.glob("seals/decisions-*.zst"))

    def refusal(*more):
        ran = galewatch("backup", n1, tmp_path / "backup", *more)
        assert bool(ran.returncode) != (tmp_path / "backup").exists()
        return ran.stderr

    def losses(*data):
        ran = galewatch("recover", folder, *(f"--data={path}" for path in data), "--yes")
        assert ran.returncode == 0, ran.stderr
        return [line for line in ran.stdout.splitlines() if line.startswith("Lost")]

    chunk.write_bytes(chunk.read_bytes()[:-20] + bytes(20))
    assert f"{chunk.name} is damaged" in refusal()
    (told,) = losses(n1)
    assert "decisions 1 to 1024" in told and chunk.name in told
    assert not losses(n1, n2)

    chunk.unlink()
    assert f"lacks seals/{chunk.name}" in refusal()
    assert not refusal("--accept-gaps")
