"""Deciders' state is sealed by partition, so any number of deciders writes and opens the same seal."""

import msgspec
import pytest

from galewatch.capture import sections_in
from galewatch.gate import checkpoint
from galewatch.gate.gate import Gate
from galewatch.gate.history import snapshot
from galewatch.gate.history.files import Files
from galewatch.gate.transport import partitions_of
from galewatch.gate.view.overview import overview

HOSTS = "h1", "h5", "h11", "h15"


@pytest.fixture
def saved(rig):
    rig.fail(*HOSTS)
    for host in HOSTS[::2]:
        rig.do("drain_host", host)
    return rig.gate.checkpoint()


def shares(saved, count):
    owns = [partitions_of(number, count) for number in range(count)]
    return [(own, checkpoint.deciders_state(sections_in(saved), own)) for own in owns]


@pytest.mark.parametrize("is_one_piece", [False, True])
def test_each_row_is_opened_by_exactly_one_decider(saved, is_one_piece):
    whole = checkpoint.decode(saved)
    states = [state for _, state in shares(checkpoint.encode(whole) if is_one_piece else saved, 7)]
    assert sum(bool(state.cases) for state in states) > 1 and whole.arbiter.ranks
    for name, table in msgspec.structs.asdict(whole.arbiter).items():
        rows = [row for state in states for row in getattr(state, name).items()]
        assert len(rows) == len(table) and dict(rows) == table


@pytest.mark.parametrize("fleet_series", [1, 10**6, 10**8])
def test_any_number_of_deciders_writes_the_same_files(saved, tmp_path, fleet_series):
    files, names = Files(tmp_path), set()
    files.make_folder()
    for count in 1, 3, 8:
        written = [
            snapshot.write_parts(files, 1, fleet_series, checkpoint.deciders_sections(state), own)
            for own, state in shares(saved, count)
        ]
        names.add(snapshot.write_manifest(files, 1, fleet_series, written))
    assert len(names) == 1


def test_the_order_of_a_table_does_not_show_in_a_seal(monkeypatch, saved):
    monkeypatch.setattr(checkpoint, "decider_partition", lambda name: 0)
    state = checkpoint.decode(saved).arbiter
    backwards = msgspec.structs.replace(state, cases=dict(reversed(state.cases.items())))
    first, second = (
        [b"".join(parts) for _, parts in checkpoint.deciders_sections(s)] for s in (state, backwards)
    )
    assert len(state.cases) > 1 and first == second


def test_the_overview_lists_the_newest_first_after_a_restore_too(rig):
    for host in (hosts := ["h15", "h1", "h25", "h11"]):
        rig.fail(host)
        rig.do("drain_host", host)
    for gate in rig.gate, Gate(rig.gate.checkpoint()):
        assert [listed.target for listed in overview(gate.view).in_force] == hosts[::-1]
