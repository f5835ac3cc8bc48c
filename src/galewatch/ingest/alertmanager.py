"""Alertmanager's webhook. An alert is two events: 1 when it started, and 0 when it ended.

Both carry the alert's own times, so a repeated notification, or the same one from another peer, is the same
sample again. The gate counts it once, and a late "firing" cannot follow its own "resolved".
"""

from datetime import datetime
from typing import Annotated, Literal

import msgspec

from galewatch.errors import InvalidInput
from galewatch.ingest.collector import Collected, Collector, check_label_count
from galewatch.ingest.limits import JSON_BYTES_MAX, check_size
from galewatch.policy.schema import Policy

_Moment = Annotated[datetime, msgspec.Meta(tz=True)]


class _Alert(msgspec.Struct, rename="camel"):
    status: Literal["firing", "resolved"]
    labels: dict[str, str]
    starts_at: _Moment
    ends_at: _Moment | None = None
    annotations: dict[str, str] | None = None


class _Notification(msgspec.Struct):
    version: Literal["4"]
    alerts: list[_Alert]


def decode_alerts(body: bytes, policy: Policy) -> Collected:
    check_size(len(body), JSON_BYTES_MAX)
    try:
        notification = msgspec.json.decode(body, type=_Notification)
    except (ValueError, RecursionError) as error:
        raise InvalidInput(f"the body is not an Alertmanager notification: {error}") from None

    collector = Collector("alertmanager", policy)
    for number, alert in enumerate(notification.alerts, 1):
        check_label_count(len(alert.labels))
        name = alert.labels.pop("alertname", "")
        moment = alert.starts_at if alert.status == "firing" else alert.ends_at
        if not name or moment is None:
            raise InvalidInput(f"alert {number} has no {'endsAt' if name else 'alertname label'}")
        summary = (alert.annotations or {}).get("summary")
        collector.add(name, alert.labels, moment.timestamp(), int(alert.status == "firing"), summary)
    return collector.finish()
