"""Alertmanager's webhook, which Grafana also speaks. Each notification says how an alert stands now.

An alert is 1 at its `startsAt`, or 0 at its `endsAt`. Those times cannot order it: one that Alertmanager took
for resolved, because Prometheus fell silent, fires again with its first `startsAt`. So the fold takes
alerts in the order of their arrival.
"""

from datetime import datetime
from typing import Annotated, Literal

import msgspec

from galewatch.errors import InvalidInput
from galewatch.evidence.variants import Origin
from galewatch.ingest.collector import Collected, Collector
from galewatch.ingest.limits import ALERTS_BYTES_MAX, check_size
from galewatch.ingest.subjects import NOTHING_KNOWN, Directory
from galewatch.ingest.unicode import parse_json
from galewatch.policy.schema import Policy

_Moment = Annotated[datetime, msgspec.Meta(tz=True)]
_NOT_JUDGED = "nodata", "error"
"""In Grafana's `grafana_state_reason`: the rule could not be evaluated, and was told to fire anyway."""


class _Alert(msgspec.Struct, rename="camel"):
    status: Literal["firing", "resolved"]
    labels: dict[str, str]
    starts_at: _Moment
    ends_at: _Moment | None = None
    annotations: dict[str, str] | None = None


class _Notification(msgspec.Struct, rename="camel"):
    version: Literal["4", "1"]  # Alertmanager's, and Grafana's.
    alerts: list[msgspec.Raw]
    truncated_alerts: Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)] = 0


_notification, _alert = msgspec.json.Decoder(_Notification), msgspec.json.Decoder(_Alert)


def decode_alerts(body: bytes, policy: Policy, directory: Directory = NOTHING_KNOWN) -> Collected:
    check_size(len(body), ALERTS_BYTES_MAX)
    try:
        notification = parse_json(_notification, body)
    except (ValueError, RecursionError) as error:
        raise InvalidInput(f"the body is not an Alertmanager notification: {error}") from None

    collector = Collector("alertmanager", policy, directory)
    for number, raw in enumerate(notification.alerts, 1):
        try:
            alert = parse_json(_alert, bytes(raw))
        except (ValueError, RecursionError) as error:
            collector.reject("", f"(alert {number}) is wrong: {error}")
            continue
        name, annotations = alert.labels.pop("alertname", ""), alert.annotations or {}
        firing = alert.status == "firing"
        moment, value = (alert.starts_at, 1) if firing else (alert.ends_at, 0)
        judged = not (firing and annotations.get("grafana_state_reason", "").lower().startswith(_NOT_JUDGED))
        sample = moment.timestamp() if moment else 0, value if judged else None
        collector.add(name, alert.labels, Origin.ALERT, [sample], annotations.get("summary"))
    if notification.truncated_alerts:
        collector.collected.notices["truncated_alerts"] = (
            f"A notification left out {notification.truncated_alerts:,} alerts, so they cannot be acted on."
            " Set the webhook's max_alerts to 0"
        )
    return collector.collected
