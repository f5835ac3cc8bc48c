"""What each shard tells the arbiter in a round, and how that adds up to what one whole shard would tell."""

import math
from collections import Counter
from collections.abc import Iterable, Sequence
from itertools import chain
from operator import itemgetter
from typing import Any, Literal, NamedTuple, TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

from galewatch.evidence.clusters import Doubt, first_doubts
from galewatch.evidence.deploys.doubts.losses import Loss
from galewatch.gate.need_status import NeedStatus
from galewatch.gate.support import Mood, VoteTally
from galewatch.policy.items import Item
from galewatch.policy.world import Need

T = TypeVar("T")


class HostsHeard(msgspec.Struct, frozen=True, array_like=True):
    """A host's instances may be in any shard. It is silent if some shard says so, and none hears it.

    Each field has a bit for each slot, so that a fleet that falls silent costs no more than one that reports.
    """

    heard: bytes
    silent: bytes

    def is_silent(self) -> NDArray[np.bool_]:
        """By slot."""
        return np.unpackbits(np.frombuffer(self.silent, np.uint8), bitorder="little").view(np.bool_)


class SilenceNews(msgspec.Struct, frozen=True):
    """The lists are sorted."""

    by_signal: dict[str, tuple[int, int]]
    """By `entry_at` of a signal and a site: how many series have fallen silent, and were ever heard."""
    while_firing: list[Loss]
    crowded: list[tuple[str, str]]
    """The signal and subject of each series whose labels keep its bad samples from making a run."""
    outlived: list[tuple[str, str]]
    """Likewise of each fact that seems to be over, and still holds an action back."""
    two_clusters: list[Doubt] = []
    behind: list[tuple[str, str]] = []
    """The signal and subject of each series that would fire, if its sender were not catching up."""
    unheard: list[tuple[str, str]] = []
    """Likewise of each heartbeat that has not come since an edit changed what it is."""
    held_up: list[tuple[str, str]] = []
    """Likewise of each that is overdue, and that Galewatch itself may be keeping out."""


class SiteHealth(NamedTuple):
    """How a condition stands at one site."""

    state: Literal["clear", "firing", "unknown", "partly silent"]
    healthy_from: float = -math.inf
    """If the newest samples of each of its series are a whole healthy run: the oldest of their dates."""


class News(msgspec.Struct, array_like=True):
    """What has changed since the last news. Needs come in order, and no two shards speak of the same one."""

    position: int
    statuses: dict[Need, NeedStatus] = {}
    dismissals: dict[Need, Any] = {}
    """With None for one that has ended. They are only for the marks."""
    polls: dict[Need, tuple[int, Mood]] = {}
    """Each one's round and mood. A shard's first news has them all."""
    hosts: HostsHeard | None = None
    silence: SilenceNews | None = None
    """These two come from all shards in the same rounds."""
    health: dict[str, dict[str, tuple[int, int]]] = {}
    """For each `brake` rule and pool: how many subjects are healthy, and how many it selects. Every step has
    it. A rule that `has_host_pools` has no pools here."""
    tallies: dict[Need, VoteTally | None] = {}
    """In place of `statuses`, for needs with symptoms of which only the votes have changed. In any order."""
    unwell: dict[str, dict[str, int]] = {}
    """For each `brake` rule that `has_host_pools`: how many hosts are not healthy, in each pool with any."""
    departures: dict[Need, list[Item]] = {}
    """The failing instances that have left the inventory, each as the item that names it."""
    sites: dict[str, dict[str, SiteHealth]] = {}
    """By the condition of each `wait_for` rule, and by site. Every step has it."""
    repeated: list[str] = []
    """The sorted `repeated_services` of the statuses. Every decider and the commons get them all."""
    healthy_departures: dict[Need, list[Item]] = {}
    """As `departures`, for those that did not fail. Only needs that have a symptom are named."""


class SentNews(News):
    """News as another process decodes it. Its `tallies` stay encoded, because most votes come after their
    need is decided, and are never read."""

    tallies: dict[Need, msgspec.Raw] = {}  # type: ignore[assignment]


def merged(news: Sequence[News]) -> News:
    """Of one from every shard, in any order."""
    if len(news) == 1:
        return news[0]
    if len(positions := {one.position for one in news}) > 1:
        raise AssertionError(f"shards have sent news of different positions: {sorted(positions)}")
    return News(
        news[0].position,
        _in_order(one.statuses for one in news),
        _in_order(one.dismissals for one in news),
        _in_order(one.polls for one in news),
        news[0].hosts and _merged_hosts([one.hosts for one in news if one.hosts]),
        news[0].silence and _merged_silence([one.silence for one in news if one.silence]),
        {name: _sums_by_pool([one.health[name] for one in news]) for name in news[0].health},
        _joined(one.tallies for one in news),
        {name: _totals(one.unwell[name] for one in news) for name in news[0].unwell},
        _in_order(one.departures for one in news),
        {
            name: {site: health for part in news for site, health in part.sites[name].items()}
            for name in news[0].sites
        },
        sorted({service for part in news for service in part.repeated}),
        healthy_departures=_in_order(one.healthy_departures for one in news),
    )


def repeated_services(statuses: dict[Need, NeedStatus]) -> list[str]:
    """Returns the services whose repeated notices bear on the need of a target with another name, such as a
    host. Their rollbacks tell whether those notices are deploys, and another decider may have them."""
    return sorted(
        {
            repeat.service
            for need, status in statuses.items()
            if status.repeats or status.repeats_in_episode or status.items
            for own in (status, *status.items.values())
            for repeat in own.repeats + own.repeats_in_episode
            if repeat.service != need.target
        }
    )


def _sums(pairs: list[tuple[int, int]]) -> tuple[int, int]:
    return sum(first for first, _ in pairs), sum(second for _, second in pairs)


def _sums_by_pool(parts: list[dict[str, tuple[int, int]]]) -> dict[str, tuple[int, int]]:
    sums: dict[str, tuple[int, int]] = {}
    for part in parts:
        for pool, (healthy, total) in part.items():
            so_far = sums.get(pool, (0, 0))
            sums[pool] = so_far[0] + healthy, so_far[1] + total
    return sums


def _totals(parts: Iterable[dict[str, int]]) -> dict[str, int]:
    totals = Counter[str]()
    for part in parts:
        totals.update(part)
    return dict(totals)


def _joined(parts: Iterable[dict[Need, T]]) -> dict[Need, T]:
    whole: dict[Need, T] = {}
    for part in parts:
        whole |= part
    return whole


def _in_order(parts: Iterable[dict[Need, T]]) -> dict[Need, T]:
    return dict(sorted(_joined(parts).items(), key=itemgetter(0)))


def _merged_hosts(parts: list[HostsHeard]) -> HostsHeard:
    heard = np.bitwise_or.reduce([np.frombuffer(part.heard, np.uint8) for part in parts])
    silent = np.bitwise_or.reduce([np.frombuffer(part.silent, np.uint8) for part in parts])
    return HostsHeard(heard.tobytes(), (silent & ~heard).tobytes())


def _merged_silence(parts: list[SilenceNews]) -> SilenceNews:
    return SilenceNews(
        {
            entry: _sums([part.by_signal.get(entry, (0, 0)) for part in parts])
            for entry in dict.fromkeys(entry for part in parts for entry in part.by_signal)
        },
        sorted(set(chain.from_iterable(one.while_firing for one in parts))),
        sorted(set(chain.from_iterable(one.crowded for one in parts))),
        sorted(set(chain.from_iterable(one.outlived for one in parts))),
        two_clusters=first_doubts(chain.from_iterable(part.two_clusters for part in parts)),
        behind=sorted(set(chain.from_iterable(part.behind for part in parts))),
        unheard=sorted(set(chain.from_iterable(part.unheard for part in parts))),
        held_up=sorted(set(chain.from_iterable(part.held_up for part in parts))),
    )
