"""Series whose labels name two different subjects, and what decides between them.

`subjects.py` lets what a series says of itself outrank what its sender adds. But a label does not always show
who wrote it: Prometheus renames only the labels that clash, and a Collector stamps its own `host.name` on the
targets that it scrapes. Two things still tell. A target's `up` has exactly the labels that the scraper adds,
and a Collector's receiver names its target in a way of its own. Where neither does, the series is *disputed*:
it is stored with no subject, and a person is paged. A fact can only hold actions back, so it is stored
for both subjects.

Each gateway goes by the `up` series that it has seen itself: see `scrape_targets.py`.
"""

import re
from collections import Counter
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from galewatch.ingest.directory import Directory
from galewatch.ingest.scrape_targets import ScrapeTargets, target_of
from galewatch.ingest.subjects import LabelReader, Subjects
from galewatch.policy.aliases import without_port
from galewatch.policy.label_names import EXPORTED, INSTANCE_ID, spelt
from galewatch.policy.schema import Labels, Subject
from galewatch.policy.sites.names import at_site, key_at

NODE_EXPORTER_PORT = ":9100"
TARGETS_MAX = 500_000
REQUESTS_BEFORE_A_PAGE = 3
"""A target's `up` may come in a later request than its other series."""

_DETECTED_HOST = "host.name"
"""A Collector's resource detection puts the Collector's own host here, whatever the resource describes."""
_SERVER = "server.address", "net.host.name"
"""Where a Collector's receiver puts the host that it read from, and the earlier name for that."""
_LOOPBACK = re.compile(r"localhost|127\.[\d.]+|0\.0\.0\.0|::1?|host\.(docker|containers)\.internal")

Rivals = tuple[str, str]
"""The names of two labels that disagree."""


class Dispute(NamedTuple):
    target: int
    """A hash of the scrape target, or 0 if there is none."""
    of: Subject
    labels: str
    """The two that disagree, for a person."""
    rivals: Rivals
    site: str

    def notice(self, signal: str) -> tuple[str, str]:
        """The key and the text of the page."""
        return key_at(f"disputed {signal}", self.site), (
            f"The labels {self.labels}{at_site(self.site)} disagree about the {self.of} that a series of"
            f" {signal[:100]!r} is about, so it leads to no action."
            " Send `up`, which shows the labels that a scraper added."
            " Or drop the wrong label, in the sender or the query, or leave it out of the policy's `labels`"
        )


class SubjectResolver:
    """For one policy's labels, and one directory."""

    def __init__(self, names: Labels, directory: Directory) -> None:
        self._directory, self._reads_addresses = directory, bool(names.address)
        self._watched = {*spelt(names.tenant), *spelt(names.host), *spelt(names.node)}
        self._targets = ScrapeTargets(names)
        self._requests = Counter[int]()
        """For each target: how many requests have had a disputed series of it since its `up` came."""

    def inherit(self, earlier: "SubjectResolver") -> None:
        """Takes over what one with the same labels has heard. The next scrape may be a minute off."""
        self._targets = earlier._targets

    def hear_up(self, labels: dict[str, str], ts: float, has_ended: bool) -> bool:
        """Returns whether all that has been read so far must be read again."""
        if has_changed := self._targets.hear(labels, ts, has_ended):
            self._requests.pop(target_of(labels), None)
        return has_changed

    def lasting(self, targets: Iterable[int]) -> set[int]:
        """Takes the disputed targets of one request, and returns those that have had time to be settled."""
        if len(self._requests) >= TARGETS_MAX:
            self._requests.clear()
        self._requests.update(targets := set(targets))
        return {one for one in targets if not one or self._requests[one] >= REQUESTS_BEFORE_A_PAGE}

    def judge(self, of: Subject, reading: LabelReader, of_point: tuple[str, ...]) -> Dispute | None:
        """Takes its role from a label that proves to describe only the sender. None if no dispute is left."""
        if of == "service":
            return None
        judge = self._about_tenant if of == "tenant" else self._about_host
        if not (rivals := judge(reading, of_point)):
            return None
        shown = " and ".join(f"{key}={reading.labels[key][:100]!r}" for key in rivals)
        about: Subject = "tenant" if of == "tenant" else "host"
        return Dispute(target_of(reading.labels), about, shown, rivals, self._directory.site)

    def rival_readings(
        self, of: Subject, subjects: Subjects, labels: dict[str, str], of_point: tuple[str, ...]
    ) -> Iterator[LabelReader]:
        """If a series is disputed: its reading as it stands, and one without each of the two labels."""
        reading = subjects.reading(dict(labels), of_point)
        if not (dispute := self.judge(of, reading, of_point)):
            return
        roles, consulted = reading.roles, reading.consulted
        for left_out in None, *dispute.rivals:
            rival = LabelReader(roles, self._directory, dict(labels))
            rival.consulted += consulted
            for role in ("tenant", "namespace") if of == "tenant" else ("host", "node", "address"):
                if getattr(roles, role) == left_out:
                    rival.forget(role)
            yield rival

    def _about_tenant(self, reading: LabelReader, of_point: tuple[str, ...]) -> Rivals | None:
        """An `exported_namespace` outranks a `tenant` only if the scraper added that."""
        labels, tenant, namespace = reading.labels, reading.roles.tenant, reading.roles.namespace
        if not tenant or namespace.count(EXPORTED) <= tenant.count(EXPORTED):
            return None
        scrapers = labels.get(reading.roles.outer[namespace])
        if (tenant in of_point) != (namespace in of_point) or scrapers == labels[namespace]:
            return None
        if labels[tenant] == labels[namespace]:
            return None
        is_added = self._is_added(tenant, reading)
        if is_added is False:
            reading.forget("namespace")
        # With no `up`, a tenant that is named as the scraper's own namespace is taken for the scraper's.
        return (tenant, namespace) if is_added is None and labels[tenant] != scrapers else None

    def _about_host(self, reading: LabelReader, of_point: tuple[str, ...]) -> Rivals | None:
        target = self._scraped_by_collector(reading, of_point)
        if target and (rivals := self._drop_stamp(reading, target, of_point)):
            return rivals
        roles, labels = reading.roles, reading.labels
        if not (key := roles.host or roles.node):
            return None
        for rival in self._rivals_of(key, reading, target, of_point):
            if (host := reading.known_host(labels[key])) in (None, reading.known_host(labels[rival]) or host):
                continue
            is_added, is_rival_added = self._is_added(key, reading), self._is_added(rival, reading)
            if rival.count(EXPORTED) > key.count(EXPORTED):
                if is_added is not True:
                    return key, rival
            elif rival == roles.node and is_added and is_rival_added is False:
                reading.forget("host")
                return None
            elif is_added is not False or is_rival_added is False:
                return key, rival
        return None

    def _rivals_of(
        self, key: str, reading: LabelReader, target: str, of_point: tuple[str, ...]
    ) -> Iterator[str]:
        """The labels that must not name another host than `key` does, since nearness cannot choose."""
        roles, labels = reading.roles, reading.labels
        places = [one for one in (roles.node, roles.address) if one and one != key]
        if key not in of_point and any(one in of_point for one in places):
            return
        places = [one for one in places if (one in of_point) == (key in of_point)]
        if exported := [one for one in places if one.count(EXPORTED) > key.count(EXPORTED)]:
            # These outrank `key` as the scraper's. But it cannot be if the scraper says that it is elsewhere.
            for one in exported:
                scrapers = reading.known_host(labels.get(roles.outer[one], ""))
                if scrapers not in (None, reading.known_host(labels[key])):
                    yield one
            return
        if key.startswith(EXPORTED):
            return
        if self._reads_addresses and key not in of_point and (key == _DETECTED_HOST or target):
            places += [one for one in (INSTANCE_ID, *_SERVER) if labels.get(one) and one not in of_point]
        for one in places:
            is_place = one != roles.address or key == _DETECTED_HOST or self._is_no_central(one, key, reading)
            if is_place and not _is_loopback(labels[one]):
                yield one

    def _is_no_central(self, address: str, key: str, reading: LabelReader) -> bool:
        """A central exporter's `instance` is its own host, and no rival. But a node exporter has no other,
        and a scraper that names one host there, and adds another as `key`, has named two subjects.
        With no `up` to tell, it may have done so."""
        labels = reading.labels
        if labels[address].endswith(NODE_EXPORTER_PORT):
            return True
        if not ((there := reading.known_host(labels[address])) and (host := reading.known_host(labels[key]))):
            return False
        if there == host or (is_added := self._is_added(key, reading)) is False:
            return False
        if is_added:
            return True
        # Under `honor_labels`, the series' own `key` replaces one in which the scraper repeats the address.
        return not self._targets.judge(key, labels | {key: labels[address]}, reading.ts).is_added

    def _scraped_by_collector(self, reading: LabelReader, of_point: tuple[str, ...]) -> str:
        """The target's address, if the resource is one that a Collector's Prometheus receiver made."""
        labels = reading.labels
        address = labels.get(INSTANCE_ID, "") if self._reads_addresses and INSTANCE_ID not in of_point else ""
        is_target = address and without_port(address) in map(labels.get, _SERVER)
        return address if is_target and not _is_loopback(address) else ""

    def _drop_stamp(self, reading: LabelReader, target: str, of_point: tuple[str, ...]) -> Rivals | None:
        """Reads a scraped target as Prometheus would send it: by its address, with no Collector's host."""
        labels, roles = reading.labels, reading.roles
        reading.consulted.append(target)
        hosts = {host} if (host := reading.known_host(target)) else self._directory.hosts_of(target)
        if roles.host == _DETECTED_HOST and roles.host not in of_point:
            stamp = reading.known_host(labels[roles.host])
            if stamp in hosts or (stamp and not hosts and _differ_by_a_domain(labels[roles.host], target)):
                return None
            if stamp and not (hosts or roles.node or roles.address or roles.pod):
                return roles.host, INSTANCE_ID  # The Collector may be an agent on the target's host, or not.
            reading.forget("host")
        if not (reading.roles.host or roles.node or roles.address):
            reading.roles = reading.roles._replace(address=INSTANCE_ID)
        return None

    def _is_added(self, key: str, reading: LabelReader) -> bool | None:
        """Whether the scraper added this label. None if its target's `up` does not tell."""
        if key not in self._watched:
            return None
        verdict = self._targets.judge(key, reading.labels, reading.ts)
        reading.rests_on_up, reading.lasts = True, reading.lasts and verdict.lasts
        return verdict.is_added


def _is_loopback(address: str) -> bool:
    """Such an address means the scraper's own host, whichever host the inventory may have under it."""
    return bool(_LOOPBACK.fullmatch(without_port(address)))


def _differ_by_a_domain(hostname: str, address: str) -> bool:
    """As `db1` and `db1.example.com:9100` do, either way round."""
    short, long = sorted((hostname.lower(), without_port(address).lower()), key=len)
    return f"{long}.".startswith(f"{short}.") and not short.isdecimal()
