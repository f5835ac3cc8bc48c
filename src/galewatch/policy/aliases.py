"""The other names that telemetry gives hosts and instances.

Invariant: an alias has one owner, among hosts or among services and their instances. Whoever claims it last
takes it from the last owner. Whether a patch may do that is decided before, by `Aliases.vet`.
"""

import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from operator import attrgetter
from typing import Generic, TypeVar

from galewatch.errors import Refusal
from galewatch.policy.inventory import Host, Patch, Service
from galewatch.policy.schema import Target

Owner = TypeVar("Owner", str, str | int)
_aliases_of = attrgetter("aliases")
_WITH_PORT = re.compile(r"\[(.+)\]:\d+|([^:]+):\d+")


def without_port(name: str) -> str:
    match = _WITH_PORT.fullmatch(name) if ":" in name else None
    return match[1] or match[2] if match else name


class Owners(Generic[Owner]):
    """One namespace of aliases. Each alias carries a note, such as the host that it stands on."""

    def __init__(self, held: dict[Owner, dict[str, str]]) -> None:
        self.held: dict[Owner, dict[str, str]] = held
        """Only owners that have an alias."""
        self.owner_of: dict[str, Owner] = {alias: owner for owner, its in held.items() for alias in its}

    def give(self, owner: Owner, aliases: Mapping[str, str]) -> list[Owner]:
        """Replaces its aliases. Returns the owners whose aliases have changed."""
        if list(self.held.get(owner, {}).items()) == list(aliases.items()):
            return []
        for alias in self.held.pop(owner, ()):
            del self.owner_of[alias]
        changed = [owner]
        for alias in aliases:
            if (loser := self.take(alias)) is not None:
                changed.append(loser)
            self.owner_of[alias] = owner
        if aliases:
            self.held[owner] = dict(aliases)
        return changed

    def take(self, alias: str) -> Owner | None:
        """Takes it from its owner, if it has one, and returns that."""
        if (loser := self.owner_of.pop(alias, None)) is not None:
            self.held[loser] = self.held[loser].copy()  # A capture may still be encoding the old one.
            del self.held[loser][alias]
            if not self.held[loser]:
                del self.held[loser]
        return loser


class Aliases:
    def __init__(self, of_hosts: dict[str, dict[str, str]], of_services: dict[str | int, dict[str, str]]):
        self.of_hosts = Owners[str](of_hosts)
        self.of_services = Owners[str | int](of_services)
        """An owner is a service's id, or the slot of a listed instance."""

    def vet(self, patch: Patch) -> None:
        """Refuses an alias that the patch gives twice, or takes from an owner that it leaves alone."""
        if patch.hosts and any(map(_aliases_of, patch.hosts)):
            _refuse_doubles("host", patch.hosts, self.of_hosts.owner_of.get, patch.remove.hosts)
        if any(map(_aliases_of, patch.services)):
            _refuse_doubles("service", patch.services, self.of_services.owner_of.get, patch.remove.services)


def _refuse_doubles(
    of: Target,
    items: Sequence[Host | Service],
    owner_of: Callable[[str], str | int | None],
    removed: Iterable[str],
) -> None:
    claims = {item.id: item.aliases for item in items}
    claimed, replaced = dict[str, str](), {*claims, *removed}
    for name, aliases in claims.items():
        for alias in aliases:
            rival: str | int | None = claimed.setdefault(alias, name)
            if rival == name and (rival := owner_of(alias)) in replaced:
                continue
            if isinstance(rival, str):
                raise Refusal(
                    "conflict", f"the alias {alias!r} would belong to both the {of}s {rival!r} and {name!r}"
                )
