"""Finds workloads of one pod that stand in for one another. Discovery and the actuator must agree. No IO.

A storage operator runs each disk's daemon as a Deployment of its own, and covers them all with one disruption
budget. Each daemon is its workload's last pod, so no node could ever be drained. The shared budget says that
they are really the replicas of one thing: a *pool*.
"""

import re
from collections.abc import Iterable, Mapping
from itertools import takewhile
from typing import Any, NamedTuple, TypeVar

MEMBERS_MIN = 3
"""Two under one budget are as likely to be an application and its database."""

K = TypeVar("K")
Selector = Mapping[str, Any]


class Candidate(NamedTuple):
    pod_labels: Mapping[str, str]
    is_single: bool
    """It wants one pod at most."""
    program: str
    """What its first container runs."""

    @classmethod
    def of(cls, template: Mapping[str, Any], replicas: int) -> "Candidate":
        pod_labels, first = template.get("metadata", {}).get("labels", {}), template["spec"]["containers"][0]
        return cls(pod_labels, replicas <= 1, _program(first))


def _program(container: Mapping[str, Any]) -> str:
    """Its name, its image and its command, without what tells one daemon from the next.

    Tags differ during an upgrade, and each daemon has its own number and options.
    """
    image = re.sub(r"(:[^/@]*)?(@.*)?$", "", container.get("image", ""))
    words = [*(container.get("command") or ()), *(container.get("args") or ())]
    command = " ".join(takewhile(lambda word: not word.startswith("-"), words))
    return " ".join([container.get("name", ""), image, re.sub(r"\d+", "", command)])


def pools(selectors: Iterable[Selector], workloads: Mapping[K, Candidate]) -> list[list[K]]:
    """Of one namespace, from its budgets' selectors.

    A budget that covers the whole namespace, or any workload with several pods, makes no pool. A chart's one
    budget may cover an application, its cache and its database, so members must also run the same program.
    """
    found = []
    for selector in selectors:
        if selector.get("matchLabels") or selector.get("matchExpressions"):
            members = [key for key, one in workloads.items() if _selects(selector, one.pod_labels)]
            if all(workloads[key].is_single for key in members):
                by_program: dict[str, list[K]] = {}
                for key in members:
                    by_program.setdefault(workloads[key].program, []).append(key)
                found += [alike for alike in by_program.values() if len(alike) >= MEMBERS_MIN]
    return found


def _selects(selector: Selector, labels: Mapping[str, str]) -> bool:
    return selector.get("matchLabels", {}).items() <= labels.items() and all(
        _holds(term, labels) for term in selector.get("matchExpressions", ())
    )


def _holds(term: Selector, labels: Mapping[str, str]) -> bool:
    is_among, exists = labels.get(term["key"]) in term.get("values", ()), term["key"] in labels
    truths = {"In": is_among, "NotIn": not is_among, "Exists": exists, "DoesNotExist": not exists}
    return truths.get(term["operator"], False)
