"""Pages for a person, one for each cause.

A page stands for as long as some *source* (a blocked need, a target, a signal) gives it as a reason, and is
resolved when none does. A source that joins a standing page raises it again, but ever more rarely, so a
thousand blocked drains are a few notifications and not a thousand. A page about an event has no source, and
stands for an hour.

A standing page is never dropped. Once `STANDING_MAX` stand, each further cause joins an *overflow page*, of
which there is one for each first word of a key: `more failed`, `more unknown`.

The pager gets every page. A receiver gets those that it matches for any one source, so a source that matches
a further receiver raises its page again at once, whether it has joined or was given other labels.

A page speaks only of the sources that it has now. When one leaves, the next review words the page afresh.

Every change to a page passes through `Pages._put`, which sees to it that whatever a receiver may have open,
and should not, is owed a resolve, as one of the `leftovers`. It also gives each incident at PagerDuty its
episode. A trigger for an open incident notifies nobody, so a receiver gets a new episode when the page is
raised again for a source that it matches. An episode that has ended is never used again.
"""

import heapq
from collections import defaultdict
from collections.abc import Container, Iterable, Iterator
from functools import partial, reduce
from itertools import chain
from typing import NamedTuple, Protocol

import msgspec
from msgspec.structs import replace

from galewatch.actuators.receivers.setting import Receiver, parse, place_of
from galewatch.gate.records import TroubleIncident
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.leftovers import Episode, Leftover, Leftovers, LeftoverState
from galewatch.gate.state.page import Labels, Page, holds_open, needing_incidents, opened_by
from galewatch.gate.state.page_keys import PageKey, Source
from galewatch.matchers import compiled

STANDING_MAX = 8192
RESOLVED_MAX = 4096
TARGETS_NAMED_MAX = 20
KEPT_S = 3600.0
"""A resolved page is listed this long. So is one about an event, which nothing resolves."""
AGAIN_FIRST_S, AGAIN_LAST_S = 10.0, 3600.0
SAME_ALARM_S = 60.0
"""A page that covers others is only reworded, and not raised again, for those that join it within this. An
incident of its own waits no longer than this to be told."""


class PageRouter(Protocol):
    def generation(self) -> int: ...
    def is_from_before_a_copy(self, generation: int) -> bool: ...
    def settings(self) -> dict[str, str]: ...
    def receivers(self, gets: str) -> dict[str, Receiver]: ...
    def matching(self, gets: str, each: Iterable[Labels]) -> set[str]: ...
    def of_page(self, key: PageKey, source: Source | None = None, action_kind: str = "") -> Labels: ...


class ActionNotice(msgspec.Struct, frozen=True):
    action: str
    summary: str
    labels: Labels
    owed: tuple[str, ...]


class PageRequest(NamedTuple):
    key: PageKey
    summary: str
    details: dict[str, str]
    covers_others: bool = False
    """Its page tells a person all that matters of any other source, as one about the fleet's budget does."""
    is_own_incident: bool = False
    """A person must see to it whatever else shares its page, as with a bad deploy."""
    stands_for: PageKey | None = None
    """For an overflow page, the key that had no room."""
    action_kind: str = ""
    """The kind of the unfinished action on its source's target, if there is one."""


class Given(NamedTuple):
    """What one source has to say under one key."""

    after: int
    """The number of the newest page at that time. So a page with a higher one has told of it."""
    cause: PageRequest


class PageState(msgspec.Struct):
    """Only the order of `notices` matters."""

    listed: dict[str, Page] = {}
    sources: dict[Source, list[str]] = {}
    """The keys that each gives. A list is replaced, never changed."""
    news: dict[str, PageRequest] = {}
    """For a standing page, its newest cause that nobody has been told of."""
    raised: int = 0
    notices: dict[int, ActionNotice] = {}
    """By the number of the decision, the oldest first."""
    given: dict[Source, tuple[Given, ...]] = {}
    to_reword: dict[str, bool] = {}
    to_reroute: dict[str, bool] = {}
    """Sets of keys: since the last review, a source has left, or a target has changed in the inventory."""
    edits: dict[str, int] = {}
    """The position of each receiver's last. What it took before then does not count."""
    leftovers: LeftoverState = msgspec.field(default_factory=LeftoverState)


def without(names: Iterable[str], name: str) -> tuple[str, ...]:
    return tuple(one for one in names if one != name)


def _shared(each: Iterable[Labels]) -> Labels:
    return reduce(
        lambda kept, its: {name: text for name, text in kept.items() if its.get(name) == text}, each
    )


def targets_of(state: PageState, key: str) -> list[str]:
    """All that a page now stands for. Its details name only the first few."""

    def page_of(given: str) -> str:
        own = state.listed.get(given)
        return given if own and not own.resolved else _overflow_key(given)

    sources = (source for source, keys in state.sources.items() if key in map(page_of, keys))
    return sorted({source.target for source in sources} - {""})


def _overflow_of(key: str) -> PageKey:
    return PageKey("more", detail=key.partition(" ")[0])


def _overflow_key(key: str) -> str:
    return _overflow_of(key).text


def _is_overflow(key: str) -> bool:
    return key.startswith("more ")


def _overflowing(cause: PageRequest) -> PageRequest:
    summary = f"Over {STANDING_MAX:,} pages stand, so more like this one share a page: {cause.summary}"
    return PageRequest(_overflow_of(cause.key.text), summary, cause.details, stands_for=cause.key)


def _joining_an_incident(
    page: Page, name: str, held: list[Episode], ended: Container[tuple[str, Episode]]
) -> Page:
    """Gives a new or moved receiver an episode that is open, if no resolve of that may be on its way.

    If it has the same routing key as before, or as a receiver that it replaces, nobody is then paged twice.
    """
    others = {other: episode for other, episode in page.incidents.items() if other != name}
    choices = [page.incidents[name]] if name in page.incidents else [*others.values(), *held]
    episode = max((episode for episode in choices if (page.key, episode) not in ended), default=None)
    return replace(page, incidents=others | {name: episode} if episode else others)


def _again_after_s(page: Page, news: PageRequest) -> float:
    longest = SAME_ALARM_S if news.is_own_incident else AGAIN_LAST_S
    return min(AGAIN_FIRST_S * 6.0 ** min(page.repeats, 8), longest)


class Pages:
    def __init__(self, state: PageState, clock: Clock, router: PageRouter) -> None:
        self._state, self._clock, self._router = state, clock, router
        self.changed = False
        self._leftovers = Leftovers(state.leftovers, clock)
        self._standing = {key for key, page in state.listed.items() if not page.resolved}
        self._keys = {page.number: key for key, page in state.listed.items()}
        self._givers = defaultdict[str, set[Source]](set)
        """The sources of each key."""
        self._overflowed = defaultdict[str, set[str]](set)
        """For each overflow page, the keys that have a source and no page of their own."""
        self._matched = defaultdict[str, dict[str, Source]](dict)
        """By key and receiver, the source that last matched. It is tried first, which only saves time."""
        self._requests = {
            (said.cause.key.text, source): said.cause
            for source, given in state.given.items()
            for said in given
        }
        """What each source says under each key."""
        for source, keys in state.sources.items():
            for key in keys:
                self._givers[key].add(source)
                if key not in self._standing:
                    self._overflowed[_overflow_key(key)].add(key)

    def notify(self, cause: PageRequest) -> None:
        """Raises a page, whether or not its key stands."""
        overflow_key = _overflow_key(key := cause.key.text)
        if key in self._standing or len(self._standing) < STANDING_MAX:
            self._raise(cause)
            self._leave_overflow(key)
            return
        if key in self._givers:
            self._overflowed[overflow_key].add(key)
        shared = _overflowing(cause)
        if overflow_key in self._standing and not self._reaches_more(
            overflow_key, self._labels(key, cause.key)
        ):
            self._state.news[overflow_key] = shared
        else:
            self._raise(shared)

    def warn(self, cause: PageRequest) -> None:
        """Raises a page, unless its key stands."""
        if cause.key.text not in self._standing:
            self.notify(cause)

    def give(self, source: Source, causes: list[PageRequest], adds: bool = False) -> None:
        """Replaces all that a source has to say, or adds to it."""
        if not causes and source not in self._state.sources:
            return
        state, by_key = self._state, {cause.key.text: cause for cause in causes}
        before = state.sources.get(source, [])
        keys = list(dict.fromkeys([*before, *by_key]) if adds else by_key)
        if keys == before:
            return
        if keys:
            state.sources[source] = keys
        else:
            del state.sources[source]
        said = {given.cause.key.text: given for given in state.given.pop(source, ())}
        for key, cause in by_key.items():
            if key not in before:
                said[key] = self._join(source, cause)
        for key in sorted(set(before).difference(keys)):
            self._leave(source, key, said.pop(key))
        if said:
            state.given[source] = tuple(said.values())

    def _join(self, source: Source, cause: PageRequest) -> Given:
        key, after = cause.key.text, self._state.raised
        self._givers[key].add(source)
        self._requests[key, source] = cause
        own_labels = (self._labels_of(key, joined) for joined in [source])  # Only a receiver needs them.
        if key in self._standing and not self._reaches_more(key, own_labels):
            if self._clock.steady - self._state.listed[key].steady >= SAME_ALARM_S:
                cause = cause._replace(covers_others=False)
            self._add_news(cause)
        else:
            self.notify(cause)
        return Given(after, cause)

    def _add_news(self, cause: PageRequest) -> None:
        """It is told no later than the news that it replaces would have been."""
        waiting = self._state.news.get(cause.key.text, cause)
        self._state.news[cause.key.text] = cause._replace(
            covers_others=cause.covers_others and waiting.covers_others,
            is_own_incident=cause.is_own_incident or waiting.is_own_incident,
        )

    def _leave(self, source: Source, key: str, said: Given) -> None:
        state, page_key = self._state, self._page_for(key)
        news = state.news.get(page_key)
        if news and (news.stands_for or news.key).text == key and news.summary.endswith(said.cause.summary):
            del state.news[page_key]
        self._givers[key].remove(source)
        del self._requests[key, source]
        if not self._givers[key]:
            del self._givers[key]
            self._resolve(key)
            self._leave_overflow(key)
        elif key in self._standing:
            self._withdraw_from_unmatched(key)
        if page_key in self._standing:
            state.to_reword[page_key] = True

    def _page_for(self, key: str) -> str:
        return key if key in self._standing else _overflow_key(key)

    def _withdraw_from_unmatched(self, key: str) -> None:
        """For each receiver, a page is over once the sources that it matches have gone."""
        if not (names := self._state.listed[key].receivers):
            return
        receivers, matched = self._router.receivers("pages"), self._matched[key]
        for name in names:
            if sources := self._givers.get(key):
                tried = chain(sources & {matched.get(name)}, sources)
                found = (source for source in tried if receivers[name].matches(self._labels_of(key, source)))
                if source := next(found, None):
                    matched[name] = source
                    continue
            elif any(map(receivers[name].matches, self._labels(key))):
                continue
            page = self._state.listed[key]
            self._put(key, replace(page, receivers=without(page.receivers, name)))

    def gives(self, source: Source, key: PageKey) -> bool:
        return key.text in self._state.sources.get(source, ())

    def sources(self, sort: str) -> list[Source]:
        return sorted(source for source in self._state.sources if source.sort == sort)

    def delivered(self, numbers: list[int]) -> None:
        for page in self._numbered(numbers):
            self._put(page.key, replace(page, delivered=True))

    def taken(self, receiver: str, numbers: list[int], edited: int | None) -> None:
        """`edited` is the position of the last edit of that receiver which their sender knew of."""
        if edited is not None and edited != self._state.edits.get(receiver, 0):
            return
        for page in self._numbered(numbers):
            self._put(page.key, replace(page, owed=without(page.owed, receiver)))

    def resolved_leftovers(self, ids: list[int]) -> None:
        self.changed |= self._leftovers.note_resolved(ids)

    def note_troubles(self, opened: list[TroubleIncident], ended: list[TroubleIncident]) -> None:
        self._leftovers.note_troubles(opened, ended, self._router.generation())
        self.changed |= bool(opened or ended)

    def has_incidents(self) -> bool:
        """Returns whether any receiver keeps incidents open until they are resolved."""
        return any(receiver.keeps_incidents for receiver in self._router.receivers("pages").values())

    def disown(self) -> None:
        """Leaves all that has been sent so far to the cluster of which this one is a drill.

        Call it once every receiver is unset. The pages become this generation's, so that a receiver which is
        set later cannot take them for the original's.
        """
        self._leftovers.forget_all()
        for key, page in sorted(self._state.listed.items()):
            self._put(key, replace(page, generation=self._router.generation()))

    def receivers(self) -> dict[str, str]:
        return self._router.settings()

    def follow_receiver(self, name: str, before: dict[str, str]) -> None:
        """Its setting, or the pager's, has changed. `before` is what `receivers` gave until then.

        A receiver gets the standing pages that it now matches. A pager gets them only if it is the first.
        """
        state, receiver = self._state, self._router.receivers("pages").get(name)
        state.edits.pop(name, None)
        if setting := self._router.settings().get(name):
            state.edits[name] = self._clock.position
        has_moved = not (
            setting and name in before and place_of(name, setting) == place_of(name, before[name])
        )
        held, ended = self._leftovers.episodes()
        for key, page in sorted(state.listed.items()):
            if receiver and receiver.keeps_incidents and (has_moved or name not in page.incidents):
                page = _joining_an_incident(page, name, held.get(key, []), ended)
            receivers, owed = without(page.receivers, name), without(page.owed, name)
            if receiver and not page.resolved and any(map(receiver.matches, self._labels(key))):
                receivers, owed = (tuple(sorted({*names, name})) for names in (receivers, owed))
                # Alertmanager knows an alert by its labels, so they change only with the page's number.
                if page.labels:
                    state.to_reroute[key] = True  # They are kept true only for a receiver that may route.
                page = replace(page, labels=page.labels or _shared(self._labels(key)))
            elif receiver and page.resolved and name in page.owed:
                owed = page.owed
            self._put(key, replace(page, receivers=receivers, owed=owed), before)
        for key in sorted(self._standing) if name == "pager" and setting and name not in before else ():
            page, (generation, number) = state.listed[key], self._new_episode()
            again = replace(page, generation=generation, number=number, delivered=False, owed=page.receivers)
            self._put(key, again, before)
        self.changed = True

    def follow_labels(self, targets: Container[str]) -> None:
        """The inventory has changed what it says of these."""
        about = (keys for source, keys in self._state.sources.items() if source.target in targets)
        found = set(map(self._page_for, chain.from_iterable(about)))
        found.update(key for key in self._standing if self._state.listed[key].about.target in targets)
        for key in sorted(found & self._standing):
            self._state.to_reroute[key] = True

    def _numbered(self, numbers: list[int]) -> Iterator[Page]:
        return (self._state.listed[self._keys[number]] for number in numbers if number in self._keys)

    def _put(self, key: str, page: Page | None, before: dict[str, str] | None = None) -> None:
        """Lists a page in place of the key's last, or with None forgets that.

        `before` is given if the settings have changed too.
        """
        listed, settings = self._state.listed, self._router.settings()
        earlier = listed.get(key)
        before = settings if before is None else before
        were_open = opened_by(earlier, before)
        if earlier:
            self._keys.pop(earlier.number, None)
        if page:
            page = self._with_incidents(page, earlier, settings)
            self._keys[page.number] = key
            if page != earlier:
                listed[key] = page
        else:
            del listed[key]
        self.changed |= page != earlier
        are_open = opened_by(page, settings)
        if earlier:
            for one in sorted(were_open - are_open):
                where = () if one.receiver == "pager" else parse(before[one.receiver]).where
                left = Leftover(key, one, earlier.summary, earlier.time, earlier.labels, where=where)
                self._leftovers.add(left)
        self._leftovers.follow(key, are_open, partial(holds_open, page, settings, self._has_cause))

    def _with_incidents(self, page: Page, earlier: Page | None, settings: dict[str, str]) -> Page:
        """Each receiver that needs an incident keeps the episode that the page names, or gets a new one."""
        names = needing_incidents(page, settings)
        if names == list(page.incidents):  # They are kept sorted.
            return page
        is_raised = earlier is None or earlier.number != page.number
        new = page.episode if is_raised or page.incidents.keys() >= set(names) else self._new_episode()
        return replace(page, incidents={name: page.incidents.get(name, new) for name in names})

    def _new_episode(self) -> Episode:
        self._state.raised += 1
        return Episode(self._router.generation(), self._state.raised)

    def _has_cause(self, left: Leftover) -> bool:
        """An overflow page does not remember its events, so it cannot tell."""
        return _is_overflow(left.key) or any(map(compiled(left.where).match, self._labels(left.key)))

    def review(self) -> None:
        """Call it about once a second."""
        listed, news, steady = self._state.listed, self._state.news, self._clock.steady
        for keys, renew in (self._state.to_reword, self._reword), (self._state.to_reroute, self._reroute):
            for key in sorted(keys):
                del keys[key]
                if key in self._standing:
                    renew(key)
        self.changed |= self._leftovers.review()
        for key in sorted(news):
            if (page := listed.get(key)) is None:  # 0.5.0 dropped standing pages in a flood.
                self.notify(news.pop(key))
            elif news[key].covers_others:
                summary, details = self._worded(news.pop(key))
                listed[key], self.changed = replace(page, summary=summary, details=details), True
            elif steady - page.steady >= _again_after_s(page, news[key]):
                self._raise(news[key], page.repeats + 1)
        for page in [page for page in listed.values() if steady - page.steady > KEPT_S]:
            if page.resolved:
                if page.is_taken_by_all or self._router.is_from_before_a_copy(page.generation):
                    self._put(page.key, None)
            elif page.delivered and page.key not in self._givers and page.key not in self._overflowed:
                self._resolve(page.key)
        if (surplus := len(listed) - len(self._standing) - RESOLVED_MAX) > 0:
            resolved = (page for page in listed.values() if page.resolved)
            for page in heapq.nsmallest(
                surplus, resolved, lambda p: (not p.is_taken_by_all, p.steady, p.number)
            ):
                self._put(page.key, None)

    def _reword(self, key: str) -> None:
        """A source has left. If nobody has been told of any that remain, the page is soon raised again."""
        page, given = self._state.listed[key], self._given(key)
        told = [one.cause for one in given if one.after < page.number]
        if len(told) < len(given):
            newest = given[-1].cause
            self._add_news(newest if told else newest._replace(is_own_incident=True))
        cause = told[-1] if told else given[-1].cause
        summary, details = self._worded(cause)
        self._put(key, replace(page, summary=summary, details=details))
        self._check_labels(cause)

    def _reroute(self, key: str) -> None:
        if self._reaches_more(key, self._labels(key)):
            self._raise(self._state.news.get(key) or self._given(key)[-1].cause)
        elif not _is_overflow(key):
            self._withdraw_from_unmatched(key)
            self._put(key, self._state.listed[key])  # A leftover may have lost its cause.
            self._check_labels(self._given(key)[-1].cause)

    def _check_labels(self, cause: PageRequest) -> None:
        """Alertmanager or a webhook may route by a page's labels. It is raised again once they fit nobody."""
        page = self._state.listed[cause.key.text]
        if not page.receivers or _is_overflow(page.key):
            return
        receivers = self._router.receivers("pages")
        may_route = any(receivers[name].type in ("alertmanager", "webhook") for name in page.receivers)
        if may_route and not any(page.labels.items() <= its.items() for its in self._labels(page.key)):
            self._add_news(cause._replace(covers_others=False, is_own_incident=True))

    def _given(self, page_key: str) -> list[Given]:
        """What each source of a standing page says, the newest last. A page with none speaks for itself."""
        found = []
        for key in sorted(self._overflowed.get(page_key, [page_key])):
            for source in sorted(self._givers.get(key, ())):
                said = (one for one in self._state.given[source] if one.cause.key.text == key)
                after, cause = next(said)
                found.append(Given(after, cause if key == page_key else _overflowing(cause)))
        page = self._state.listed[page_key]
        found.sort(key=lambda one: one.after)
        return found or [Given(0, PageRequest(page.about, page.summary, page.details))]

    def _worded(self, cause: PageRequest) -> tuple[str, dict[str, str]]:
        """A summary and details that speak for all of its page's sources."""
        keys = self._overflowed.get(cause.key.text, [cause.key.text])
        if len(sources := {source for key in keys for source in self._givers.get(key, ())}) <= 1:
            return cause.summary, cause.details
        targets = ", ".join(heapq.nsmallest(TARGETS_NAMED_MAX, (source.target for source in sources)))
        return f"{cause.summary} (and {len(sources) - 1} more)", cause.details | {"targets": targets}

    def _raise(self, cause: PageRequest, repeats: int = 0) -> None:
        state, clock, key, (summary, details) = self._state, self._clock, cause.key.text, self._worded(cause)
        generation, number = self._new_episode()
        state.news.pop(key, None)
        page = Page(
            key,
            summary,
            details,
            clock.steady,
            number=number,
            time=clock.time,
            repeats=repeats,
            generation=generation,
            about=cause.key,
        )
        self._put(key, self._routed(page, state.listed.get(key), cause.stands_for))
        self._standing.add(key)

    def _routed(self, page: Page, earlier: Page | None, stands_for: PageKey | None) -> Page:
        """It takes the place of the `earlier` page of its key, and so inherits what that still owed."""
        names = self._router.matching("pages", self._labels(page.key, stands_for or page.about))
        if earlier and stands_for and not earlier.resolved:
            # An overflow page does not remember its events, so it keeps the receivers that they brought.
            names.update(earlier.receivers)
        kept = self._incidents_with_no_news(earlier, names) if earlier and not stands_for else {}
        owed = tuple(sorted(names.difference(kept).union(earlier.owed if earlier else ())))
        labels = _shared(self._labels(page.key, stands_for or page.about)) if owed or names else {}
        return replace(page, receivers=tuple(sorted(names)), owed=owed, labels=labels, incidents=kept)

    def _incidents_with_no_news(self, earlier: Page, names: set[str]) -> dict[str, Episode]:
        """The open incidents that have told their receivers of every source that those match.

        A page about an event has no source, and each raising of it is news.
        """
        key, kept = earlier.key, dict[str, Episode]()
        if earlier.resolved or not earlier.incidents or key not in self._givers:
            return kept
        joined = {source: self._joined_after(source, key) for source in self._givers[key]}
        receivers = self._router.receivers("pages")
        for name, episode in earlier.incidents.items():
            untold = (source for source, after in joined.items() if after >= episode.number)
            labels = (self._labels_of(key, source) for source in untold)
            if name in names and not any(map(receivers[name].matches, labels)):
                kept[name] = episode
        return kept

    def _joined_after(self, source: Source, key: str) -> int:
        """As `Given.after`. A source that has no such record yet is joining now."""
        given = self._state.given.get(source, ())
        return next((said.after for said in given if said.cause.key.text == key), self._state.raised)

    def _labels(self, key: str, newest: PageKey | None = None) -> Iterator[Labels]:
        """Yields the labels of each source of a page, or those of its event.

        `newest` is the key of a request that is about to raise the page, or to join it if it is for overflow.
        """
        joined = {*self._overflowed.get(key, ()), *([newest.text] if newest else ())} - {key}
        for text in sorted(joined) or [key]:
            for source in sorted(self._givers.get(text, ())):
                yield self._labels_of(text, source)
            if text not in self._givers:
                is_newest = newest is not None and newest.text == text
                yield self._router.of_page(newest if newest and is_newest else self._state.listed[text].about)

    def _labels_of(self, key: str, source: Source) -> Labels:
        request = self._requests[key, source]
        return self._router.of_page(request.key, source, request.action_kind)

    def _reaches_more(self, key: str, each: Iterable[Labels]) -> bool:
        return not self._router.matching("pages", each) <= set(self._state.listed[key].receivers)

    def _leave_overflow(self, key: str) -> None:
        overflow_key = _overflow_key(key)
        if key in (keys := self._overflowed.get(overflow_key, set())):
            keys.remove(key)
            if not keys:
                del self._overflowed[overflow_key]
                self._resolve(overflow_key)

    def _resolve(self, key: str) -> None:
        if key in self._standing:
            page = self._state.listed[key]
            self._standing.remove(key)
            self._matched.pop(key, None)
            self._state.news.pop(key, None)
            self._put(key, replace(page, resolved=True, steady=self._clock.steady))
