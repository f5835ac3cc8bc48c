"""`brake` rules, which hold the agent back while too much of a pool looks unwell. The shards count.

A brake's `select` chooses the subjects that it counts. It blocks its kinds on every target in the pool,
which is the whole fleet or one rack.
"""

import math

import msgspec

POOL_SUBJECTS_MIN = 5
"""A smaller rack is never braked, since one or two ordinary faults would be most of it."""


class Braking(msgspec.Struct, frozen=True, array_like=True):
    healthy: int = 0
    total: int = 0
    enough_since: float = math.inf
    """The steady time since which enough subjects have been healthy."""
    is_on: bool = False
    """Until it lifts. Subjects that have yet to report for the first time put it on only if a need arises."""
