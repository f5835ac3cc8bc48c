"""What a gateway works out from the sites' settings, and keeps until they change."""

from galewatch.evidence.frames.provenance import BEFORE_ADDRESS
from galewatch.gate.state.controls import Controls
from galewatch.ingest.site_routes import SiteRoutes
from galewatch.policy.sites.names import UNNAMED, entry_at


class SiteTables:
    def __init__(self) -> None:
        self.routes = SiteRoutes({})
        self.intervals_s: dict[str, float] = {}
        """How often each site's Prometheus scrapes each job, as a `SeriesReader` takes them."""
        self._controls: Controls | None = None
        self._by_site: dict[str, dict[str, float]] = {}

    def follow(self, controls: Controls) -> None:
        if controls is self._controls:
            return
        self._controls = controls
        matches = {name: site.match for name, site in controls.sites.items()}
        if (matches := {UNNAMED: controls.site(UNNAMED).match} | matches) != self.routes.matches:
            self.routes = SiteRoutes(matches)
        by_site = {site: source.scrape_intervals_s for site, source in controls.sources.items()}
        if by_site != self._by_site:
            self._by_site, self.intervals_s = by_site, {}
            for site, intervals_s in by_site.items():
                for key, seconds in intervals_s.items():
                    job, separator, address = key.partition(BEFORE_ADDRESS)
                    self.intervals_s[entry_at(job, site) + separator + address] = seconds
