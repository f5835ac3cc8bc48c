"""Keeps a rollback, a scale or a drain from getting in the way of the tools that manage the same objects.

The API server records which *manager* set each field (`managedFields`). A server-side apply, as by Helm 4,
Flux or Argo CD, fails if it would change another manager's field, and removes only fields of its own. A
rollback makes Galewatch the manager of whatever it changes, so it hands those fields back.

That takes a second write: the server gives the fields that a write changes to the writer, whatever it says.
"""

import json
from typing import Any

import msgspec

from galewatch.actuators.kubernetes.api import FIELD_MANAGER, Object
from galewatch.actuators.kubernetes.change import annotations

LAST_APPLIED_ANNOTATION = "kubectl.kubernetes.io/last-applied-configuration"
TAINTS_MANAGERS_ANNOTATION = "galewatch.io/taints-of"
"""On a drained node: who managed its taints before the drain, as a list of `[manager, operation]`."""
COUNTS = {"f:replicas", "f:maxReplicas"}
MERGE_KEYS = {
    **dict.fromkeys(("containers", "initContainers", "env", "volumes", "imagePullSecrets"), "name"),
    **dict.fromkeys(("resourceClaims", "schedulingGates"), "name"),
    "ports": "containerPort",
    "volumeMounts": "mountPath",
    "volumeDevices": "devicePath",
    "hostAliases": "ip",
    "topologySpreadConstraints": "topologyKey",
}
"""The lists of a pod template that kubectl merges item by item, and the field that names an item."""


def hand_back_template(workload: Object) -> bool:
    """Edits the object's `managedFields` in memory. False if there was nothing to hand back."""
    entries = workload["metadata"].get("managedFields", ())
    appliers = [
        fields for entry in entries if entry["operation"] == "Apply" and (fields := _template_fields(entry))
    ]
    ours = [entry for entry in entries if entry.get("manager") == FIELD_MANAGER and _template_fields(entry)]
    for entry in ours:
        _bequeath(entry["fieldsV1"].pop("f:spec")["f:template"], appliers)
        entry["fieldsV1"].get("f:metadata", {}).get("f:annotations", {}).pop(
            f"f:{LAST_APPLIED_ANNOTATION}", None
        )
    return bool(ours)


def hand_back_count(scaled: Object) -> bool:
    """Leaves the number that a `scale` set with no manager, so that any may set it. Edits in memory."""
    ours = [
        entry["fieldsV1"]
        for entry in scaled["metadata"].get("managedFields", ())
        if entry.get("manager") == FIELD_MANAGER
        and COUNTS & entry.get("fieldsV1", {}).get("f:spec", {}).keys()
    ]
    for fields in ours:
        if rest := {name: inner for name, inner in fields.pop("f:spec").items() if name not in COUNTS}:
            fields["f:spec"] = rest
    return bool(ours)


def note_taints_managers(node: Object) -> None:
    """Call it before a change of the taints. They are one field, so whoever changes one takes them all."""
    others = [
        [entry.get("manager", ""), entry["operation"]]
        for entry in node["metadata"].get("managedFields", ())
        if _has_taints(entry) and entry.get("manager") != FIELD_MANAGER
    ]
    if others:
        annotations(node)[TAINTS_MANAGERS_ANNOTATION] = json.dumps(others)


def hand_back_taints(node: Object) -> bool:
    """Edits the node in memory. False if there was nothing to hand back."""
    entries, noted = (
        node["metadata"].get("managedFields", []),
        annotations(node).pop(TAINTS_MANAGERS_ANNOTATION, None),
    )
    ours = [entry for entry in entries if _has_taints(entry) and entry.get("manager") == FIELD_MANAGER]
    for entry in ours:
        del entry["fieldsV1"]["f:spec"]["f:taints"]
        if not entry["fieldsV1"]["f:spec"]:
            del entry["fieldsV1"]["f:spec"]
    for manager, operation in _managers_in(noted) if ours else ():
        heir = {"manager": manager, "operation": operation, "apiVersion": "v1", "fieldsType": "FieldsV1"}
        # The server drops the entry of a manager that is left with no field.
        found = [entry for entry in entries if heir.items() <= entry.items() and "subresource" not in entry]
        entries += [] if found else [heir]
        inheriting: Object = found[0] if found else heir
        inheriting.setdefault("fieldsV1", {}).setdefault("f:spec", {})["f:taints"] = {}
    return bool(ours or noted)


def _managers_in(annotation: str | None) -> list[tuple[str, str]]:
    try:
        return msgspec.json.decode(annotation or "[]", type=list[tuple[str, str]])
    except msgspec.DecodeError:
        return []  # Someone has edited it. With no manager, anyone may set the taints.


def _has_taints(entry: Object) -> bool:
    return "f:taints" in entry.get("fieldsV1", {}).get("f:spec", {})


def another_set_count(scaled: Object) -> bool:
    """Whether someone else was the last to change the number that a `scale` sets."""
    managers = {
        entry.get("manager")
        for entry in scaled["metadata"].get("managedFields", ())
        if COUNTS & entry.get("fieldsV1", {}).get("f:spec", {}).keys()
    }
    return bool(managers) and FIELD_MANAGER not in managers


def note_as_applied(workload: Object, restored: Object) -> None:
    """Has the next client-side `kubectl apply` remove what the rollback brings back and the fix lacks.

    kubectl removes whatever its record has and the new manifest lacks. So the record gets only the rollback's
    own difference, and never a field that someone has set by other means.
    """
    try:
        applied = json.loads(annotations(workload)[LAST_APPLIED_ANNOTATION])
        spec = applied["spec"]
        spec["template"] = _amended(spec["template"], workload["spec"]["template"], restored)
    except (AttributeError, KeyError, TypeError, ValueError, RecursionError):
        return  # kubectl does not manage it.
    annotations(workload)[LAST_APPLIED_ANNOTATION] = json.dumps(applied, separators=(",", ":")) + "\n"


def _amended(record: Any, bad: Any, restored: Any, field: str = "") -> Any:
    """One part of the record, after the change from `bad` to `restored`. None for a part that it lacks."""
    if bad == restored:
        return record
    if restored is None or bad in (None, {}, []):
        return restored
    if record is None:
        return None  # The manifest did not set it, and recording any of it would have all of it removed.
    if isinstance(restored, dict):
        parts = {
            name: _amended(record.get(name), bad.get(name), restored.get(name), name)
            for name in {**record, **restored}
        }
        return {name: part for name, part in parts.items() if part is not None} or None
    if isinstance(restored, list) and (key := MERGE_KEYS.get(field)):
        record, bad, restored = ({item[key]: item for item in items} for items in (record, bad, restored))
        return list((_amended(record, bad, restored) or {}).values()) or None
    return restored


def _template_fields(entry: Object) -> Object:
    fields: Object = entry.get("fieldsV1", {}).get("f:spec", {}).get("f:template", {})
    return fields


def _bequeath(fields: Object, heirs: list[Object]) -> None:
    """Each field goes to the one heir that has the nearest part of the tree.

    If several are as near, it goes to nobody. Any of them may then set it, while a shared field would make
    each conflict with the others.
    """
    for key, inner in fields.items():
        if nearer := [heir[key] for heir in heirs if key in heir]:
            for owned in nearer:
                if inner and not owned:
                    owned["."] = {}  # A leaf stands for itself. A branch must say so.
            _bequeath(inner, nearer)
        elif len(heirs) == 1:
            heirs[0][key] = inner
