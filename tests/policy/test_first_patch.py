"""A first inventory is applied by columns, and must come out as it would item by item."""

import contextlib

import pytest
from msgspec.structs import replace

from galewatch.errors import InvalidInput
from galewatch.policy.catalog import Catalog
from galewatch.policy.inventory import Patch
from galewatch.policy.world import World
from tests.policy.test_slices import Editor, state_of
from tests.policy.test_topology import POLICY


@pytest.mark.parametrize("seed", range(4))
def test_columns_give_the_same_world_and_the_same_news(seed, monkeypatch):
    editor, source = Editor(seed), World.empty().with_policy(POLICY)
    for editor.turn in range(100):
        with contextlib.suppress(InvalidInput):
            source.apply(editor.patch(source))
        whole = source.topology.inventory()
        patch = Patch(whole.hosts, whole.tenants, whole.services)
        by_columns, by_items = (World.empty().with_policy(POLICY) for _ in range(2))
        touched = by_columns.apply(patch)
        with monkeypatch.context() as other:
            other.setattr(Catalog, "is_empty", False)
            wanted = by_items.apply(patch)
        assert touched.is_first == bool(wanted.named)
        numbering = replace(wanted.numbering, named=())
        assert touched == replace(wanted, named=[], numbering=numbering, is_first=touched.is_first)
        assert by_columns.pack() == by_items.pack()
        assert state_of(by_columns, bool) == state_of(by_items, bool)
