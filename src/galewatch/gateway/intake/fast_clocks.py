"""Pages for a sender whose clock is fast.

Its events count as if dated at their arrival. But once that clock is put back, they have the same dates as
late copies of what it sent before. The log cannot tell which they are, so it may not hear them for a while.
"""

import contextlib

import numpy as np

from galewatch.errors import Unavailable
from galewatch.evidence.frames.frame import Rows
from galewatch.gateway.backend.backend import Backend
from galewatch.policy.catalog import STRAY
from galewatch.policy.sites.names import key_at

AHEAD_S_MAX = 15.0
"""A sender goes unheard for no longer than its clock was ahead, so up to this it is only late."""


async def warn_if_ahead(backend: Backend, rows: Rows) -> None:
    """The rows are stored already, so it never fails. The sender's next batch tries again."""
    now = backend.log.clock.time()
    if rows.ts.max(initial=now) <= now + AHEAD_S_MAX:
        return
    ahead_s = np.where(rows.series == STRAY, 0.0, rows.ts - now)
    if ahead_s.max() > AHEAD_S_MAX:
        with contextlib.suppress(Unavailable):
            series = rows.series.item(ahead_s.argmax())
            for signal, *subject in await backend.names.keys_of([series], rows.catalog_version):
                summary = (
                    f"{signal} of {' on '.join(filter(None, subject))} is dated {ahead_s.max():.0f} s in the "
                    "future. Put its sender's clock right, and hold its targets for as long again, since "
                    "what it then sends may go unheard"
                )
                site = backend.settings.controls.site_of(next(filter(None, subject), ""))
                await backend.warn(key_at("fast_clock", site), summary)
