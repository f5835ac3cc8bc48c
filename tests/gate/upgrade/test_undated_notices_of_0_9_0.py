"""A deploy notice with no time that 0.9.0 stored becomes a hole at the upgrade."""

import msgspec
import pytest

from galewatch.evidence.deploys.releases import DeployNotice, Verdict, current_release
from galewatch.evidence.deploys.storage.ledger import BLANK
from galewatch.evidence.deploys.updates.timeline import arranged
from galewatch.evidence.stored.observed import Observed
from galewatch_compat.from_0_9.undated_notices import make_holes_of_undated_notices


def stored(version, previous, ts, **fields):
    notice = DeployNotice(version, ts, int(ts), ts, before=Verdict(previous, ts - 100, ts))
    return msgspec.msgpack.decode(msgspec.msgpack.encode(notice)) | fields


@pytest.mark.parametrize(
    ("undated", "kept_out_at", "last_good"),
    [("", None, "v3"), ("v2", None, "v3"), ("v3", None, None), ("v4", None, None), ("", 350.0, None)],
)
def test_no_rollback_crosses_it_then_or_once_the_timeline_is_derived_again(undated, kept_out_at, last_good):
    history = [
        stored(f"v{number}", f"v{number - 1}", 100.0 * number, is_untimed=f"v{number}" == undated)
        for number in range(1, 5)
    ]
    ledgers = {7: {"contradicted": stored("v2", "v3", kept_out_at, is_untimed=True)}} if kept_out_at else {}
    state = {"partition 3": {"observed": {"notices": {7: history}, "ledgers": ledgers}}}
    make_holes_of_undated_notices(state)
    observed = msgspec.msgpack.decode(msgspec.msgpack.encode(state["partition 3"]["observed"]), type=Observed)
    derived, _ = arranged(observed.notices[7], observed.ledgers.get(7, BLANK))
    assert derived == observed.notices[7]
    assert current_release(derived, (), 900).last_good == last_good
