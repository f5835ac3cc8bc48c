"""The history's files, with no cluster."""

from galewatch.capture import sections_in
from galewatch.gate.gate import Gate
from galewatch.gate.history import rows, snapshot
from galewatch.gate.history.files import FOLDER, Files
from galewatch.gate.history.rows import HistoryRow


def decisions(*numbers):
    return [HistoryRow(number, 100.0 + number, b'{"number":%d}' % number) for number in numbers]


def test_no_flipped_bit_and_no_cut_gives_other_content(tmp_path):
    content = b"".join(row.json + b"\n" for row in decisions(*range(30)))
    name = Files(tmp_path).create("decisions", 0, [content], 6)
    path = tmp_path / FOLDER / name
    sound = path.read_bytes()
    flipped = [(int.from_bytes(sound) ^ 1 << bit).to_bytes(len(sound)) for bit in range(8 * len(sound))]
    found = []
    for damaged in flipped + [sound[:length] for length in range(len(sound))]:
        path.write_bytes(damaged)
        found.append(Files(tmp_path).content(name))
        assert bool(Files(tmp_path).scrub(name)) == bool(Files(tmp_path).packed(name)) == bool(found[-1])
    assert set(found) <= {None, content}
    assert found.count(None) > 0.9 * len(found)


def test_a_backup_finds_the_folder_before_the_first_seal(tmp_path):
    Files(tmp_path).make_folder()
    assert (tmp_path / "seals").is_dir()


def test_a_file_under_another_name_is_not_served(tmp_path):
    files = Files(tmp_path)
    one, other = (files.create(kind, 0, [kind.encode()], 1) for kind in ("decisions", "actions"))
    (tmp_path / FOLDER / other).replace(tmp_path / FOLDER / one)
    assert files.content(one) is None
    assert one not in files


def test_a_snapshot_holds_the_rows_that_it_was_given_and_is_the_same_on_every_member(tmp_path, monkeypatch):
    def write(member):
        history = rows.History()
        history.decisions.recent, history.actions.recent = decisions(*range(1, 9)), decisions(5, 2)
        return snapshot.write(Files(tmp_path / member), 0, 0, history, Gate().capture().sections)

    monkeypatch.setattr(rows, "CHUNK_ROWS", 3)
    name = write("a")
    assert name == write("b")
    files = Files(tmp_path / "a")
    history = (sealed := snapshot.Sealed(name, files.content)).history()
    assert (history.total, history.actions.recent) == (8, decisions(5, 2))
    assert files.content(history.chunk_with_decision(4).name).split() == [r.json for r in decisions(4, 5, 6)]
    assert sealed == sections_in(Gate().checkpoint())


def test_a_damaged_file_counts_again_once_it_is_put_back_and_not_before(tmp_path):
    files = Files(tmp_path)
    name = files.create("decisions", 0, [b"sound"], 1)
    path = tmp_path / FOLDER / name
    backup = path.read_bytes()
    for damaged in backup[:-3], backup[:-5]:
        path.write_bytes(damaged)
        assert files.content(name) is None
        files.look_again()
        assert name not in files
    path.write_bytes(backup)
    files.look_again()
    assert files.content(name) == b"sound"
