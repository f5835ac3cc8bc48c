"""Choose an actuator by its URL."""

from galewatch.actuators.base import Actuator
from galewatch.actuators.http import parse_http_url
from galewatch.actuators.webhook import Webhook


def open_actuator(url: str) -> Actuator:
    """Make the actuator that `url` names. It connects to nothing until it is used."""
    return Webhook(parse_http_url(url, "actuator"))


def check_actuator_url(url: str) -> None:
    """Raise `InvalidInput` unless `url` names an actuator."""
    open_actuator(url)
