"""One page for one failure: an incident's page stands in for the pages that name only its members.

That is settled for each receiver by itself, and the pager counts as one. At a receiver, a page is in one of
three states, and passes through the middle one in either direction:

    sent ◀──it is taken there──── sent and replaced ◀──an outsider joins it, or the incident closes── replaced
         ──it names only members──▶                  ──the incident's page is taken there──▶

Invariant: a receiver that matches a page has that page, or the incident's that replaces it, or is owed one.
Neither is resolved there until the other has been taken.
"""

import heapq
from collections.abc import Callable, Iterable
from functools import reduce

from msgspec.structs import replace

from galewatch.actuators.receivers.messages import SEVERITIES, is_more_severe, most_severe
from galewatch.gate.commons.paging.listing import PageList
from galewatch.gate.commons.paging.routing import PageRouting
from galewatch.gate.commons.paging.sources import TARGETS_NAMED_MAX, PageSources
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.page import PAGER, Labels, Page, Told
from galewatch.gate.state.page_keys import PageKey
from galewatch.gate.state.pages import PageState

AGAIN_FIRST_S = 10.0
"""No page is raised again for news sooner than this."""
SAME_ALARM_S = 60.0
"""Whoever was paged less than this long ago is taken to be looking already."""
_OF_ONE_TARGET = "id", "target"


def incident_key(incident: int) -> PageKey:
    return PageKey("incident", detail=str(incident))


def shared_labels(each: Iterable[Labels]) -> Labels:
    return reduce(
        lambda kept, labels: {name: text for name, text in kept.items() if labels.get(name) == text}, each
    )


def _still_told(was: Told, now: Told) -> Told:
    """What has gone is news again if it returns."""
    kinds = tuple(kind for kind in now.kinds if kind in was.kinds)
    return Told(kinds, was.since, max(was.severity, now.severity, key=SEVERITIES.index))


class IncidentPages:
    def __init__(
        self, state: PageState, clock: Clock, routing: PageRouting, listing: PageList, sources: PageSources
    ) -> None:
        self._state, self._clock, self._routing = state, clock, routing
        self._listing, self._sources = listing, sources
        self.describe: Callable[[int], tuple[str, dict[str, str]]]
        """Returns the first words and details of an incident's page."""

    # The pages that are replaced

    def split(self, audience: dict[str, int], earlier: Page | None) -> tuple[set[str], dict[str, int]]:
        """Returns those of a page's audience that get the page itself, and those at which an incident's page
        stands for it. `earlier` is the page as it now stands."""
        sent, replaced_by = set[str](), dict[str, int]()
        for name, incident in sorted(audience.items()):
            former = earlier.replaced_by.get(name, 0) if earlier else 0
            # An incident's page that this round has yet to raise need not hand anything over.
            if earlier and former and former != incident and self._is_sent(former, name):
                sent.add(name)
                incident = incident if earlier.stands_at(name) else former
            elif not incident or (earlier and name in earlier.sent_to and not self.stands(incident, name)):
                sent.add(name)
            if incident:
                replaced_by[name] = incident
        return sent, replaced_by

    def _is_sent(self, incident: int, name: str) -> bool:
        page = self._listing.standing_page(incident_key(incident).text)
        return page is not None and name in page.sent_to

    def stands(self, incident: int, name: str) -> bool:
        """Tells whether a receiver has taken the incident's page."""
        page = self._listing.standing_page(incident_key(incident).text)
        return page is not None and page.stands_at(name)

    def replaced_keys(self, incident: int) -> set[str]:
        by_receiver = self._listing.replaced.get(incident, {})
        return {key for by_kind in by_receiver.values() for keys in by_kind.values() for key in keys}

    def to_tell(self, incident: int, name: str) -> Told:
        """Returns what an incident's page would tell a receiver now. It has no kinds if it replaces none."""
        by_kind, pages = self._listing.replaced.get(incident, {}).get(name, {}), self._listing.pages
        details = [pages[key].details for keys in by_kind.values() for key in keys]
        return Told(
            tuple(sorted(by_kind)), self._clock.steady, most_severe(details) if details else SEVERITIES[-1]
        )

    # The incidents' own pages

    def end_round(self) -> None:
        """Makes each incident's page stand at just the receivers at which it replaces any."""
        listing = self._listing
        for incident in sorted(listing.stirred_incidents):
            key, names = incident_key(incident).text, listing.replaced.get(incident, {}).keys()
            page = listing.standing_page(key)
            if not names:
                if page:
                    listing.resolve(key)
            elif page is None or not names <= page.sent_to:
                self._raise(incident, page)
            else:
                self.stir(incident)
                if names != page.sent_to:
                    listing.put(key, page.with_route(names, {}))
        listing.stirred_incidents.clear()

    def stir(self, incident: int) -> None:
        """Has the incident's page, if it has one, worded afresh at the next review."""
        if (key := incident_key(incident).text) in self._listing.standing:
            self._state.to_reword[key] = True

    def review(self, page: Page) -> None:
        """Rewords an incident's page, or raises it again if it has news."""
        if not (replaced := self._replaced_pages(page.incident)):
            return
        for member_page in replaced:
            if any(map(page.stands_at, member_page.sent_to.intersection(member_page.replaced_by))):
                self._state.to_reroute[member_page.key] = True
        if any(self._has_news(page, name) for name in page.sent_to) or self._misleads(page, replaced):
            if self._clock.steady - page.steady >= AGAIN_FIRST_S:
                self._raise(page.incident, page)
                return
            self.stir(page.incident)
        summary, details = self._worded(page.incident, replaced)
        told = {
            name: _still_told(was, self.to_tell(page.incident, name))
            for name, was in page.told.items()
            if name in page.sent_to
        }
        self._listing.put(page.key, replace(page, summary=summary, details=details, told=told))

    def _replaced_pages(self, incident: int) -> list[Page]:
        return [self._listing.pages[key] for key in sorted(self.replaced_keys(incident))]

    def _has_news(self, page: Page, name: str) -> bool:
        was, now = page.told[name], self.to_tell(page.incident, name)
        return is_more_severe(now.severity, was.severity) or not set(now.kinds).issubset(was.kinds)

    def _misleads(self, page: Page, replaced: list[Page]) -> bool:
        """Tells whether a receiver that routes by labels may have been given one that some member lacks."""
        if not self._routing.may_route_by_labels(page.receivers):
            return False
        return not page.labels.items() <= self._labels(replaced).items()

    def labels(self, incident: int) -> Labels:
        return self._labels(self._replaced_pages(incident))

    def _labels(self, replaced: list[Page]) -> Labels:
        shared = shared_labels([member_page.labels for member_page in replaced if member_page.labels] or [{}])
        return {name: text for name, text in shared.items() if name not in _OF_ONE_TARGET} | {
            "page": "incident"
        }

    def _raise(self, incident: int, earlier: Page | None) -> None:
        """A trigger for an open episode notifies nobody at PagerDuty. So a receiver there gets a new episode
        for a more severe page, and for a new kind of page unless it has only just been paged."""
        clock, about, replaced = self._clock, incident_key(incident), self._replaced_pages(incident)
        names = sorted(self._listing.replaced[incident])
        told = {name: self.to_tell(incident, name) for name in names}
        receivers = tuple(name for name in names if name != PAGER)
        owed, kept = set(receivers), {}
        if last := self._listing.pages.get(about.text):
            owed.update(last.owed)
        for name, episode in earlier.incidents.items() if earlier else ():
            if earlier and name in earlier.receivers and name in told:
                has_news, was = self._has_news(earlier, name), earlier.told[name]
                is_looking = clock.steady - was.since < SAME_ALARM_S
                if not has_news or (is_looking and not is_more_severe(told[name].severity, was.severity)):
                    kept[name], told[name] = episode, told[name]._replace(since=was.since)
                if not (has_news or name in earlier.owed):
                    owed.remove(name)
        generation, number = self._listing.new_episode()
        page = Page(
            about.text,
            *self._worded(incident, replaced),
            clock.steady,
            delivered=PAGER not in told,
            number=number,
            time=clock.time,
            receivers=receivers,
            owed=tuple(sorted(owed)),
            labels=self._labels(replaced) if owed or receivers else {},
            generation=generation,
            incidents=kept,
            about=about,
            for_pager=PAGER in told,
            incident=incident,
            told=told,
        )
        self._listing.put(about.text, page)

    def _worded(self, incident: int, replaced: list[Page]) -> tuple[str, dict[str, str]]:
        """The first page of each kind speaks for the others."""
        by_kind: dict[str, list[Page]] = {}
        for page in replaced:
            by_kind.setdefault(page.about.kind_of_page, []).append(page)
        summaries = [
            first.summary + (f" (and {len(others)} more)" if others else "")
            for first, *others in by_kind.values()
        ]
        targets = {
            source.target
            for page in replaced
            for source in self._sources.by_key.get(page.key, ())
            if PAGER in page.replaced_by or self._sources.incident_of(page.key, source) == incident
        }
        targets.update(page.about.target for page in replaced if page.about.target)
        heading, details = self.describe(incident)
        details |= {
            "pages": ", ".join(by_kind),
            "targets": ", ".join(heapq.nsmallest(TARGETS_NAMED_MAX, targets)),
        }
        for name in "values", "runbook_url":
            if text := next((page.details[name] for page in replaced if name in page.details), None):
                details[name] = text
        if any("severity" in page.details for page in replaced):
            details["severity"] = most_severe(page.details for page in replaced)
        return ". ".join([heading, *summaries]), details
