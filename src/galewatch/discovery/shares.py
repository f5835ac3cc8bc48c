"""Which of a Prometheus's targets are one site's. No IO.

A target has none of its server's external labels. So one that lacks the label of a site's `match` is still
that site's if the server is the site's alone, and the server labels no target as the site's. Likewise a
matcher that all of a server's sites have, and that no target fits, is taken to be about an external label.
"""

from collections.abc import Iterable
from typing import NamedTuple

from galewatch.discovery.table import InventoryTable
from galewatch.discovery.targets import ScrapeTarget
from galewatch.gate.state.sites import Site, reads_the_source_of
from galewatch.ingest.site_match import Match, fits, is_foreign
from galewatch.ingest.site_routes import SiteRoutes
from galewatch.policy.sites.names import UNNAMED


class Share(NamedTuple):
    site: str = UNNAMED
    match: Match = ()
    others: tuple[tuple[str, Match], ...] = ()
    """The other sites that read the same server, each with its match."""

    @classmethod
    def of(cls, site: Site, sites: Iterable[Site]) -> "Share":
        """Sites with one match are told apart by their sources' parameters or credentials instead."""
        others = (other for other in sites if other.match != site.match and reads_the_source_of(other, site))
        return cls(site.name, site.match, tuple((other.name, other.match) for other in others))

    def own_among(self, targets: list[ScrapeTarget], logged: InventoryTable) -> list[ScrapeTarget]:
        """The `logged` hosts show that the server labels its targets, even if this list is partial."""
        if not (self.match or self.others):
            return targets
        known = [target.labels for target in targets] + [host.labels for host in logged.hosts.values()]

        def is_seen(match: Match) -> bool:
            return any(fits(match, labels) for labels in known)

        matches = {**dict(self.others), self.site: self.match}
        common = set(self.match).intersection(*matches.values()) if self.others else ()
        if external := tuple(matcher for matcher in common if not is_seen((matcher,))):
            matches = {
                site: tuple(one for one in its if one not in external) for site, its in matches.items()
            }
            targets = [target for target in targets if not is_foreign(self.match, target.labels)]
        routes, is_own = SiteRoutes(matches), not (self.others or is_seen(self.match))
        return [target for target in targets if routes.has_target(self.site, target.labels, is_own)]


WHOLE = Share()
