"""Finds workloads of one pod that stand in for one another. Discovery and the actuator must agree. No IO.

A storage operator runs each disk's daemon as a Deployment of its own, and covers them all with one disruption
budget. Each daemon is its workload's last pod, so no node could ever be drained. The shared budget says that
they are really the replicas of one thing: a *pool*.
"""

import json
import re
from collections.abc import Iterable, Mapping
from itertools import takewhile
from typing import Any, NamedTuple, TypeVar

import xxhash

MEMBERS_MIN = 3
"""Two under one budget are as likely to be an application and its database."""

K = TypeVar("K")
Selector = Mapping[str, Any]


class Candidate(NamedTuple):
    pod_labels: Mapping[str, str]
    is_single: bool
    """It wants one pod at most."""
    role: bytes
    """A digest of what the members of a pool have in common."""

    @classmethod
    def of(cls, name: str, operator: str, template: Mapping[str, Any], replicas: int) -> "Candidate":
        """`operator` is the name of the object that controls the workload, if any does."""
        pod_labels, is_single = template.get("metadata", {}).get("labels", {}), replicas <= 1
        return cls(pod_labels, is_single, _role(name, operator, template["spec"]) if is_single else b"")


def _role(name: str, operator: str, pod: Mapping[str, Any]) -> bytes:
    """Members are numbered copies: `osd-0` and `osd-1`, but not `orders` and `billing`.

    Tags differ during an upgrade. An operator also gives each copy its own options, environment and volumes.
    With no operator to vouch for them, a difference in those may mean another program, or other data.
    """
    first = pod["containers"][0]
    image = re.sub(r"(:[^/@]*)?(@.*)?$", "", first.get("image", ""))
    words = [*(first.get("command") or ()), *(first.get("args") or ())]
    shared = [_unnumbered(name), operator, first.get("name"), image]
    if operator:
        shared.append(_unnumbered(list(takewhile(lambda word: not word.startswith("-"), words))))
    else:
        shared += [
            _unnumbered(words),
            _unnumbered(pod.get("volumes")),
            first.get("env"),
            first.get("envFrom"),
        ]
    return xxhash.xxh3_128_digest(json.dumps(shared, sort_keys=True).encode())


def _unnumbered(value: object) -> str:
    """As text, with no numbers. A lone letter counts as one, as in `mon-a`."""
    return re.sub(r"\d+|\b[a-z]\b", "#", json.dumps(value, sort_keys=True, ensure_ascii=False))


def pools(selectors: Iterable[Selector], workloads: Mapping[K, Candidate]) -> list[list[K]]:
    """Of one namespace, from its budgets' selectors.

    A budget that covers the whole namespace, or any workload with several pods, makes no pool. A chart's one
    budget may cover an application, its cache and its database, so members must also have the same role.
    """
    found = []
    for selector in selectors:
        if selector.get("matchLabels") or selector.get("matchExpressions"):
            members = [key for key, one in workloads.items() if _selects(selector, one.pod_labels)]
            if all(workloads[key].is_single for key in members):
                by_role: dict[bytes, list[K]] = {}
                for key in members:
                    by_role.setdefault(workloads[key].role, []).append(key)
                found += [alike for alike in by_role.values() if len(alike) >= MEMBERS_MIN]
    return found


def _selects(selector: Selector, labels: Mapping[str, str]) -> bool:
    return selector.get("matchLabels", {}).items() <= labels.items() and all(
        _holds(term, labels) for term in selector.get("matchExpressions", ())
    )


def _holds(term: Selector, labels: Mapping[str, str]) -> bool:
    is_among, exists = labels.get(term["key"]) in term.get("values", ()), term["key"] in labels
    truths = {"In": is_among, "NotIn": not is_among, "Exists": exists, "DoesNotExist": not exists}
    return truths.get(term["operator"], False)
