"""The gate's end of the stream that keeps a gateway's names current: policy, series' numbers and aliases.

Every gate has the same edits at the same indexes, so a gateway may take its cursor from one to another.
It may then hear of some edits twice, which changes nothing.
Aliases are told as soon as they are folded. Numbers are told only once marks confirm them, since a patch that
was set aside would take them back, and frames that used them would then mean other series.
"""

from bisect import bisect_right
from collections import deque
from collections.abc import Callable
from itertools import islice
from operator import attrgetter, itemgetter
from typing import NamedTuple, Protocol

import msgspec
import numpy as np
from msgspec.structs import replace

from galewatch.capture import Captured, capture, compressed
from galewatch.gate import api
from galewatch.gate.output import CatalogRevision
from galewatch.gate.state.clock import Clock
from galewatch.policy.catalog import SUBJECTS, Catalog, Naming
from galewatch.policy.leavers import Whose
from galewatch.policy.schema import Policy, Subject, Target
from galewatch.policy.snapshot import capture_catalog
from galewatch.policy.topology import Touched
from galewatch.policy.world import World

CHANGES_KEPT_MIN, SERIES_PER_CHANGE_KEPT = 100_000, 8
"""Changes are counted in subjects. A gateway that is further behind gets everything afresh, which takes the
longer the larger the fleet is."""
RENAMINGS_KEPT = 100_000
_BULK = "catalog.freed", "aliases.of_hosts", "aliases.of_services"
_encode = msgspec.msgpack.Encoder().encode
_first_index, _log_index, _numbering = map(attrgetter, ("first_index", "log_index", "numbering"))


class NamesSource(Protocol):
    """A dealer, or a whole gate."""

    @property
    def clock(self) -> Clock: ...

    @property
    def world(self) -> World: ...


class Edited(Protocol):
    revisions: list[CatalogRevision]


class Told(NamedTuple):
    names: api.NamesUpdate
    must_be_confirmed: int
    """The index that marks must cover before it leaves the gate."""
    whole: Callable[[], bytes] | None = None
    """Makes `names.whole`, on any thread."""


class _Revision(NamedTuple):
    """What the edits of some consecutive entries did together. Gates may join different ones."""

    first_index: int
    log_index: int
    """Of the last entry."""
    time: float
    """Of the first."""
    numbering: msgspec.Raw | None
    """A `Renumbering`, encoded once for all gateways. None if only a whole catalog can tell it, as after
    an edit of the policy's signals."""
    subjects: list[tuple[Target, str]]
    """Those that joined, left or changed in themselves, and hosts that have other aliases."""
    renamed: list[tuple[str, str]]
    leavers: list[Whose]
    weight: int


class RecentNames:
    def __init__(self, source: NamesSource, epoch: int) -> None:
        """`epoch` is that of the marks. What was told in an earlier one may have been set aside."""
        self._source, self._epoch, self._policy = source, epoch, source.world.policy
        self._revisions: deque[_Revision] = deque()
        """All after the entry `_since`."""
        self._since, self._weight = source.clock.index, 0
        self._renamed, self._renamed_at = (
            deque[str](maxlen=RENAMINGS_KEPT),
            deque[float](maxlen=RENAMINGS_KEPT),
        )
        """From these a gateway that begins to keep aliases learns which pods are still terminating."""
        self.changed_index = source.clock.index
        """There has been no revision after this entry."""

    def publish(self, output: Edited) -> None:
        """Patches that only use the catalog's room are joined, as far as they are of one round."""
        run: list[CatalogRevision] = []
        for revision in output.revisions:
            stands_alone = (
                isinstance(edit := revision.edit, Policy) or edit.grew or edit.closed or edit.is_first
            )
            if run and (stands_alone or revision.time != run[0].time):
                self._add(run)
                run = []
            run.append(revision)
            if stands_alone:
                self._add(run)
                run = []
        if run:
            self._add(run)
        kept = max(CHANGES_KEPT_MIN, self._source.world.catalog.size // SERIES_PER_CHANGE_KEPT)
        while self._weight > kept:
            dropped = self._revisions.popleft()
            self._since, self._weight = dropped.log_index, self._weight - dropped.weight

    def _add(self, run: list[CatalogRevision]) -> None:
        """The moves of a run come after its other patches, and may be of earlier entries."""
        (_, _, time, _, first), version = run[0], run[-1].catalog_version
        first_index, self.changed_index = min(map(_first_index, run)), max(map(_log_index, run))
        patches = [revision.edit for revision in run if isinstance(revision.edit, Touched)]
        renamed = [pair for touched in patches for pair in touched.renamed]
        self._renamed.extend(map(itemgetter(1), renamed))
        self._renamed_at.extend([time] * len(renamed))
        if patches and patches[0].is_first:
            # Gateways get it whole. Its names lie all over the decoded inventory, and would keep that.
            self._revisions.clear()
            self._since, self._weight = first_index, 0
            return
        subjects = [target for touched in patches for target in (*touched.described, *touched.realiased)]
        leavers = [whose for touched in patches for whose in touched.leavers]
        numbering = (
            self._after_policy(version, first)
            if isinstance(first, Policy)
            else _renumbering(version, patches)
        )
        encoded, weight = None, len(run) + len(subjects) + len(renamed)
        if numbering:
            encoded = msgspec.Raw(_encode(numbering))
            weight += sum(map(len, (*numbering.joined.values(), *numbering.left.values())))
        place = first_index, self.changed_index, time
        self._revisions.append(_Revision(*place, encoded, subjects, renamed, leavers, weight))
        self._weight += weight

    def _after_policy(self, version: int, policy: Policy) -> api.Renumbering | None:
        old, new = self._policy, policy
        self._policy = new
        is_same = list(old.signals.items()) == list(new.signals.items()) and old.labels == new.labels
        # Any policy may begin an epoch, by freeing the numbers of signals that an earlier one dropped.
        is_same &= self._source.world.catalog.epoch_start < max(1, version - 1)
        return api.Renumbering(version, [], {}, {}) if is_same else None

    def after(self, cursor: api.NewsCursor, confirmed: int) -> Told:
        """Numbers go as far as `confirmed` where they can."""
        if not (self._source.world.version or self._source.world.catalog.is_empty):
            # The inventory is still arriving, and a gateway would fetch it whole after each piece.
            return Told(api.NamesUpdate(api.NewsCursor(), self._aliases([]), []), 0)
        clock, is_known = self._source.clock, cursor.epoch == self._epoch
        is_known &= cursor.aliases >= self._since
        is_small = self._source.world.catalog.size <= api.SMALL_FLEET_SERIES
        with_aliases = cursor.wants_aliases or is_small
        is_known &= cursor.with_aliases or not with_aliases
        realiased = self._later_than(cursor.aliases) if is_known and with_aliases else None
        later = self._later_than(cursor.numbers) if is_known else None
        now = api.NewsCursor(self._epoch, clock.index, clock.index, clock.time, with_aliases=with_aliases)
        aliases = self._aliases(realiased or [])
        if later is None or not all(map(_numbering, later)):
            whole = _whole(self._source.world, self._all_aliases() if with_aliases and not is_known else None)
            return Told(api.NamesUpdate(now, aliases, []), self.changed_index, whole)
        told = later[: bisect_right(later, confirmed, key=_log_index)]
        if untold := later[len(told) :]:
            numbers = max(cursor.numbers, untold[0].first_index - 1)
            now = replace(now, numbers=numbers, numbers_time=untold[0].time)
        numberings = list(map(_numbering, told))
        return Told(api.NamesUpdate(now, aliases, numberings), told[-1].log_index if told else 0)

    def _later_than(self, index: int) -> list[_Revision] | None:
        """None if some have been forgotten."""
        if index < self._since:
            return None
        count = len(self._revisions) - bisect_right(self._revisions, index, key=_log_index)
        return list(islice(reversed(self._revisions), count))[::-1]

    def _all_aliases(self) -> api.AllAliases:
        topology, now = self._source.world.topology, float(self._source.clock.time)
        hosts, services = (np.packbits(topology.are_live(of)).tobytes() for of in ("host", "service"))
        ranks, held = topology.columns["rank"].astype("<i4").tobytes(), topology.aliases
        ago_s = dict(zip(self._renamed, map(now.__sub__, self._renamed_at), strict=True))
        left = list(topology.leavers.all.values())
        return api.AllAliases(hosts, services, ranks, held.of_hosts.held, held.of_services.held, ago_s, left)

    def _aliases(self, revisions: list[_Revision]) -> api.AliasChanges:
        topology, aliases = self._source.world.topology, api.AliasChanges({}, {}, {}, [])
        for of, name in dict.fromkeys(subject for revision in revisions for subject in revision.subjects):
            if of == "host":
                aliases.hosts[name] = topology.host_aliases(name)
            elif of == "service":
                aliases.services[name] = topology.service_aliases(name)
                aliases.instances[name] = topology.instance_aliases(name)
        for service, name in dict.fromkeys(one for revision in revisions for one in revision.renamed):
            if service not in aliases.services:
                aliases.renamed.append((service, name, *topology.instance_called(service, name)))
        for whose in dict.fromkeys(one for revision in revisions for one in revision.leavers):
            aliases.leavers.append((whose, topology.leavers.all.get(whose)))
        return aliases


def _whole(world: World, aliases: api.AllAliases | None) -> Callable[[], bytes]:
    present, policy = np.packbits(world.present).tobytes(), world.policy
    rest = capture(api.WholeCatalog(Catalog(), present, policy.signals, policy.labels, aliases), _BULK)
    content = Captured((dict(rest.sections) | {"catalog": capture_catalog(world.topology)}).items())
    return lambda: compressed(content)


def _renumbering(version: int, patches: list[Touched]) -> api.Renumbering:
    """Returns what these patches did together. Only one that stands alone may have reshaped the catalog."""
    named, reshape = list[Naming](), None
    is_present: dict[Subject, dict[int, bool]] = {of: {} for of in SUBJECTS}
    for touched in patches:
        named += touched.named
        for of in ("instance",) if touched.is_only_moves else SUBJECTS:
            for slot in touched.left[of]:
                is_present[of][slot] = False
            for slot in touched.joined[of]:
                is_present[of][slot] = True
        if touched.grew or touched.closed:
            epoch_start = touched.closed.last_version + 1 if touched.closed else 0
            reshape = api.Reshape(touched.numbering.freed, epoch_start, touched.numbering.added)
    joined, left = (
        {
            of: [slot for slot, now in slots.items() if now is wanted]
            for of, slots in is_present.items()
            if slots
        }
        for wanted in (True, False)
    )
    return api.Renumbering(version, named, joined, left, reshape)
