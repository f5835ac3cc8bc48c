"""A notice that came with no time is dated at its arrival, so a resent copy of it looks like a new deploy.

Only the inventory can tell the two apart. While its instances show that the version has not come back, the
notice is kept out of the timeline. Once it shows the version, the notice is a deploy. If it shows neither,
the notice stays marked `may_be_copy`, and `releases.py` neither blames nor trusts the version that it names.
"""

from msgspec.structs import replace

from galewatch.evidence.deploys.ledger import Ledger
from galewatch.evidence.deploys.releases import INVENTORY_LAG_S_MAX, History, Notice, bounded
from galewatch.evidence.deploys.timeline import with_notice
from galewatch.policy.topology import Census

RESENT_WITHIN_S = 900.0
"""Three times as long as the OpenTelemetry Collector retries by default."""


def untimed(new: Notice, history: History) -> Notice:
    """Marks a notice that came with no time."""
    may_be_copy = any(
        one.is_untimed and one.version == new.version and one.last_ts + RESENT_WITHIN_S >= new.ts
        for one in history
    )
    return replace(new, is_untimed=True, may_be_copy=may_be_copy)


def is_contradicted(new: Notice, history: History, census: Census, shown: str) -> bool:
    """Whether an inventory that has followed the last deploy shows no sign of this one. `shown` is the
    service's own version there."""
    listed = {one and bounded(one) for one in census}
    has_no_sign = listed.isdisjoint((None, new.version)) and bounded(shown) != new.version
    return new.may_be_copy and history[-1].version in listed and has_no_sign


def with_confirmed(history: History, ledger: Ledger, census: Census, time: float) -> tuple[History, Ledger]:
    """Puts the notice that was kept out into the timeline, if its instances have come."""
    if not (kept := ledger.contradicted):
        return history, ledger
    is_overtaken = any(one.sent_ts is not None and one.ts > kept.ts for one in history)
    if is_overtaken or time > kept.ts + INVENTORY_LAG_S_MAX:
        return history, replace(ledger, contradicted=None)
    if not any(one and bounded(one) == kept.version for one in census):
        return history, ledger
    return with_notice(history, replace(kept, may_be_copy=False)), replace(ledger, contradicted=None)
