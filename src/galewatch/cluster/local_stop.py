"""The exchange on a machine's local socket, which stops the agent and takes nothing else.

The supervisor sends a challenge, the caller answers with a `StopRequest`, and the supervisor with an
`StopReply`. Each is one line. The socket is abstract: it needs no room on a disk, and no copy of a folder
trips over it. Any local user can connect to it, so the caller proves that it can read `cluster.json`.
"""

import hashlib
import hmac
from typing import Annotated, Literal

import msgspec

from galewatch.cluster.config import Cluster, Machine

LINE_BYTES_MAX = 16_384
REASON_MAX = 1000
PATIENCE_S = 10.0


class StopRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    proof: str
    reason: Annotated[str, msgspec.Meta(max_length=REASON_MAX)]


class StopReply(msgspec.Struct, frozen=True):
    outcome: Literal["stopped", "halted", "refused"]
    """`halted`: the log has not taken the stop yet, so only this machine has stopped acting."""
    detail: str = ""
    unsaved: str = ""
    """Why the halt is not on the disk yet, if it is not. Until it is, a restart would lift it."""


def address(cluster: Cluster, machine: Machine) -> str:
    place = hashlib.sha256(f"{cluster.id} {machine.name} {machine.host} {machine.port}".encode())
    return f"\0galewatch-stop-{place.hexdigest()[:32]}"


def proof(cluster: Cluster, challenge: bytes) -> str:
    return hmac.new(cluster.secret.encode(), challenge, "sha256").hexdigest()
