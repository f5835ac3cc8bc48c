"""The search's order and paging, against a plain filter of all the names."""

import asyncio

import pytest

from galewatch.gateway.api.browse import search
from galewatch.gateway.api.browse.search import Match

NAMES = {
    "host": ["", *(f"Web-{n}" for n in range(40)), "", "db-1", "İz\nweb"],
    "rack": ["r1", "web-1"],
    "service": [*(f"shop/web-{n}" for n in range(40)), "WEB"],
}


@pytest.mark.parametrize("query", ["web", "WEB-1", "1 shop", "b-", "z", ".*", "nothing"])
@pytest.mark.parametrize("size", [1, 7, 500])
def test_pages_hold_every_match_once_with_whole_ids_and_aliases_first(monkeypatch, query, size):
    monkeypatch.setattr(search, "NAMES_AT_ONCE", 6)
    alias = Match("host", "Web-12")
    matches = [
        Match(of, name)
        for of, names in NAMES.items()
        for name in names
        if all(word in name.lower() for word in query.lower().split())
    ]
    whole = [one for one in matches if one.target.lower() == query.lower()]
    expected = list(dict.fromkeys([*whole, alias, *matches]))
    for start in range(0, len(expected) + size, size):
        found = asyncio.run(search.find(NAMES, query, [alias], range(start, start + size)))
        assert found == expected[start : start + size]


def test_other_work_gets_turns_during_a_search_of_a_large_fleet():
    async def turns_taken():
        names = {"service": [f"s{n}" for n in range(400_000)]}
        finding, turns = asyncio.create_task(search.find(names, "s399999", [], range(9))), 0
        while not finding.done():
            turns += await asyncio.sleep(0, 1)
        assert finding.result() == [Match("service", "s399999")]
        return turns

    assert asyncio.run(turns_taken()) >= 20
