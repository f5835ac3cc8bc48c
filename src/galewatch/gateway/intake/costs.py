"""What a request costs the cluster. All work is counted in the plain samples that a gate could fold instead.

The weights need only be roughly right, because admission goes by what the gates really get through.
"""

from collections import Counter, defaultdict
from collections.abc import Mapping
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from galewatch.evidence.frames.frame import Detail, Rows
from galewatch.evidence.frames.variants import ENDED, labels_of
from galewatch.native.events import UNLISTED_POD
from galewatch.policy.schema import Signal

STATEMENT_WEIGHT = 100
"""A fact or a deploy notice takes the gate through Python."""
NEW_POD_WEIGHT = 200
"""So does a series' first sample from a pod that the inventory does not list."""
PATCH_WEIGHT = 1000
"""The smallest patch costs this much, and each of its bytes about one more."""
DECISION_WEIGHT = 2000
"""An open slot will cost this much by the time that its votes are counted and its action has ended."""
NAME_BYTES = 128
"""An event may carry this many bytes of names before the rest count as text."""

WORK_S = {"fact": 10e-6, "deploy": 50e-6}
"""A gate's time for a statement that a scraper repeats, by its signal's role."""
NEW_VERSION_S = 50e-6
"""A notice takes this much more if it names another version than its service's last one here."""
VARIANT_S = 0.7e-6
"""A fact takes this much more for each variant that its series has."""
_VARIANT_BITS = 64
_RECENT_WEIGHT = 1 / 16

POD_BUCKET_BITS = 22
PODS_MARKED_MAX = 1 << (POD_BUCKET_BITS - 2)
"""With no more marks than this, at most one new pod in four passes for a known one."""
_FIBONACCI_MIXER = np.uint64(0x9E3779B97F4A7C15)
_NO_PODS = np.empty(0, np.uint64)


class Cost(msgspec.Struct, frozen=True, gc=False):
    work: int
    """For the gates and workers, in plain samples."""
    detail_bytes: int = 0
    """The bytes of its texts, labels and names, which the log must carry."""
    text_bytes: int = 0
    """Those of them that are neither labels nor names."""
    statements_s: Mapping[str, float] | None = None
    """A gate's time for its facts and deploy notices, by role."""
    is_patch: bool = False


def cost_of_patch(size: int) -> Cost:
    return Cost(PATCH_WEIGHT + size, is_patch=True)


class Estimate(NamedTuple):
    cost: Cost
    statements: int
    versions: dict[int, int]
    """A hash of the last version that it gives each series of deploys."""
    new_pods: NDArray[np.uint64]


class _Labelled(msgspec.Struct, array_like=True, gc=False):
    """The start of a `Detail`."""

    row: int
    text: msgspec.Raw = msgspec.Raw()
    labels: msgspec.Raw = msgspec.Raw()


_labelled = msgspec.msgpack.Decoder(list[_Labelled])


def _label_bytes(rows: Rows) -> int:
    """Of the details, which hold the labels of every event that is not in `Rows.label_table`."""
    return sum(len(detail.labels) for detail in _labelled.decode(rows.encoded_details()))


def service_without_version(rows: Rows, signals: Mapping[str, Signal]) -> str | None:
    """Returns the service of the first deploy notice that names no version, and so says nothing."""

    def is_blank(detail: Detail) -> bool:
        # A stale marker is no notice. An early notice has that mark too, but a plain event is never a marker.
        has_ended = rows.source and rows.variants is not None and rows.variants.item(detail.row) & ENDED
        return not (detail.text or detail.integer or rows.value.item(detail.row).is_integer() or has_ended)

    deploys = {name for name, signal in signals.items() if signal.role == "deploy"}
    for detail in rows.details:
        if detail.key and detail.key[0] in deploys and is_blank(detail):
            return detail.key[1] or ""
    return None


class CostEstimator:
    """Remembers which versions, variants and unlisted pods have come here, since new ones cost more."""

    def __init__(self) -> None:
        self._variants = defaultdict[int, int](int)
        """For each series of facts, a bit for each hash of labels."""
        self._versions: dict[int, int] = {}
        self._recent_work = self._recent_events = 1.0
        self._forget_pods()

    def guess(self, events: int) -> int:
        """Returns the work of so many events that have yet to be parsed, if they are like the last ones."""
        return round(events * self._recent_work / self._recent_events)

    def estimate(self, rows: Rows, signals: Mapping[str, Signal]) -> Estimate:
        new_pods, named_bytes = self._new_pods_in(rows), len(rows.packed_details)
        statements, statements_s, versions = 0, None, dict[int, int]()
        if rows.details:
            named_bytes += len(msgspec.msgpack.encode(rows.details))
            statements, statements_s = self._time_statements(rows, signals, versions)
        if (text_bytes := named_bytes - NAME_BYTES * len(rows.series)) > 0:
            text_bytes -= _label_bytes(rows)
        cost = Cost(
            len(rows.series) + STATEMENT_WEIGHT * statements + NEW_POD_WEIGHT * len(new_pods),
            named_bytes + len(rows.label_table),
            max(0, text_bytes),
            statements_s,
        )
        self._recent_work += (cost.work - self._recent_work) * _RECENT_WEIGHT
        self._recent_events += (max(1, len(rows.series)) - self._recent_events) * _RECENT_WEIGHT
        return Estimate(cost, statements, versions, new_pods)

    def note_stored(self, estimate: Estimate) -> None:
        """Call it no earlier, because a request that was refused is as dear when it comes again."""
        self._versions.update(estimate.versions)
        if len(estimate.new_pods):
            if self._pods_marked >= PODS_MARKED_MAX:
                self._forget_pods()
            self._is_pod_marked[estimate.new_pods] = True
            self._pods_marked += len(estimate.new_pods)

    def _time_statements(
        self, rows: Rows, signals: Mapping[str, Signal], versions: dict[int, int]
    ) -> tuple[int, dict[str, float]]:
        """Returns their number and their time by role, and fills in `versions`. They all carry names."""
        roles = {name: signal.role for name, signal in signals.items() if signal.role in WORK_S}
        counts, facts, new_versions = Counter[str](), Counter[int](), 0
        for detail in rows.details:
            if role := detail.key and roles.get(detail.key[0]):
                counts[role] += 1
                if role == "deploy":
                    series = rows.series.item(detail.row)
                    version = hash(detail.text or detail.integer or rows.value.item(detail.row))
                    new_versions += versions.get(series, self._versions.get(series, version)) != version
                    versions[series] = version
                elif rows.variants is not None:
                    series, labels = rows.series.item(detail.row), labels_of(rows.variants.item(detail.row))
                    self._variants[series] |= 1 << labels % _VARIANT_BITS
                    facts[series] += 1
        work_s = {role: count * WORK_S[role] for role, count in counts.items()}
        if new_versions:
            work_s["deploy"] += new_versions * NEW_VERSION_S
        # Hashes collide, and other gateways see other labels. So each variant after the first counts twice.
        if variants := sum(
            count * min(2 * (self._variants[series].bit_count() - 1), _VARIANT_BITS)
            for series, count in facts.items()
        ):
            work_s["fact"] += variants * VARIANT_S
        return counts.total(), work_s

    def _new_pods_in(self, rows: Rows) -> NDArray[np.uint64]:
        """Returns a hash for each unlisted pod that has not come here in its series."""
        if rows.pods is None or not (is_unlisted := rows.pods >= UNLISTED_POD).any():
            return _NO_PODS
        keys = (rows.series[is_unlisted] << 32 | rows.pods[is_unlisted]).astype(np.uint64)
        buckets = keys * _FIBONACCI_MIXER >> np.uint64(64 - POD_BUCKET_BITS)
        return np.unique(buckets[~self._is_pod_marked[buckets]])

    def _forget_pods(self) -> None:
        self._is_pod_marked, self._pods_marked = np.zeros(1 << POD_BUCKET_BITS, np.bool_), 0
