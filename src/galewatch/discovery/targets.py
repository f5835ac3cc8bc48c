"""Prometheus's list of its scrape targets, and what one target says of itself. No IO.

Budgets are shares of the hosts, so a target makes a host only of what is one. A pod, a container and the
object of a probe each have an address too, and there are many more of them than of machines.
"""

import re
from collections import defaultdict
from collections.abc import Iterable
from datetime import datetime
from statistics import multimode

import msgspec
from msgspec import field

from galewatch.errors import InvalidInput
from galewatch.evidence.frames.provenance import BEFORE_ADDRESS
from galewatch.gate.state.sites import TARGETS_PATH
from galewatch.ingest.disputes import NODE_EXPORTER_PORT
from galewatch.ingest.subjects import NOTHING_KNOWN, first
from galewatch.policy.schema import Labels

PATH = TARGETS_PATH

_PROBE_JOB = re.compile("blackbox|probe")
_PROBE_URL = re.compile("[?&]target=")
_HOST_JOB = re.compile("node[-_]?exporter|kubelet")
_START_METRIC = re.compile(rb"^process_start_time_seconds (\d+(?:\.\d+)?(?:e\+\d\d)?)$", re.MULTILINE)
_UNITS_S = {"ms": 0.001, "s": 1, "m": 60, "h": 3600, "d": 86_400, "w": 604_800, "y": 31_536_000}
_DURATION_PART = re.compile(rf"(\d{{1,9}})({'|'.join(_UNITS_S)})")


class _Discovered(msgspec.Struct, gc=False):
    """What service discovery knew of a target, before relabelling."""

    namespace: str = field(default="", name="__meta_kubernetes_namespace")
    node: str = field(default="", name="__meta_kubernetes_node_name")
    pods_node: str = field(default="", name="__meta_kubernetes_pod_node_name")
    pods_node_ip: str = field(default="", name="__meta_kubernetes_pod_host_ip")
    pod_ready: str = field(default="", name="__meta_kubernetes_pod_ready")
    container: str = field(default="", name="__meta_docker_container_id")
    task: str = field(default="", name="__meta_dockerswarm_task_id")


class ScrapeTarget(msgspec.Struct, rename="camel", gc=False):
    labels: dict[str, str]
    discovered_labels: _Discovered = field(default_factory=_Discovered)
    scrape_url: str = ""
    health: str = ""
    last_scrape: str = ""
    scrape_interval: str = ""
    """Such as `1m30s`. Prometheus before 2.30 gives none."""

    @property
    def interval_s(self) -> float:
        """0 if it is not known."""
        if _DURATION_PART.sub("", self.scrape_interval):
            return 0.0
        return sum(
            int(count) * _UNITS_S[unit] for count, unit in _DURATION_PART.findall(self.scrape_interval)
        )

    @property
    def job(self) -> str:
        return self.labels.get("job", "")

    @property
    def is_scraped(self) -> bool:
        """VictoriaMetrics calls a target down before its first scrape, and dates that to the Unix epoch."""
        is_at_epoch = self.last_scrape.startswith(("1970-01-01", "1969-12-31"))
        return self.health != "unknown" and not (self.health == "down" and is_at_epoch)

    @property
    def is_probe(self) -> bool:
        return bool(_PROBE_URL.search(self.scrape_url) or _PROBE_JOB.search(self.job))

    def key(self, names: Labels) -> tuple[str | None, ...]:
        """What tells it from other targets, and stays when its other labels are edited."""
        subject = (
            first(keys, self.labels) for keys in (names.address, names.namespace, names.pod, names.service)
        )
        return self.job, self.scrape_url, *subject

    def named_host(self, names: Labels) -> str | None:
        found = self.discovered_labels
        return (
            first(names.host, self.labels) or first(names.node, self.labels) or found.node or found.pods_node
        )

    def machine_address(self, names: Labels) -> str | None:
        """Its address without the port, if that is a machine's own."""
        labels, found = self.labels, self.discovered_labels
        address = first(names.address, labels)
        if not address or "/" in address or self.is_probe:
            return None
        bare = NOTHING_KNOWN.host(address)
        if found.pods_node_ip:
            return bare if bare in (found.pods_node_ip, found.pods_node) else None
        is_contained = first(names.pod, labels) or found.container or found.task
        # The endpoint of a Kubernetes Service may be anything, unless it is said to be a node's.
        is_endpoint = (found.namespace or "endpoint" in labels) and not self.named_host(names)
        return bare if address.endswith(NODE_EXPORTER_PORT) or not (is_contained or is_endpoint) else None

    def is_hosts_own(self, names: Labels) -> bool:
        """Whether it speaks for its host, as a node exporter or a kubelet does even where it is a pod."""
        labels = self.labels
        address, pod = first(names.address, labels) or "", first(names.pod, labels)
        return (
            not (pod or first(names.service, labels))
            or address == self.named_host(names)
            or address.endswith(NODE_EXPORTER_PORT)
            or bool(_HOST_JOB.search(f"{self.job} {pod}"))
        )

    @property
    def serves(self) -> bool | None:
        """None until its first scrape, which Prometheus also forgets at a restart."""
        if (self.health == "down" and self.is_scraped) or self.discovered_labels.pod_ready == "false":
            return False
        return True if self.is_scraped else None


def intervals_of(targets: Iterable[ScrapeTarget]) -> dict[str, float]:
    """How often each job scrapes most of its targets, and each of the others. See `provenance.Intervals`."""
    by_job = defaultdict[str, dict[str, float]](dict)
    parsed: dict[str, float] = {}
    for target in targets:
        if (interval_s := parsed.get(target.scrape_interval)) is None:
            interval_s = parsed[target.scrape_interval] = target.interval_s
        if target.job and interval_s:
            by_address, address = by_job[target.job], target.labels.get("instance", "")
            by_address[address] = max(interval_s, by_address.get(address, 0))
    intervals_s = {}
    for job, by_address in sorted(by_job.items()):
        usual_s = intervals_s[job] = max(multimode(by_address.values()))
        others = sorted(item for item in by_address.items() if item[1] != usual_s)
        intervals_s |= {job + BEFORE_ADDRESS + address: interval_s for address, interval_s in others}
    return intervals_s


class _Data(msgspec.Struct, rename="camel"):
    active_targets: list[ScrapeTarget]


class _TargetsResponse(msgspec.Struct):
    data: _Data


class _Runtime(msgspec.Struct, rename="camel"):
    start_time: datetime


class _RuntimeAnswer(msgspec.Struct):
    data: _Runtime


def _start_in_runtime_info(text: bytes) -> float | None:
    try:
        return msgspec.json.decode(text, type=_RuntimeAnswer).data.start_time.timestamp()
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return None


def _start_in_metrics(text: bytes) -> float | None:
    return float(found[1]) if (found := _START_METRIC.search(text)) else None


STARTS = {"/api/v1/status/runtimeinfo": _start_in_runtime_info, "/metrics": _start_in_metrics}
"""Where Prometheus and VictoriaMetrics give the Unix time of their start, each with what reads that."""


def parse_targets(text: bytes) -> list[ScrapeTarget]:
    try:
        return msgspec.json.decode(text, type=_TargetsResponse).data.active_targets
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidInput(f"that is not a list of Prometheus's targets: {error}") from None
