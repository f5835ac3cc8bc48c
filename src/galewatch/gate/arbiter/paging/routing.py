"""Works out a message's labels, and so which receivers get it."""

from collections.abc import Iterable
from functools import lru_cache

from galewatch.actuators.receivers.setting import Receiver, parse
from galewatch.gate.arbiter.inventory_summary import FleetSummary
from galewatch.gate.records import role_of
from galewatch.gate.state.controls import Controls
from galewatch.gate.state.page import Labels
from galewatch.gate.state.pages import STANDING_MAX
from galewatch.policy.schema import Policy, Target
from galewatch.policy.world import split_key

_PHRASES = (
    *("back in service", "blocked by", "held up", "no better", "no label", "no version"),
    *("notices dropped", "set aside", "silent under", "unsettled under"),
)
"""The keys that begin with several fixed words. A test checks every key in the source against these."""
_CULPRITS: dict[str, Target] = {"dependency": "service", "cycle": "service", "host": "host"}


@lru_cache(2 * STANDING_MAX)  # Each patch of the inventory asks about every standing page.
def _parts_of(key: str) -> tuple[str, str, str]:
    """Its fixed words, the next word, and the rest."""
    begins = (one for one in _PHRASES if f"{key} ".startswith(f"{one} "))
    words = next(begins, key.partition(" ")[0])
    second, _, rest = key.removeprefix(words).lstrip().partition(" ")
    return words, second, rest


class PageRouting:
    def __init__(self, policy: Policy, fleet: FleetSummary, controls: Controls) -> None:
        self.policy, self._fleet, self._controls = policy, fleet, controls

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
            if not (left := {name: one for name, one in left.items() if not one.matches(labels)}):
                break
        return names.difference(left)

    def of_target(self, of: Target, target: str) -> Labels:
        """A label that the message itself gives is missing where it does not apply."""
        given = self._fleet.labels_of(of, target).items()
        return {name: text for name, text in given if name not in ("kind", "state", "page")} | {
            "target": target
        }

    def target_in(self, key: str) -> str:
        """The target that the key of a page about an event names, if it names any."""
        return _parts_of(key)[2]

    def of_page(self, key: str, source: str, action_kind: str = "") -> Labels:
        """For one of its sources. A page about an event has none, and its key names any target."""
        actions = self.policy.actions
        words, kind, rest = _parts_of(key)
        topic, _, target = source.partition("\n")
        about: Labels = {}
        match topic.split(" "):
            case ["need", kind] if kind in actions:
                about = self.of_target(actions[kind].target, target)
            case ["target", *_]:
                about = self.of_target(*split_key(source.removeprefix("target ")))
                kind = kind if kind in actions else action_kind
            case ["silence", *_, signal]:
                kind, declared = "", self.policy.signals.get(signal)
                if target and declared:
                    about = self.of_target("service" if declared.of == "instance" else declared.of, target)
            case ["outage", "rack"]:
                kind, about = "", {"rack": target}
            case ["outage", sort]:
                kind, about = "", self.of_target(_CULPRITS[sort], target) if sort in _CULPRITS else {}
            case [""] if kind in actions and rest:
                about = self.of_target(actions[kind].target, rest)
            case _:
                kind = ""
        return about | ({"kind": kind} if kind in actions else {}) | {"page": words.replace(" ", "_")}
