"""Closes a node to new pods with a taint of Galewatch's own, and opens it again.

A cordon would not do. It is one flag that everyone shares, and `kubectl cordon` sends nothing for a node
that is cordoned already, so an undrain could not tell that a person also wants the node closed.

Some operators move a database's primary only when they see a drain, and have a disruption budget refuse its
eviction until then. So a drain that is refused *announces* itself, by a second taint with the key that a
cordon's has. Kubernetes manages that key only with the effect `NoSchedule`, and `kubectl cordon` still works.

Releases up to 0.7.0 drained by a cordon, and a node may still be under such a drain.
"""

from galewatch.actuators.kubernetes.api import FIELD_MANAGER, Object
from galewatch.actuators.kubernetes.change import annotations
from galewatch.actuators.kubernetes.ownership import note_taints_managers

TAINT_KEY = "galewatch.io/drained"
TAINT_ANNOTATION = "galewatch.io/tainted-by"
CORDON_ANNOTATION = "galewatch.io/cordoned-by"
ANNOUNCEMENT = {"key": "node.kubernetes.io/unschedulable", "value": "galewatch", "effect": "PreferNoSchedule"}


def close(node: Object, action: str) -> None:
    """Edits the node in memory. The taint replaces whatever an earlier drain left."""
    reopen(node)
    node["spec"].setdefault("taints", []).append({"key": TAINT_KEY, "effect": "NoSchedule"})
    annotations(node)[TAINT_ANNOTATION] = action


def reopen(node: Object) -> None:
    """Edits the node in memory. Other taints, and a cordon that is someone else's, stay."""
    spec = node["spec"]
    note_taints_managers(node)
    if is_cordoned(node) and CORDON_ANNOTATION in annotations(node) and not _another_cordoned(node):
        del spec["unschedulable"]
    spec["taints"] = [taint for taint in spec.get("taints", ()) if not _is_ours(taint)]
    annotations(node).pop(CORDON_ANNOTATION, None)
    annotations(node).pop(TAINT_ANNOTATION, None)


def announce(node: Object) -> bool:
    """Edits a closed node in memory. False if it has a taint with that key already."""
    taints = node["spec"].setdefault("taints", [])
    if is_new := all(taint["key"] != ANNOUNCEMENT["key"] for taint in taints):
        note_taints_managers(node)
        taints.append(dict(ANNOUNCEMENT))
    return is_new


def end_announcement(node: Object) -> None:
    if taints := node["spec"].get("taints"):
        note_taints_managers(node)
        taints[:] = [taint for taint in taints if not ANNOUNCEMENT.items() <= taint.items()]


def is_closed(node: Object) -> bool:
    """For a node that was drained: whether what the drain closed it with is still there."""
    return is_drained(node) or (TAINT_ANNOTATION not in annotations(node) and is_cordoned(node))


def is_drained(node: Object) -> bool:
    return any(map(_is_ours, node["spec"].get("taints", ())))


def is_cordoned(node: Object) -> bool:
    return bool(node["spec"].get("unschedulable"))


def cordon_was_replaced(node: Object) -> bool:
    """Whether a drain cordoned the node, and someone else has since made that cordon their own."""
    return CORDON_ANNOTATION in annotations(node) and _another_cordoned(node)


def _is_ours(taint: Object) -> bool:
    return (taint["key"], taint["effect"]) == (TAINT_KEY, "NoSchedule")


def _another_cordoned(node: Object) -> bool:
    """Our annotation survives a person's uncordon and cordon, but the server records who set each field."""
    return any(
        entry.get("manager") != FIELD_MANAGER
        and "f:unschedulable" in entry.get("fieldsV1", {}).get("f:spec", {})
        for entry in node["metadata"].get("managedFields", ())
    )
