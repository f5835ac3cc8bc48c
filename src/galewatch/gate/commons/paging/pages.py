"""Pages for a person, one for each cause.

A page stands for as long as some *source* (a blocked need, a target, a signal) gives it as a reason, and is
resolved when none does. A source that joins a standing page raises it again, but ever more rarely, so a
thousand blocked drains are a few notifications and not a thousand. A page about an event has no source, and
stands for an hour.

A standing page is never dropped. Once `STANDING_MAX` stand, each further cause joins an *overflow page*, of
which there is one for each first word of a key: `more failed`, `more unknown`.

The pager gets every page. A receiver gets those that it matches for any one source, so a source that matches
a further receiver raises its page again at once, whether it has joined or was given other labels. So does
one that is more severe than all that a receiver has. Where a page names only members of one incident,
`grouping.py` sends the incident's page in its place.

A page speaks only of the sources that it has now. When one leaves, the next review words the page afresh.
"""

from collections.abc import Collection, Iterable

from msgspec.structs import replace

from galewatch.actuators.receivers.messages import is_more_severe, most_severe
from galewatch.actuators.receivers.setting import Receiver, place_of
from galewatch.gate.commons.paging.grouping import AGAIN_FIRST_S, SAME_ALARM_S, IncidentPages, shared_labels
from galewatch.gate.commons.paging.listing import KEPT_S, PageList, joining_an_episode
from galewatch.gate.commons.paging.routing import PageRouting
from galewatch.gate.commons.paging.sources import PageSources
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.leftovers import UNRECORDED, Episode, Leftover
from galewatch.gate.state.page import PAGER, Labels, Page
from galewatch.gate.state.page_keys import PageKey, Source
from galewatch.gate.state.pages import Given, PageRequest, PageState, is_overflow, overflow_of, without
from galewatch.matchers import compiled

STANDING_MAX = 8192
AGAIN_LAST_S = 3600.0


def _overflowing(request: PageRequest) -> PageRequest:
    summary = f"Over {STANDING_MAX:,} pages stand, so more like this one share a page: {request.summary}"
    return PageRequest(overflow_of(request.key.text), summary, request.details, stands_for=request.key)


def _again_after_s(page: Page, news: PageRequest) -> float:
    longest = SAME_ALARM_S if news.is_urgent else AGAIN_LAST_S
    return min(AGAIN_FIRST_S * 6.0 ** min(page.repeats, 8), longest)


class Pages:
    def __init__(self, state: PageState, clock: Clock, routing: PageRouting) -> None:
        self._state, self._clock, self._routing = state, clock, routing
        self.listing = PageList(state, clock, routing, self._has_cause)
        self._sources = PageSources(state, routing)
        self.of_incidents = IncidentPages(state, clock, routing, self.listing, self._sources)
        self._listed, self._standing = self.listing.pages, self.listing.standing

    # Events and sources

    def notify(self, request: PageRequest) -> None:
        """Raises a page, whether or not its key stands."""
        if (key := request.key.text) in self._standing or len(self._standing) < STANDING_MAX:
            self._raise(request)
            self._leave_overflow(key)
            return
        shared = _overflowing(request)
        if key in self._sources.by_key:
            self._sources.overflowed[shared.key.text].add(key)
        page = self.listing.standing_page(shared.key.text)
        if (
            page
            and not self._reaches_more(page, self._sources.labels(key, request.key), 0)
            and not is_more_severe(most_severe([request.details]), most_severe([page.details]))
        ):
            self._state.news[page.key] = shared
        else:
            self._raise(shared)

    def warn(self, request: PageRequest) -> None:
        """Raises a page, unless its key stands."""
        if request.key.text not in self._standing:
            self.notify(request)

    def give(self, source: Source, requests: list[PageRequest], adds: bool = False) -> None:
        """Replaces all that a source has to say, or adds to it."""
        if not requests and source not in self._state.sources:
            return
        state, by_key = self._state, {request.key.text: request for request in requests}
        before = state.sources.get(source, [])
        keys = list(dict.fromkeys([*before, *by_key]) if adds else by_key)
        if keys == before:
            return
        if keys:
            state.sources[source] = keys
        else:
            del state.sources[source]
        said = {given.request.key.text: given for given in state.given.pop(source, ())}
        for key, request in by_key.items():
            if key not in before:
                said[key] = self._join(source, key, request)
        for key in sorted(set(before).difference(keys)):
            self._leave(source, key, said.pop(key))
        if said:
            state.given[source] = tuple(said.values())

    def gives(self, source: Source, key: PageKey) -> bool:
        return key.text in self._state.sources.get(source, ())

    def sources(self, sort: str) -> list[Source]:
        return sorted(source for source in self._state.sources if source.sort == sort)

    def _join(self, source: Source, key: str, request: PageRequest) -> Given:
        sources, page = self._sources, self.listing.standing_page(key)
        sources.add(key, source, given := Given(self._state.raised, request))
        incident = sources.incident_of(key, source) if page and page.replaced_by else 0
        if (
            page is None
            or self._reaches_more(page, sources.labels_of(key, [source]), incident)
            or sources.is_the_most_severe(key, source)
        ):
            self.notify(request)
            return given
        if request.covers_others and self._clock.steady - page.steady >= SAME_ALARM_S:
            sources.by_key[key][source] = given = Given(given.after, request._replace(covers_others=False))
        self._add_news(given.request)
        return given

    def _reaches_more(self, page: Page, each: Iterable[Labels], incident: int) -> bool:
        """Tells whether a source with these labels, and of this incident, has a receiver that would not hear
        of it through the page as it stands."""
        names = {PAGER, *self._routing.matching("pages", each)} - page.sent_to
        return any(page.replaced_by.get(name) != incident for name in names)

    def _add_news(self, request: PageRequest) -> None:
        """Has a request told no later than the news that it replaces would have been."""
        waiting = self._state.news.get(request.key.text, request)
        self._state.news[request.key.text] = request._replace(
            covers_others=request.covers_others and waiting.covers_others,
            is_urgent=request.is_urgent or waiting.is_urgent,
        )

    def _leave(self, source: Source, key: str, said: Given) -> None:
        state, page_key = self._state, self._page_for(key)
        news = state.news.get(page_key)
        if news and (news.stands_for or news.key).text == key and news.summary.endswith(said.request.summary):
            del state.news[page_key]
        self._sources.remove(key, source)
        if key not in self._sources.by_key:
            self._resolve(key)
            self._leave_overflow(key)
        elif key in self._standing:
            self._withdraw_from_unmatched(self._listed[key])
        if page_key in self._standing:
            state.to_reword[page_key] = True

    def _page_for(self, key: str) -> str:
        return key if key in self._standing else overflow_of(key).text

    def _withdraw_from_unmatched(self, page: Page) -> None:
        """Ends a page at each receiver whose sources have all gone."""
        if not (names := {*page.receivers, *page.replaced_by} - {PAGER}):
            return
        receivers = self._routing.receivers("pages")
        if gone := {
            name for name in names if not self._sources.still_matches(page.key, name, receivers[name])
        }:
            replaced_by = {name: incident for name, incident in page.replaced_by.items() if name not in gone}
            self.listing.put(page.key, page.with_route(page.sent_to - gone, replaced_by))

    def _leave_overflow(self, key: str) -> None:
        overflowed, overflow_key = self._sources.overflowed, overflow_of(key).text
        if key in (keys := overflowed.get(overflow_key, set())):
            keys.remove(key)
            if not keys:
                del overflowed[overflow_key]
                self._resolve(overflow_key)

    def _resolve(self, key: str) -> None:
        if key in self._standing:
            self._state.news.pop(key, None)
            self.listing.resolve(key)

    # Edits of receivers, of labels and of incidents

    def has_incidents(self) -> bool:
        """Returns whether any receiver keeps incidents open until they are resolved."""
        return any(receiver.keeps_incidents for receiver in self._routing.receivers("pages").values())

    def disown(self) -> None:
        self.listing.disown()

    def receivers(self) -> dict[str, str]:
        return self._routing.settings()

    def follow_receiver(self, name: str, before: dict[str, str]) -> None:
        """Takes a change of a receiver's or the pager's setting. `before` is what `receivers` gave till then.

        A receiver gets the standing pages that it now matches. A pager gets them only if it is the first.
        """
        listing, receiver = self.listing, self._routing.receivers("pages").get(name)
        self._state.edits.pop(name, None)
        if setting := self._routing.settings().get(name):
            self._state.edits[name] = self._clock.position
        has_moved = not (
            setting and name in before and place_of(name, setting) == place_of(name, before[name])
        )
        held, ended = listing.leftovers.episodes()
        # An incident's page goes wherever it replaces others, so those are routed first.
        for page in sorted(self._listed.values(), key=lambda page: (page.incident, page.key)):
            if receiver and receiver.keeps_incidents and (has_moved or name not in page.incidents):
                page = joining_an_episode(page, name, held.get(page.key, []), ended)
            listing.put(page.key, page if name == PAGER else self._for_receiver(page, name, receiver), before)
        for key in sorted(self._standing) if name == PAGER and setting and name not in before else ():
            page, (generation, number) = self._listed[key], listing.new_episode()
            page = replace(page, generation=generation, number=number, delivered=not page.for_pager)
            listing.put(key, replace(page, owed=page.receivers), before)
        listing.changed = True

    def _for_receiver(self, page: Page, name: str, receiver: Receiver | None) -> Page:
        """Returns a page as it is routed once that receiver has been set, edited or unset."""
        if receiver and page.resolved:
            return replace(page, receivers=without(page.receivers, name))
        sent, replaced_by = set[str](), {other: at for other, at in page.replaced_by.items() if other != name}
        if receiver and page.incident:
            if (told := self.of_incidents.to_tell(page.incident, name)).kinds:
                sent, page = {name}, replace(page, told=page.told | {name: told})
                page = replace(page, labels=page.labels or self.of_incidents.labels(page.incident))
        elif receiver and name in (audience := self._audience(page)):
            sent, own = self.of_incidents.split({name: audience[name]}, page)
            replaced_by = dict(sorted((replaced_by | own).items()))
            # Alertmanager knows an alert by its labels, so they change only with the page's number.
            if page.labels:
                self._state.to_reroute[page.key] = True  # They are kept true only for a receiver that routes.
            page = replace(page, labels=page.labels or shared_labels(self._sources.labels(page.key)))
        owed = tuple(sorted({*without(page.owed, name), *sent}))
        return replace(page.with_route(page.sent_to - {name} | sent, replaced_by), owed=owed)

    def reroute_targets(self, targets: Collection[str]) -> None:
        """Has the pages about these targets or racks routed afresh, since their labels or incidents have
        changed."""
        of_sources, of_events = self._sources.keys_by_target, self.listing.keys_by_target
        found = {self._page_for(key) for target in of_sources.keys() & targets for key in of_sources[target]}
        found.update(*map(of_events.__getitem__, of_events.keys() & targets))
        self.reroute(found & self._standing)

    def reroute(self, keys: Iterable[str]) -> None:
        for key in sorted(keys):
            self._state.to_reroute[key] = True

    def _has_cause(self, left: Leftover) -> bool:
        """An overflow page does not remember its events, so it cannot tell. Nor can an incident's."""
        if is_overflow(left.key) or self._listed[left.key].incident:
            return True
        return any(map(compiled(left.where).match, self._sources.labels(left.key)))

    # Reviews

    def review(self) -> None:
        """Call it about once a second."""
        listing, news, steady = self.listing, self._state.news, self._clock.steady
        for keys, renew in (self._state.to_reword, self._reword), (self._state.to_reroute, self._reroute):
            for key in sorted(keys):
                del keys[key]
                if page := listing.standing_page(key):
                    (self.of_incidents.review if page.incident else renew)(page)
        listing.changed |= listing.leftovers.review()
        for key in sorted(news):
            if (page := self._listed.get(key)) is None:  # 0.5.0 dropped standing pages in a flood.
                self.notify(news.pop(key))
            elif news[key].covers_others:
                summary, details = self._sources.worded(news.pop(key))
                listing.put(key, replace(page, summary=summary, details=details))
            elif steady - page.steady >= _again_after_s(page, news[key]):
                self._raise(news[key], page.repeats + 1)
        for page in [page for page in self._listed.values() if steady - page.steady > KEPT_S]:
            has_sources = page.key in self._sources.by_key or page.key in self._sources.overflowed
            if page.delivered and not (page.incident or has_sources):
                self._resolve(page.key)
        listing.forget_resolved()

    def _request_in(self, page: Page, given: Given | None) -> PageRequest:
        """Returns what a source says, as its page would put it. A page with no source speaks for itself."""
        if given is None:
            return PageRequest(page.about, page.summary, page.details, goes_alone=page.goes_alone)
        return _overflowing(given.request) if page.key in self._sources.overflowed else given.request

    def _newest(self, page: Page) -> PageRequest:
        return self._request_in(page, self._sources.newest(page.key))

    def _reword(self, page: Page) -> None:
        """A source has left. If nobody has been told of any that remain, the page is soon raised again."""
        request = self._request_in(page, newest := self._sources.newest(page.key))
        if newest and newest.after >= page.number:
            told = self._sources.newest(page.key, before=page.number)
            self._add_news(request if told else request._replace(is_urgent=True))
            request = self._request_in(page, told or newest)
        summary, details = self._sources.worded(request)
        self.listing.put(page.key, replace(page, summary=summary, details=details))
        if self._misleads(page):
            self._add_urgent_news(request)
        if page.sent_to and self._routing.has_open_incidents:
            self._state.to_reroute[page.key] = True  # That may have been its last outsider.

    def _audience(self, page: Page) -> dict[str, int]:
        """What an earlier release has sent stays as it is, so that an upgrade pages nobody again."""
        return self._sources.audience(page.about, not page.goes_alone and page.generation != UNRECORDED)

    def _reroute(self, page: Page) -> None:
        sent, replaced_by = self.of_incidents.split(self._audience(page), page)
        if not sent <= page.sent_to:
            self._raise(self._state.news.get(page.key) or self._newest(page))
        elif not is_overflow(page.key):
            # Even if its route is the same, a leftover may have lost its cause.
            self.listing.put(page.key, page.with_route(sent, replaced_by))
            if any(self.of_incidents.stands(replaced_by[name], name) for name in sent & replaced_by.keys()):
                self._state.to_reroute[page.key] = True
            if self._misleads(self._listed[page.key]):
                self._add_urgent_news(self._newest(page))

    def _misleads(self, page: Page) -> bool:
        """Alertmanager or a webhook may route by a page's labels. This tells whether those fit no source."""
        if is_overflow(page.key) or not self._routing.may_route_by_labels(
            {*page.receivers, *page.replaced_by}
        ):
            return False
        return not any(page.labels.items() <= labels.items() for labels in self._sources.labels(page.key))

    def _add_urgent_news(self, request: PageRequest) -> None:
        self._add_news(request._replace(covers_others=False, is_urgent=True))

    # Raising

    def _raise(self, request: PageRequest, repeats: int = 0) -> None:
        clock, key = self._clock, request.key.text
        generation, number = self.listing.new_episode()
        self._state.news.pop(key, None)
        page = Page(
            key,
            *self._sources.worded(request),
            clock.steady,
            number=number,
            time=clock.time,
            repeats=repeats,
            generation=generation,
            about=request.key,
            goes_alone=request.goes_alone,
        )
        self.listing.put(key, self._routed(page, self._listed.get(key), request.stands_for))

    def _routed(self, page: Page, earlier: Page | None, stands_for: PageKey | None) -> Page:
        """The page takes the place of the `earlier` one of its key, and so inherits what that still owed."""
        audience = self._sources.audience(page.about, not page.goes_alone, stands_for)
        standing = earlier if earlier and not earlier.resolved else None
        if standing and stands_for:
            # An overflow page does not remember its events, so it keeps the receivers that they brought.
            audience |= dict.fromkeys(standing.receivers, 0)
        sent, replaced_by = self.of_incidents.split(audience, standing)
        names = sent - {PAGER}
        kept = self._episodes_with_no_news(standing, names) if standing and not stands_for else {}
        owed = tuple(sorted(names.difference(kept).union(earlier.owed if earlier else ())))
        each = self._sources.labels(page.key, stands_for or page.about)
        labels = shared_labels(each) if owed or len(audience) > 1 else {}
        page = replace(page, delivered=PAGER not in sent, owed=owed, labels=labels, incidents=kept)
        return page.with_route(sent, replaced_by)

    def _episodes_with_no_news(self, earlier: Page, names: set[str]) -> dict[str, Episode]:
        """Returns the open episodes that have told their receivers of every source that those match.

        A trigger for an open episode notifies nobody at PagerDuty, so any other receiver gets a new one.
        A page about an event has no source, and each raising of it is news.
        """
        key, kept = earlier.key, dict[str, Episode]()
        if not (earlier.incidents and (sources := self._sources.by_key.get(key))):
            return kept
        receivers = self._routing.receivers("pages")
        for name, episode in earlier.incidents.items():
            untold = (source for source, given in sources.items() if given.after >= episode.number)
            if name in names and not any(map(receivers[name].matches, self._sources.labels_of(key, untold))):
                kept[name] = episode
        return kept
