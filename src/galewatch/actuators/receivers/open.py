"""Chooses the sender for a setting."""

from functools import partial
from pathlib import Path

from galewatch.actuators import credentials
from galewatch.actuators.receivers.alertmanager import Alertmanager
from galewatch.actuators.receivers.pagerduty import PagerDuty
from galewatch.actuators.receivers.sender import Sender
from galewatch.actuators.receivers.setting import parse
from galewatch.actuators.receivers.slack import Slack
from galewatch.actuators.receivers.webhook import WebhookSender

_SENDERS: dict[str, type[Sender]] = {
    "pagerduty": PagerDuty,
    "slack": Slack,
    "webhook": WebhookSender,
}


def open_sender(folder: Path, name: str, logged: str, alertname: str = "shared") -> Sender:
    """`alertname` is the cluster's choice, for an Alertmanager whose setting makes none.

    Raises `InvalidInput` for a pager whose credentials have yet to come, since its path gives its type.
    """
    if name == "pager":
        urls = partial(credentials.resolve_all, folder, logged)
        kind = "alertmanager" if credentials.is_alertmanager(urls()[0]) else "webhook"
    else:
        receiver = parse(logged)
        urls = partial(credentials.resolve_all, folder, receiver.url)
        kind, alertname = receiver.type, receiver.alertname or alertname
    return Alertmanager(urls, alertname == "per_page") if kind == "alertmanager" else _SENDERS[kind](urls)
