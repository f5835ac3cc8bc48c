"""The labels by which the inventory's source says what it knows of a subject, beyond the subject's own."""

from collections.abc import Mapping

from galewatch.matchers import Matchers

CLUSTER = "galewatch.io/cluster"
"""The Kubernetes cluster in which the subject was found, named by the UID of its `kube-system` namespace."""
SITE = "galewatch.io/site"
"""The named site that the subject belongs to. No source can give it, and it lasts as long as the subject."""
SHOWN_SITE = "site"
"""The same for people and their selectors. At the site with no name it is an ordinary label."""
TAKEN_OUT = "galewatch.io/taken-out"
"""How someone other than Galewatch has taken a host out of service."""
READY_IN_DOUBT = "galewatch.io/ready-in-doubt"
"""A host with this label may be dead although it is ready. A service's unready instances may be serving."""
OTHER_VALUE_PREFIX = "galewatch.io/or/"
"""With a label's name after it, this gives the value that the label has if the missing targets are gone."""


def is_unsure(labels: Mapping[str, str]) -> bool:
    """Says whether the rules may rely on neither the subject's being in service nor its being out."""
    return TAKEN_OUT in labels or READY_IN_DOUBT in labels


def other_values(labels: Mapping[str, str]) -> dict[str, str]:
    """Returns the other value of each label that is in doubt. An empty one stands for no such label."""
    return {
        name.removeprefix(OTHER_VALUE_PREFIX): value
        for name, value in labels.items()
        if name.startswith(OTHER_VALUE_PREFIX)
    }


def may_match(matchers: Matchers, labels: Mapping[str, str]) -> bool:
    """Says whether they match with one value or the other of each label that is in doubt."""
    others = {**labels, **other_values(labels)}
    return all(matcher.match(labels) or matcher.match(others) for matcher in matchers.each)


def own_labels(labels: Mapping[str, str]) -> dict[str, str]:
    """Returns the labels without those that tell of a doubt."""
    return {
        name: value
        for name, value in labels.items()
        if name != READY_IN_DOUBT and not name.startswith(OTHER_VALUE_PREFIX)
    }


def with_ready_in_doubt(labels: dict[str, str], is_in_doubt: bool = True) -> dict[str, str]:
    return labels | {READY_IN_DOUBT: "true"} if is_in_doubt else labels
