"""Works out a message's labels, and so which receivers get it."""

from collections.abc import Collection, Iterable, Mapping

from galewatch.actuators.receivers.setting import Receiver, parse
from galewatch.gate.records import role_of
from galewatch.gate.rulebook.inventory_summary import FleetSummary
from galewatch.gate.state.controls import Controls
from galewatch.gate.state.incidents import rack_key
from galewatch.gate.state.page import Labels
from galewatch.gate.state.page_keys import PageKey, Source
from galewatch.policy.schema import Policy, Target
from galewatch.policy.topology import TARGETS
from galewatch.policy.world import target_key

_SORTS: dict[str, Target] = {of: of for of in TARGETS}
_ALWAYS_ALONE = "unknown", "two_clusters"
"""The topics for which no incident's page stands in. Neither goes away when the rack is mended."""
_CULPRITS: dict[str, Target] = {"dependency": "service", "cycle": "service", "host": "host"}


class PageRouting:
    def __init__(
        self, policy: Policy, fleet: FleetSummary, controls: Controls, incidents: Mapping[str, int]
    ) -> None:
        """`incidents` gives the open incident of each member and rack, by its key."""
        self._fleet, self._controls, self._incidents = fleet, controls, incidents
        self.policy = policy

    @property
    def has_open_incidents(self) -> bool:
        return bool(self._incidents)

    def generation(self) -> int:
        return self._controls.generation

    def is_from_before_a_copy(self, generation: int) -> bool:
        return self._controls.is_from_before_a_copy(generation)

    def settings(self) -> dict[str, str]:
        """Those of the pager, and of each receiver that gets pages."""
        return {
            name: one.value
            for name, one in self._controls.settings.items()
            if one.value
            and (name == "pager" or (role_of(name) == "receiver" and parse(one.value).gets == "pages"))
        }

    def receivers(self, gets: str) -> dict[str, Receiver]:
        """By the name of the setting."""
        settings = self._controls.settings.items()
        found = (
            (name, parse(one.value)) for name, one in settings if one.value and role_of(name) == "receiver"
        )
        return {name: receiver for name, receiver in found if receiver.gets == gets}

    def matching(self, gets: str, each: Iterable[Labels]) -> set[str]:
        """Those that match for any one of a message's targets. With no receiver, `each` is not read."""
        left = self.receivers(gets)
        names = set(left)
        for labels in each if left else ():
            if not (left := {name: other for name, other in left.items() if not other.matches(labels)}):
                break
        return names.difference(left)

    def may_route_by_labels(self, names: Collection[str]) -> bool:
        """Tells whether any of these receivers may pass a page on according to its labels."""
        receivers = self.receivers("pages") if names else {}
        return any(receivers[name].type in ("alertmanager", "webhook") for name in receivers.keys() & names)

    def of_target(self, of: Target, target: str) -> Labels:
        """A label that the message itself gives is missing where it does not apply."""
        given = self._fleet.labels_of(of, target).items()
        return {name: text for name, text in given if name not in ("kind", "state", "page")} | {
            "target": target
        }

    def of_page(self, key: PageKey, source: Source | None = None, action_kind: str = "") -> Labels:
        """Returns a page's labels for one of its sources or, with none, for its event."""
        actions, kind, about = self.policy.actions, "", Labels()
        match source:
            case None if key.kind in actions and key.target:
                kind, about = key.kind, self.of_target(actions[key.kind].target, key.target)
            case Source("need", aspect, target) if aspect in actions:
                kind, about = aspect, self.of_target(actions[aspect].target, target)
            case Source("target", of, target):
                kind = key.kind if key.kind in actions else action_kind
                about = self.of_target(_SORTS[of], target)
            case Source("series", signal, target) if target and (declared := self.policy.signals.get(signal)):
                about = self.of_target("service" if declared.of == "instance" else declared.of, target)
            case Source("outage", "rack", rack):
                about = {"rack": rack}
            case Source("outage", aspect, target) if aspect in _CULPRITS:
                about = self.of_target(_CULPRITS[aspect], target)
        return about | ({"kind": kind} if kind in actions else {}) | {"page": key.topic.replace(" ", "_")}

    def incident_of(self, key: PageKey, source: Source | None = None, action_kind: str = "") -> int:
        """Returns the open incident whose page may stand in for what a source or an event says, or 0."""
        if key.topic in _ALWAYS_ALONE:
            return 0
        match source:
            case None:
                return self._incident_of_need(key.kind, key.target)
            case Source("need", kind, target):
                return self._incident_of_need(kind, target)
            case Source("target", "host", host) | Source("outage", "host", host):
                return self._incidents.get(target_key("host", host), 0)
            case Source("target", "service", service):
                return self._incident_of_need(key.kind or action_kind, service)
            case Source("series", signal, host) if (
                getattr(self.policy.signals.get(signal), "of", "") == "host"
            ):
                return self._incidents.get(target_key("host", host), 0)
            case Source("outage", "rack", rack):
                return self._incidents.get(rack_key(rack), 0)
        return 0

    def _incident_of_need(self, kind: str, target: str) -> int:
        """A bad deploy may have nothing to do with the rack, even if its service is a member."""
        action = self.policy.actions.get(kind)
        if action is None or not action.fails_on_hosts:
            return 0
        return self._incidents.get(target_key(action.target, target), 0)
