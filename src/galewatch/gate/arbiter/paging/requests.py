"""A decider's side of paging. It collects what its sources have to say, and knows nothing of the pages."""

from galewatch.gate.records import role_of
from galewatch.gate.result import FinishedAction, PageChange
from galewatch.gate.state.actions import ActionRecord
from galewatch.gate.state.controls import Controls
from galewatch.gate.state.pages import PageRequest, PageState

_OF_DECIDERS = "need ", "target "


def keys_of_deciders(saved: PageState) -> dict[str, list[str]]:
    """Returns the keys that each source gives, for the sources that are about one target."""
    return {source: keys for source, keys in saved.sources.items() if source.startswith(_OF_DECIDERS)}


class PageRequests:
    """Passes a source's requests on only when their keys have changed."""

    def __init__(self, keys: dict[str, list[str]]) -> None:
        """`keys` are those that each of this decider's sources gives already."""
        self._keys = dict(keys)
        self._changes: list[PageChange] = []

    def give(self, source: str, requests: list[PageRequest]) -> None:
        """Replaces all that a source has to say."""
        if not requests:
            if self._keys.pop(source, None):
                self._changes.append(PageChange(source, requests))
        elif (keys := list({request.key: None for request in requests})) != self._keys.get(source):
            self._keys[source] = keys
            self._changes.append(PageChange(source, requests))

    def notify(self, request: PageRequest) -> None:
        """Asks for a page about an event. Its key must name the target."""
        self._changes.append(PageChange("", [request]))

    def has_source(self, source: str) -> bool:
        return source in self._keys

    def gives(self, source: str, key: str) -> bool:
        return key in self._keys.get(source, ())

    def sources(self, prefix: str) -> list[str]:
        return sorted(source for source in self._keys if source.startswith(prefix))

    def take_changes(self) -> list[PageChange]:
        changes, self._changes = self._changes, []
        return changes


class NoticeRequests:
    """Collects the actions that have finished, if any receiver could want to hear of them."""

    def __init__(self, controls: Controls) -> None:
        self._controls, self._finished = controls, list[FinishedAction]()

    def tell_of(self, act: ActionRecord) -> None:
        if act.state in ("done", "failed") and "receiver" in map(role_of, self._controls.settings):
            named = act.number, act.id, act.kind, act.of, act.target, act.state
            self._finished.append(FinishedAction(*named, _summary(act)))

    def take_finished(self) -> list[FinishedAction]:
        finished, self._finished = self._finished, []
        return finished


def _summary(act: ActionRecord) -> str:
    """Names the parameters too, since only they tell an action on one unit or instance from another's."""
    given = ", ".join(
        f"{name}={value if isinstance(value, str) else f'{value:.15g}'}"
        for name, value in sorted(act.params.items())
    )
    summary = f"{act.kind} of {act.target}: {act.state}" + (f" ({given})" if given else "")
    return f"{summary}. {act.note}" if act.note else summary
