"""What else than its deploy a service's errors may be put down to. Only replicas can tell."""

import math
from collections.abc import Container
from typing import Literal

import msgspec

from galewatch.policy.sites.names import site_of
from galewatch.policy.world import World


class Culprit(msgspec.Struct, frozen=True, order=True, gc=False):
    kind: Literal["dependency", "host", "rack", "fleet"]
    name: str = ""
    """For the fleet, which means all of one site, it is that site's name."""

    def __str__(self) -> str:
        if self.kind == "fleet":
            return f"the whole site {self.name}" if self.name else "the whole fleet"
        return f"the {self.kind} {self.name}"

    def site(self, named_sites: Container[str]) -> str:
        return self.name if self.kind == "fleet" else site_of(self.name, named_sites)

    def could_explain(self, service: str, world: World) -> bool:
        """Whether the inventory has it at the service's site, and it is not the service itself.

        A reasoner may say anything.
        """
        sites = world.topology.sites.numbers
        if self.site(sites) != site_of(service, sites):
            return False
        match self.kind:
            case "dependency":
                return self.name != service and self.name in world.targets["service"]
            case "host":
                return self.name in world.targets["host"]
            case "rack":
                return world.topology.ready_in_rack.get(self.name, 0) > 0
        return True


class Excuse(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """The replicas have put a deploy's errors down to something else. Its window stands still."""

    culprit: Culprit
    kind: str
    """Of the action that it holds back."""
    deploy: int
    """The position of the notice."""
    since: float
    """When the errors began."""
    until: float = math.inf
    """Once it has ended: the `ts` from which samples count against the deploy again."""
    paused_s: float = 0.0
    """Under all the excuses of this deploy that have ended, this one included."""
    well_since: float = math.inf
    """The log time since which the service has had no errors."""

    @property
    def stands(self) -> bool:
        return self.until == math.inf
