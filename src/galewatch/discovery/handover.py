"""What a follower of Prometheus notes about the targets for its successor. No IO.

The targets themselves would take megabytes. Their number is enough to tell that a list is partial.
"""

import msgspec


class HandoverNotes(msgspec.Struct, frozen=True, array_like=True):
    job_sizes: dict[str, int]
    """How many targets each job has, with those that are missing."""
    unused: object = None
    """The notes of 0.9.0 have something else in this place."""
    may_lack_any: bool = False
    """The follower's own lists may have been partial, so its successor doubts its own too."""
