"""A gate keeps one range of suspects, so deaths in two places wipe out each other's count."""

from galewatch.gate.server.suspects import Suspects
from tests.known_bugs.staging import with_control

BATCH, NEXT = 209, 210


@with_control("dealer_dies", False, True, "2404: each death replaces the suspects of the one before")
def test_2404_an_entry_is_blamed_although_parts_die_on_two_by_turns(tmp_path, dealer_dies):
    """A shard always dies on the entry after a large batch. The dealer outlives the batch only by itself."""
    suspects, verdicts = Suspects(tmp_path), []
    for _ in range(30):
        if dealer_dies and BATCH not in suspects.indexes:
            under_way = range(1, NEXT)
        else:
            under_way = range(NEXT, NEXT + 1 if NEXT in suspects.indexes else 300)
        verdicts.append(suspects.blame(under_way, has_died=True))
    assert any(verdicts)
