"""A seal must not show whether a status came from a shard in the same process."""

import msgspec

from galewatch.gate.gate import Gate
from galewatch.gate.need_status import QUIET, NeedStatus
from galewatch.policy.world import Need


def test_3821_a_quiet_status_that_awaits_its_review_is_sealed_alike_in_every_layout():
    def sealed_with(status):
        (gate := Gate()).decider.cases.hear(Need("drain_host", "h1"), status)
        return gate.checkpoint()

    assert sealed_with(msgspec.msgpack.decode(msgspec.msgpack.encode(QUIET), type=NeedStatus)) == sealed_with(
        QUIET
    )
