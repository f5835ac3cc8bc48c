"""Alertmanager's webhook, which Grafana also speaks. Each notification says how an alert stands now.

An alert is 1 at its `startsAt`, or 0 at its `endsAt`. Those times cannot order it: one that Alertmanager took
for resolved, because Prometheus fell silent, fires again with its first `startsAt`. So the fold takes
alerts in the order of their arrival.
"""

from datetime import datetime
from typing import Annotated, Literal

import msgspec

from galewatch.errors import InvalidInput
from galewatch.evidence.frames.index import ALERTS
from galewatch.evidence.frames.variants import Origin
from galewatch.ingest.collector import Collected, Collector
from galewatch.ingest.limits import ALERTS_BYTES_MAX, check_size
from galewatch.ingest.nesting import prune
from galewatch.ingest.series import SeriesReader
from galewatch.ingest.unicode import parse_json

_Moment = Annotated[datetime, msgspec.Meta(tz=True)]
_REASON = "grafana_state_reason"
"""Grafana gives one only when the status is not the rule's verdict: the rule was paused, changed or deleted,
its series is missing, or its query failed or found nothing."""
_STAND_INS = "DatasourceNoData", "DatasourceError"
"""By default, a Grafana rule that cannot be evaluated fires one of these, with its own name as `rulename`."""
_STAND_INS_LABELS = "rulename", "datasource_uid", "ref_id"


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


def _parse(body: bytes) -> _Notification:
    try:
        return parse_json(_notification, body)
    except RecursionError:
        return parse_json(_notification, prune(body))


def decode_alerts(body: bytes, reader: SeriesReader, *, site: str | None = None) -> Collected:
    check_size(len(body), ALERTS_BYTES_MAX)
    try:
        notification = _parse(body)
    except ValueError as error:
        raise InvalidInput(f"the body is not an Alertmanager notification: {error}") from None

    collector = Collector(ALERTS, reader, site)
    for number, raw in enumerate(notification.alerts, 1):
        try:
            alert = parse_json(_alert, bytes(raw))
        except (ValueError, RecursionError) as error:
            collector.reject("", f"(alert {number}) is wrong: {error}")
            continue
        name, annotations = alert.labels.pop("alertname", ""), alert.annotations or {}
        firing = alert.status == "firing"
        moment, value = (alert.starts_at, 1) if firing else (alert.ends_at, 0)
        judged, rule = not annotations.get(_REASON), alert.labels.get("rulename", "")
        if firing and name in _STAND_INS and reader.declared(rule):
            name, judged = rule, False
            for label in _STAND_INS_LABELS:
                alert.labels.pop(label, None)
            collector.notices["unevaluated_alerts"] = (
                f"Grafana cannot evaluate the rule {rule[:100]!r}, so it supports no action or undo"
            )
        series = collector.read(name, alert.labels, Origin.ALERT, annotations.get("summary"))
        collector.add(series, moment.timestamp() if moment else 0, value if judged else None)
    if notification.truncated_alerts:
        collector.notices["truncated_alerts"] = (
            f"A notification left out {notification.truncated_alerts:,} alerts, so they cannot be acted on."
            " Set the webhook's max_alerts to 0"
        )
    return collector.collect_added()
