"""Choose an actuator by URL: `http(s)://...` is a webhook, and `kubernetes:///PATH` names a kubeconfig."""

from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING

from yarl import URL

from galewatch.actuators.base import Actuator, Recognise, Started, any_action
from galewatch.actuators.kubernetes import kubeconfig_in
from galewatch.actuators.webhook import Webhook

if TYPE_CHECKING:
    from galewatch.actuators.kubernetes.actuator import Kubernetes

__all__ = ["check_kubeconfig", "kubeconfig_in", "open_actuator", "open_kubernetes"]


def open_actuator(
    setting: str, webhook_url: Callable[[], URL], recognise: Recognise, started: Started
) -> Actuator:
    """It connects to nothing until it is used."""
    if path := kubeconfig_in(setting):
        return open_kubernetes(path, recognise)
    return Webhook(webhook_url, started=started)


def open_kubernetes(kubeconfig: Path, recognise: Recognise = any_action) -> "Kubernetes":
    # Its client library takes a second to import and 60 MB to hold, which a webhook's users are spared.
    from galewatch.actuators.kubernetes.actuator import Kubernetes

    return Kubernetes(kubeconfig, recognise)


def check_kubeconfig(path: Path) -> None:
    """Raises `InvalidInput` if the file, or one that it names, is missing or wrong."""
    from galewatch.actuators.kubernetes.kubeconfig import read_kubeconfig

    read_kubeconfig(path)
