"""A pod that has just left the inventory is not unmatched, by whichever route its telemetry comes."""

import asyncio
from types import SimpleNamespace

import pytest

from galewatch.gateway.backend.backend import Backend
from galewatch.gateway.backend.unmatched import Unmatched
from galewatch.ingest.directory import Directory
from tests.gate.pods import Web

OLD, NEW = "v1-0-0", "v1-0-1"


def reviewed(instance, has_directory):
    """The count and the pages, after 20 s of its events. A large fleet's gateway lacks a directory."""
    directory, pages = Directory(), set()
    (web := Web(instances=[OLD])).update(add=[NEW], remove=[OLD])
    (index := web.index()).follow(index.catalog.version, [], web.gate.world.present)
    for name in OLD, NEW:
        directory.update({}, {"web": {name: "h0"}}, {"web": {name: name}})

    async def load_directory():
        names.directory = directory

    async def warn(key, _):
        pages.add(key)

    names = SimpleNamespace(
        index=index,
        cursor=SimpleNamespace(with_aliases=has_directory),
        directory=directory if has_directory else Directory(),
        load_directory=load_directory,
    )
    settings = SimpleNamespace(policy=SimpleNamespace(unknown_after_s=10), controls=SimpleNamespace(sites={}))
    backend = SimpleNamespace(names=names, settings=settings, unmatched=Unmatched(), warn=warn)
    for now in range(20):
        backend.unmatched.suspect([("error_rate", "web", "h0", None)], [instance])
        asyncio.run(Backend.review_unmatched(backend, now))
    return backend.unmatched.events, pages


@pytest.mark.parametrize("has_directory", [True, False])
def test_a_pod_that_has_left_is_not_counted(has_directory):
    assert reviewed(OLD, has_directory) == (0, set())


@pytest.mark.parametrize("has_directory", [True, False])
def test_only_a_pod_that_was_never_listed_pages(has_directory):
    assert reviewed(OLD, has_directory)[1] == set()
    assert reviewed("typo", has_directory) == (20, {"unmatched error_rate"})
