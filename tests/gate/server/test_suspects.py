"""The note from which a gate learns which entry its last process died on."""

import pytest

from galewatch.gate.server.suspects import Suspects

READS = [range(1, 20)], [range(1, 8), range(8, 20)]


def fold_until_death(data, reads, deadly):
    """One process of a gate. It dies on the first of `deadly`, until it has blamed that one."""
    suspects, note = Suspects(data), data / "gate" / "folding"
    for read in reads * 2:  # It starts over once.
        suspects.note(read)
        for index in read:
            if suspects.is_fatal(index):
                assert deadly.pop(0) == index
            with suspects.folding(range(index, index + 1)):
                at_death = note.read_bytes()
            if deadly[:1] == [index]:
                note.write_bytes(at_death)
                return


@pytest.mark.parametrize("reads", READS)
@pytest.mark.parametrize("deadly", [(5, 7), (9, 6)], ids=["two records", "a tick, and then its record"])
def test_each_deadly_entry_is_blamed_after_three_deaths(tmp_path, reads, deadly):
    left = list(deadly)
    for _ in range(3 * len(deadly) + 1):
        fold_until_death(tmp_path, reads, left)
    assert not left
