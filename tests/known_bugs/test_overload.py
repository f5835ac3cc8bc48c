"""Gateways let in more than slow gates can fold while votes stay fresh. Time is simulated."""

import asyncio
import contextlib

import pytest
from aiohttp import web

from galewatch.gate.state.clock import LAG_S_MAX
from galewatch.gateway.intake import costs
from galewatch.gateway.intake.intake import Intake
from tests.gateway.intake.model import Cluster
from tests.gateway.intake.test_admission import twice_the_capacity
from tests.gateway.intake.test_shares import FLOOD, StuckGates, store


def bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"bug {reason}")


@bug("1061: a window cannot tell a queue from a slow way to the gates")
def test_1061_twice_what_the_gates_can_fold_keeps_them_close_to_the_log():
    cluster = twice_the_capacity(5, 0, 1e6)
    assert cluster.worst_lag() < 1.25
    assert cluster.worst_lag(10) < 0.75


@bug("436: the window's first width suits gates that have a core each")
def test_436_a_storm_leaves_votes_fresh_on_a_host_that_folds_a_quarter_of_it():
    assert Cluster(150_000).run([(12_000, 10, 10)] * 5).worst_lag() < LAG_S_MAX


@bug("188: a body is one entry, and nothing is decided while that is folded")
def test_188_no_entry_takes_longer_to_fold_than_a_vote_stays_fresh():
    async def scene():
        async def append(kind, payload, batches, **options):
            notices.append(sum(batch.count for batch in batches))
            return await backend._append(kind, payload, batches, **options)

        (backend := StuckGates()).log.append = append
        backend.let_go.set()
        running = asyncio.create_task((intake := Intake(backend)).run())
        with contextlib.suppress(web.HTTPRequestEntityTooLarge):
            await store(intake, FLOOD, 50_000, "deploy")
        running.cancel()

    notices = [0]
    asyncio.run(scene())
    assert max(notices) * costs.WORK_S["deploy"] < LAG_S_MAX
