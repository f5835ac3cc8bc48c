"""A packed dictionary must behave, encode and be tracked just as a plain one is."""

import random

import msgspec
import pytest

from galewatch import packed_dict
from galewatch.gate.state_diff import ChangeTracker
from galewatch.packed_dict import PackedDict, items_in_use


class Row(msgspec.Struct, frozen=True):
    number: int


class State(msgspec.Struct):
    rows: dict[str, Row]


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("is_tracked", [False, True])
def test_nothing_shows_which_values_are_packed(seed, is_tracked, monkeypatch):
    monkeypatch.setattr(packed_dict, "RECENT_MAX", 3)
    rng, states = random.Random(seed), [State({}), State(PackedDict(Row, lambda row: row.number % 2))]
    for state in states:
        state.rows.update(a=Row(0), b=Row(1))
    trackers = [ChangeTracker({"state": state}, (), {}) for state in states if is_tracked]
    plain, packed = (state.rows for state in states)
    for _ in range(1000):
        key, row = rng.choice("abcdef"), Row(rng.randrange(4))
        name, *arguments = rng.choice(
            [
                ("__setitem__", key, row),
                ("get", key),
                ("pop", key, None),
                ("setdefault", key, row),
                ("update", {key: row}),
            ]
        )
        assert getattr(packed, name)(*arguments) == getattr(plain, name)(*arguments)
        assert packed == plain == dict(packed) == {} | packed and not packed != plain  # noqa: SIM202
        assert (list(packed.items()), list(packed.values())) == (list(plain.items()), list(plain.values()))
        assert len({msgspec.msgpack.encode(rows) for rows in (plain, packed, packed.copy())}) == 1
        assert dict(items_in_use(packed)) == {key: row for key, row in plain.items() if row.number % 2}
        if trackers and rng.random() < 0.3:
            assert trackers[0].take() == trackers[1].take()
