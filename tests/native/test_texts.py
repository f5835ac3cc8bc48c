"""A packed column of texts, against a list."""

import random

import msgspec
import numpy as np
import pytest

from galewatch.native import texts
from galewatch.native.texts import Texts, hash_of


def random_text(draw, blank):
    return draw.choice([blank, "", "é" * draw.choice([1, 15, 16, 127, 128]), str(draw.random())])


@pytest.mark.parametrize("blank", ["", None])
@pytest.mark.parametrize("seed", range(4))
def test_a_column_and_its_copies_read_like_lists_while_texts_move_between_arenas(seed, blank, monkeypatch):
    monkeypatch.setattr(texts, "ROOM_STEP", 16)
    draw, pairs = random.Random(seed), [(Texts(["a", blank], blank), ["a", blank])]
    for _ in range(3000):
        column, expected = draw.choice(pairs)
        slot, chance = draw.randrange(len(expected)), draw.random()
        if chance < 0.01:
            expected += [blank] * draw.randrange(200)
            column.lengthen(len(expected))
        elif chance < 0.02:
            pairs.append((column.copy(), expected.copy()))
            del pairs[:-3]
        elif chance < 0.1:
            given = [random_text(draw, blank) for _ in expected[slot : slot + 30]]
            column.put_all(slot, given)
            expected[slot : slot + 30] = given
        elif chance < 0.2:
            column.clear(np.array([slot]))
            expected[slot] = blank
        else:
            column[slot] = expected[slot] = random_text(draw, blank)
        slots = draw.choices(range(len(expected)), k=5)
        assert [column[slot] for slot in slots] == column.take(slots) == [expected[slot] for slot in slots]
    for column, expected in pairs:
        assert list(column) == list(Texts(column.encoded(), blank)) == expected
        assert column.are_set().tolist() == [text != blank for text in expected]
        assert column.hashes().tolist() == [hash_of(text or "") for text in expected]
        assert all(text in column for text in expected) and "other" not in column


def test_the_room_of_replaced_texts_is_given_back():
    column = Texts(["x" * 100] * 1000, "")
    for number in range(100_000):
        column[number % 1000] = f"{number:100}"
    assert sum(len(arena) for arena in column._arenas if arena) < 1_000_000


def test_bad_slots_and_bad_encodings_are_refused():
    column = Texts(["a"], "")
    for slot in -1, 1:
        with pytest.raises(IndexError):
            column[slot] = "b"
    with pytest.raises(IndexError):
        column.put_all(0, ["b", "c"])
    for encoded in b"\x92\xa1a", b"\x91\xa5a", b"\x91\xc0", b"\x91\x01", b"\x01":
        with pytest.raises(ValueError, match="cannot be read"):
            Texts(msgspec.Raw(encoded), "")
    assert column == ["a"]
