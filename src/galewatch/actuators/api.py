"""What gateways and other executors may ask of an executor."""

import msgspec

from galewatch.trouble import Trouble
from galewatch.wire.rpc import Method

PROBE_PATIENCE_S = 4.0


class Troubles(msgspec.Struct, frozen=True):
    present: list[Trouble]
    """All of its machine's: those of the log, the gate and the supervisor, and the executor's own."""
    paged: dict[str, list[str]]
    """By the trouble's key, the machines for which this executor has delivered a page that still stands."""


class CredentialsRequest(msgspec.Struct, frozen=True):
    name: str
    url: str


TROUBLES: Method[None, Troubles] = Method("troubles", None, Troubles)
CREDENTIALS: Method[str, CredentialsRequest] = Method("credentials", str, CredentialsRequest)
KEEP_CREDENTIALS: Method[CredentialsRequest, None] = Method("keep_credentials", CredentialsRequest, None)
PROBE_SITES: Method[dict[str, dict[str, str]], dict[str, dict[str, str | None]]] = Method(
    "probe_sites", dict[str, dict[str, str]], dict[str, dict[str, str | None]]
)
"""As `PROBE`, for the fields of each of some sites."""
PROBE: Method[dict[str, str], dict[str, str | None]] = Method("probe", dict[str, str], dict[str, str | None])
"""Takes settings of actuators and of Prometheus, by name. Gives why the machine cannot use each, or None."""
