"""What 0.8.0 stored holds the labels of the samples after it."""

import asyncio
from unittest import mock

import pytest

from galewatch.log.entries import Retention
from galewatch.log.server.expiry import SegmentExpiry


@pytest.mark.parametrize(("taken_over_at", "through"), [(0, 40), (90, 25), (30, 25), (20, 40)])
def test_segments_from_before_the_hand_over_stay_a_quarter_of_an_hour_longer(taken_over_at, through):
    async def entry_at(minute):
        return mock.Mock(index=minute, last=minute, time=60.0 * minute, steady=60.0 * minute)

    member = mock.Mock(times=(6000.0, 6000.0))
    member.store.sealed_segments.segments = [mock.Mock(last_index=minute) for minute in range(1, 100)]
    member.store.ledger.retention = Retention(3600)
    member.store.ledger.attested = mock.Mock(needed_after=99, taken_over_at=taken_over_at)
    assert asyncio.run(SegmentExpiry(member, entry_at).due()).through.index == through
