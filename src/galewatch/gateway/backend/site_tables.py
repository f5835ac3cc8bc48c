"""What a gateway works out from the sites' settings, and keeps until they change."""

import numpy as np

from galewatch.errors import InvalidInput
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.evidence.frames.provenance import BEFORE_ADDRESS
from galewatch.gate.state.controls import Controls
from galewatch.ingest.site_routes import SiteRoutes
from galewatch.native.library import Integers
from galewatch.policy.sites.names import entry_at, prefix_of


class SiteTables:
    def __init__(self) -> None:
        self.routes = SiteRoutes({})
        self.of_series = SeriesSites()
        self.intervals_s: dict[str, float] = {}
        """How often each site's Prometheus scrapes each job, as a `SeriesReader` takes them."""
        self._controls: Controls | None = None
        self._by_site: dict[str, dict[str, float]] = {}

    def follow(self, controls: Controls) -> None:
        if controls is self._controls:
            return
        self._controls = controls
        # An unset site keeps its match, so that its series reach no namesake, until another site takes it.
        taken = {site.match for site in controls.all_sites if site.is_set}
        matches = {
            site.name: site.match if site.is_set or site.match not in taken else ()
            for site in controls.all_sites
        }
        if matches != self.routes.matches:
            self.routes = SiteRoutes(matches)
        by_site = {site: source.scrape_intervals_s for site, source in controls.sources.items()}
        if by_site != self._by_site:
            self._by_site, self.intervals_s = by_site, {}
            for site, intervals_s in by_site.items():
                for key, seconds in intervals_s.items():
                    job, separator, address = key.partition(BEFORE_ADDRESS)
                    self.intervals_s[entry_at(job, site) + separator + address] = seconds


class SeriesSites:
    """Remembers the site of each series that was sent with `?site=`, so that its name is read only once."""

    def __init__(self) -> None:
        self._numbers: dict[str, int] = {}
        self._by_series = np.zeros(0, np.int32)
        self._freed_at: Integers | None = None
        """The index replaces this array whenever a series' number may change its meaning."""

    def check(self, index: SeriesIndex, series: Integers, site: str) -> None:
        """Raises `InvalidInput` if one of the series is another site's."""
        if index.freed_at is not self._freed_at:
            self._freed_at, self._by_series = index.freed_at, np.zeros(index.catalog.size, np.int32)
        number, prefix = self._numbers.setdefault(site, len(self._numbers) + 1), prefix_of(site)
        if not len(rows := np.flatnonzero(self._by_series.take(series) != number)):
            return
        for names in index.catalog.names_of(series[rows])[1:]:
            for row, name in zip(rows.tolist(), names, strict=True):
                if name and not name.startswith(prefix):
                    raise InvalidInput(
                        f"row {row + 1}: its series is of {name!r}, and not of the site {site}."
                        f" Ask /v1/series?site={site} for its number"
                    )
        self._by_series[series[rows]] = number
