"""Keeps the source of the site with no name from listing subjects under a named site's prefix. No IO.

A namespace `east` is enough for that, once there is a site `east`.
"""

from collections.abc import Container
from typing import TypeVar

from galewatch.policy.inventory import Host, Patch, Removed, Service, Tenant, hosts_of
from galewatch.policy.schema import Target
from galewatch.policy.sites.names import site_of
from galewatch.policy.sites.patches import references_of

Item = TypeVar("Item", Host, Tenant, Service)


class Trespassers:
    def __init__(self) -> None:
        self._left_out: dict[tuple[Target, str], bool] = {}
        """For each subject: whether it runs on a host of the site with no name."""

    @property
    def hide_instances(self) -> bool:
        """Whether the inventory lacks something that runs on the site's hosts, which a drain could hit."""
        return any(self._left_out.values())

    @property
    def summary(self) -> str:
        if not self._left_out:
            return ""
        of, name = min(self._left_out)
        return (
            f"The inventory's source lists {len(self._left_out):,} subjects that have or use a named site's"
            f" prefix, such as the {of} {name!r}. They are left out. Rename them, or make this source a"
            " named site too."
        )

    def taken_from(self, patch: Patch, named_sites: Container[str]) -> Patch:
        """Returns the patch without them. It takes each patch of one comparison with the source in turn."""

        def are_own(*names: str) -> bool:
            return not any(site_of(name, named_sites) for name in names)

        def leave_out(of: Target, name: str, hosts: tuple[str, ...]) -> None:
            self._left_out[of, name] = self._left_out.get((of, name)) or any(map(are_own, hosts))

        def own(of: Target, items: list[Item]) -> list[Item]:
            for item in items:
                self._left_out.pop((of, item.id), None)
                references = [name for _, name in references_of(item)]
                lacks_host = any(("host", name) in self._left_out for name in references)
                if lacks_host or not are_own(item.id, *references):
                    leave_out(of, item.id, item.hosts if isinstance(item, Service) else ())
            return [item for item in items if (of, item.id) not in self._left_out]

        given = own("host", patch.hosts), own("tenant", patch.tenants), own("service", patch.services)
        for update in patch.updates:
            hosts = hosts_of(update.instances)
            if ("service", update.service) in self._left_out or any(
                ("host", host) in self._left_out for host in hosts
            ):
                leave_out("service", update.service, hosts)
        updates = [update for update in patch.updates if ("service", update.service) not in self._left_out]
        for of, names in patch.removed().items():
            for name in names:
                self._left_out.pop((of, name), None)
        remove = patch.remove
        removed = (list(filter(are_own, ids)) for ids in (remove.hosts, remove.tenants, remove.services))
        return Patch(*given, Removed(*removed), updates)
