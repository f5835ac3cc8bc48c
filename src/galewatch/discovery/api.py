"""What a discovery process answers on its port."""

import msgspec

from galewatch.trouble import Trouble
from galewatch.wire.methods import Method


class Heard(msgspec.Struct, frozen=True):
    """The latest that a machine knows of the follower, at first hand or not."""

    session: str
    age_s: float
    is_current: bool
    """It had read the source, and logged what it found."""


class DiscoveryStatus(msgspec.Struct, frozen=True):
    heard: list[Heard]
    """Of the sites for which it is a candidate."""
    troubles: list[Trouble]


class LossAcceptance(msgspec.Struct, frozen=True):
    author: str
    key: str
    """A repeat gets the first answer."""
    loss: str | None = None
    """The name of the loss that its sender saw."""
    site: str = ""


STATUS: Method[None, DiscoveryStatus] = Method("discovery.status", None, DiscoveryStatus)
ACCEPT: Method[LossAcceptance, str] = Method("discovery.accept", LossAcceptance, str)
"""Has the follower remove what it holds back. Answers with what that was."""
