"""Bug 2084: 0.7.0's members cannot share a log with this release's, so each side needs three of its own."""

import asyncio
import contextlib

import pytest

from galewatch.cluster.config import Port
from galewatch.wire import frames
from galewatch.wire.link import Link, NotSent
from tests.wire.test_rpc import ECHO, PATIENCE_S, Service, make_site

WIRE_VERSION_OF_0_7_0 = 4


@pytest.mark.xfail(strict=True, raises=NotSent, reason="bug 2084")
def test_a_member_of_0_7_0_counts_towards_the_logs_majority(tmp_path, monkeypatch):
    def old_hello(_, *rest):
        return frames.Hello(WIRE_VERSION_OF_0_7_0, *rest)

    async def scene():
        async with Service(site := make_site(tmp_path), Port.LOG):
            monkeypatch.setattr("galewatch.wire.link.Hello", old_hello)
            with contextlib.closing(Link(site, site.machine, Port.LOG)) as link:
                assert await link.call(ECHO, b"x", PATIENCE_S) == b"x"

    asyncio.run(scene())
