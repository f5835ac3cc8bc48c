"""What the orders about sites and their sources do to the controls."""

from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from galewatch.errors import Refusal
from galewatch.gate import records
from galewatch.gate.rulebook.inventory_summary import FleetSummary
from galewatch.gate.state.clock import Clock, Moment
from galewatch.gate.state.controls import Controls, check_tenants
from galewatch.gate.state.sites import (
    Site,
    SourceState,
    check_site,
    kubeconfig_of,
    name_in,
    site_after,
    sites_by_kubeconfig,
)
from galewatch.gate.state_diff import refill
from galewatch.policy.sites.names import UNNAMED


class SiteOrders:
    def __init__(self, controls: Controls, clock: Clock, fleet: FleetSummary) -> None:
        self._controls, self._clock, self._fleet = controls, clock, fleet

    def set_named(self, order: records.Setting) -> str | None:
        """Obeys an order that sets or unsets a named site. Returns its name, unless there is no such site."""
        if (site := self._after(order)) is None:
            return None
        self._check(site, self._controls.actuators)
        self.put_named(order)
        return site.name

    def put_named(self, order: records.Setting) -> None:
        """The same with no check, for an order of the gate's own."""
        controls, site = self._controls, self._after(order)
        assert site
        old, controls.sites[site.name] = controls.sites.get(site.name), site
        controls.sites_changed_at = self._clock.position
        if old is None or old.inventory != site.inventory:
            self._start_source(site)
        self._assign_kubeconfigs(site.name)

    def check_setting(self, order: records.Setting) -> None:
        """Refuses any other setting that would leave the site with no name at odds with the rest."""
        controls = self._controls
        site, actuators = controls.site(UNNAMED), controls.actuators
        if order.name == "match":
            site = replace(site, match=msgspec.json.decode(order.value or "[]", type=tuple[str, ...]))
        elif order.name in ("inventory", "prometheus", "actuator"):
            site = replace(site, **{order.name: order.value})
        if records.role_of(order.name) == "actuator":
            actuators = [order.value] if order.value else []
        elif order.name != "inventory":
            actuators = []
        if actuators or order.name in ("inventory", "prometheus", "match"):
            self._check(site, actuators)

    def follow_setting(self, name: records.SettingName) -> None:
        """Call it after any other setting has changed."""
        if name == "inventory":
            self._start_source(self._controls.site(UNNAMED))
        if name in ("inventory", "actuator"):
            self._assign_kubeconfigs(UNNAMED)

    def follow_founding(self) -> None:
        """Call it once the founding settings are in. Their source counts as unread until it is first read."""
        if self._controls.setting("inventory"):
            self._controls.sources[UNNAMED] = SourceState(Moment(0.0, 0.0))
        self._assign_kubeconfigs(UNNAMED)

    def follow(self, order: records.Follow) -> None:
        controls = self._controls
        source = controls.sources.get(order.site)
        session = source.follower.session if source and source.follower else None
        is_current = source and order.source == controls.site(order.site).inventory
        if not (source and is_current) or session not in (order.replaces, order.session):
            raise Refusal("stale", "the inventory has another source or another follower by now")
        controls.sources[order.site] = replace(source, follower=order)

    def note_reads(self, reads: Iterable[records.SourceRead]) -> list[str]:
        """Returns the sites whose present followers these are from."""
        sources, following, sites = self._controls.sources, self._controls.following, []
        for read in reads:
            if (site := following.get(read.session)) is not None:
                follower = sources[site].follower
                sources[site] = SourceState(self._clock.now, follower, read.notes, read.scrape_intervals_s)
                sites.append(site)
        return sites

    def _after(self, order: records.Setting) -> Site | None:
        return site_after(order, self._controls.sites.get(name_in(order.name)), self._clock.position)

    def _check(self, site: Site, actuators: list[str]) -> None:
        """`actuators` are those beside the site's own that the order may put to work there."""
        controls = self._controls
        check_site(site, sites := controls.all_sites)
        by_name = {other.name: other for other in sites} | {site.name: site}
        served = sites_by_kubeconfig(by_name.values(), controls.kubeconfig_sites, site.name)
        for actuator in [*actuators, site.actuator] if site.name else actuators:
            if kubeconfig := kubeconfig_of(actuator):
                name = served.get(kubeconfig, UNNAMED)
                by_label = any(controls.site_of(tenant) == name for tenant in self._fleet.tenants_by_label)
                check_tenants([actuator], by_name[name].inventory, by_label)

    def _start_source(self, site: Site) -> None:
        """Fences the follower of the site's old source, and gives the new one a minute to be read."""
        if site.inventory:
            self._controls.sources[site.name] = SourceState(self._clock.now)
        else:
            self._controls.sources.pop(site.name, None)

    def _assign_kubeconfigs(self, ordered: str) -> None:
        served = self._controls.kubeconfig_sites
        refill(served, sites_by_kubeconfig(self._controls.all_sites, served, ordered))
