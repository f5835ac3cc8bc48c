"""The column of scrape targets, which ties a series to the `up` that says whether its exporter answers.

A row has one if it is a sample of a host or a tenant, a fact, or an `up`. See `native/succession.h`.

    bits 0-30   a hash of its job and address
    bit 31      it is an `up`
    bits 32-48  a hash of its *owner*: the host that it names, or else its pod, tenant, service or site.
                Agents that all scrape `localhost:9100` differ here
    bits 49-62  of any row but an `up`: a hash of its *site*, such as its cluster, or 0 if it names none
                An alert or an `up` with none of the usual labels has all its other ones for a site
    bits 49-55  of an `up`: a hash of all its labels but the replica's
    bits 56-62  of an `up`: its replica label, which tells the servers of an HA pair apart
"""

from collections.abc import Mapping

import xxhash

from galewatch.native.fold import IS_UP
from galewatch.native.succession import LABELS, OWNER, REPLICA, SITE, within
from galewatch.policy.label_names import EXPORTED, INSTANCE_ID, spelt
from galewatch.policy.schema import Labels

SCRAPED_SUBJECTS = "host", "tenant"
"""A service has many pods, so there a second target says nothing of the first."""
SITE_LABELS = (
    "cluster",
    "k8s.cluster.name",
    "k8s_cluster_name",
    "prometheus",
    "region",
    "datacenter",
    "dc",
    "site",
    "env",
    "environment",
)
"""The usual external labels, which a scraper puts on all that it sends, `up` and alerts included."""
_OF_NO_SITE = "__name__", "job", "instance", INSTANCE_ID, EXPORTED + "job", EXPORTED + "instance", "severity"


def job_and_address(labels: Mapping[str, str]) -> tuple[str, str] | None:
    job = labels.get("job") or labels.get("service.name")
    address = labels.get("instance") or labels.get(INSTANCE_ID)
    return (job, address) if job and address else None


class TargetNumbers:
    def __init__(self, names: Labels) -> None:
        sorts = [*names.host, *names.node], names.pod, names.tenant, names.service
        # A label that the scraper added keeps its name, and is the one that `up` has too.
        self._owners = [key for its in sorts for key in sorted(spelt(its), key=lambda one: EXPORTED in one)]
        self._replicas = names.replica
        self._of_no_site = {*_OF_NO_SITE, *self._owners, *names.replica, *names.device}

    def of(self, labels: Mapping[str, str], is_up: bool, is_alert: bool = False) -> int:
        """0 if the labels name no target. Under federation, each original target has an `up` of its own."""
        if not (names := job_and_address(labels)):
            return 0
        originals = labels.get(EXPORTED + "job", ""), labels.get(EXPORTED + "instance", "")
        site = [f"{key}={labels[key]}" for key in SITE_LABELS if labels.get(key)]
        name = next(filter(None, map(labels.get, self._owners)), "")
        if not site and (is_alert or (is_up and not name)):  # A scraper puts its own labels on both.
            site = sorted(
                f"{key}={one}" for key, one in labels.items() if one and key not in self._of_no_site
            )
        site_as_owner = within(OWNER, _hash(*site))
        owner = within(OWNER, _hash(name)) if name else site_as_owner
        number = (_hash(*names, *originals) % IS_UP or 1) | owner
        if not is_up:
            return number | within(SITE, site_as_owner) if site else number
        rest = sorted(f"{key}={value}" for key, value in labels.items() if key not in self._replicas)
        replica = next(filter(None, map(labels.get, self._replicas)), "")
        # Unlike a hash, a remainder always tells apart two names that differ in one letter or digit.
        server = within(REPLICA, int.from_bytes(replica.encode(errors="replace")))
        return number | IS_UP | within(LABELS, _hash(*rest)) | server


def unscraped(address: Mapping[str, str]) -> int:
    """The target of a series that names no job. `address` has the labels that say where its sender runs.
    No `up` is ever heard of it."""
    return _hash(*sorted(map("=".join, address.items()))) % IS_UP or 1 if address else 0


def _hash(*texts: str) -> int:
    return xxhash.xxh32_intdigest("\0".join(texts).encode(errors="replace"))
