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


class Credentials(msgspec.Struct, frozen=True):
    name: str
    url: str


TROUBLES: Method[None, Troubles] = Method("troubles", None, Troubles)
CREDENTIALS: Method[str, Credentials] = Method("credentials", str, Credentials)
KEEP_CREDENTIALS: Method[Credentials, None] = Method("keep_credentials", Credentials, None)
PROBE: Method[dict[str, str], dict[str, str | None]] = Method("probe", dict[str, str], dict[str, str | None])
"""Takes settings of actuators and of Prometheus, by name. Gives why the machine cannot use each, or None."""
