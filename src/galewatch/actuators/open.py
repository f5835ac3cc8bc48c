"""Choose an actuator by URL: `http(s)://...` is a webhook, and `kubernetes:///PATH` names a kubeconfig."""

from pathlib import Path
from urllib.parse import unquote

from galewatch.actuators.base import Actuator
from galewatch.actuators.http import parse_http_url
from galewatch.actuators.kubernetes.actuator import Kubernetes
from galewatch.actuators.kubernetes.kubeconfig import load_kubeconfig
from galewatch.actuators.webhook import Webhook
from galewatch.errors import InvalidInput


def open_actuator(url: str) -> Actuator:
    """Make the actuator that `url` names. It connects to nothing until it is used."""
    if url.startswith("kubernetes:///"):
        return Kubernetes(load_kubeconfig(Path(unquote(url.removeprefix("kubernetes://")))))
    if url.lower().startswith(("http://", "https://")):
        return Webhook(parse_http_url(url, "actuator"))
    raise InvalidInput("the actuator must be an http:// or https:// URL, or kubernetes:///PATH/TO/KUBECONFIG")


def check_actuator_url(url: str) -> None:
    """Raise `InvalidInput` unless `url` names an actuator."""
    open_actuator(url)
