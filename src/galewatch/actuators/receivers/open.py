"""Chooses the sender for a setting."""

from functools import partial
from pathlib import Path

from galewatch.actuators import credentials
from galewatch.actuators.receivers.alertmanager import Alertmanager
from galewatch.actuators.receivers.pagerduty import PagerDuty
from galewatch.actuators.receivers.sender import Sender
from galewatch.actuators.receivers.setting import parse
from galewatch.actuators.receivers.slack import Slack
from galewatch.actuators.receivers.webhook import Webhook

_SENDERS: dict[str, type[Sender]] = {
    "alertmanager": Alertmanager,
    "pagerduty": PagerDuty,
    "slack": Slack,
    "webhook": Webhook,
}


def open_sender(folder: Path, name: str, logged: str) -> Sender:
    """Raises `InvalidInput` for a pager whose credentials have yet to come, since its path gives its type."""
    if name != "pager":
        receiver = parse(logged)
        return _SENDERS[receiver.type](partial(credentials.resolve_all, folder, receiver.url))
    urls = partial(credentials.resolve_all, folder, logged)
    return Alertmanager(urls) if credentials.is_alertmanager(urls()[0]) else Webhook(urls)
