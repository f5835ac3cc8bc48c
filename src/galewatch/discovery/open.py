"""Choose a source by its setting."""

import time
from collections.abc import Callable
from pathlib import Path
from urllib.parse import unquote

from yarl import URL

from galewatch.actuators.kubernetes import kubeconfig_in
from galewatch.actuators.open import check_kubeconfig
from galewatch.actuators.urls import parse_http_url
from galewatch.discovery.handover import HandoverNotes
from galewatch.discovery.kubernetes.labels import LabelKeys
from galewatch.discovery.polled import FileSource, UrlSource
from galewatch.discovery.shares import WHOLE, Share
from galewatch.discovery.source import InventorySource, SourceFailed
from galewatch.discovery.table import InventoryTable
from galewatch.errors import InvalidInput
from galewatch.policy.inventory import Inventory
from galewatch.policy.schema import Policy


def check_source(setting: str) -> None:
    """For one that is not an HTTP URL. Raises `InvalidInput`."""
    if kubernetes := _kubernetes_in(setting):
        check_kubeconfig(kubernetes[0])
    elif not (path := _file_in(setting)):
        raise InvalidInput(
            "the inventory's source must be kubernetes:///PATH/TO/KUBECONFIG, an http:// or https:// URL,"
            " or a file's absolute path"
        )
    elif not path.is_file():
        raise InvalidInput(f"the inventory's source {path} is not a file")


def open_source(
    setting: str,
    url: Callable[[], URL],
    handover: HandoverNotes | None = None,
    now: Callable[[], float] = time.time,
    share: Share = WHOLE,
) -> InventorySource:
    """It connects to nothing until it is read. `url` gives an HTTP source's, with its credentials.

    `handover` is what the follower before noted, and `share` chooses targets, if the source is a Prometheus.
    """
    if kubernetes := _kubernetes_in(setting):
        # Its client library takes a second to import and 60 MB to hold, which only the follower pays.
        from galewatch.discovery.kubernetes.source import KubernetesSource

        return KubernetesSource(*kubernetes, now)
    return FileSource(path) if (path := _file_in(setting)) else UrlSource(url, handover, share)


async def read_once(address: str, policy: Policy) -> Inventory:
    source = open_source(address, lambda: parse_http_url(address, "inventory"))
    try:
        return (await source.read(InventoryTable(), policy)).fleet.inventory()
    except SourceFailed as error:
        raise InvalidInput(f"cannot read the inventory's source: {error}") from None
    finally:
        await source.close()


def _kubernetes_in(setting: str) -> tuple[Path, LabelKeys] | None:
    address, _, query = setting.partition("?")
    return (path, LabelKeys.parse(query)) if (path := kubeconfig_in(address)) else None


def _file_in(setting: str) -> Path | None:
    if setting.startswith("file:///"):
        return Path(unquote(setting.removeprefix("file://")))
    return Path(setting) if setting.startswith("/") else None
