"""Puts a pod's leaving and its successor's joining into one change. No IO.

The gate holds a failing instance against its successor only if both are in the same patch. Kubernetes deletes
a pod and binds the next at different moments, and in a rolling update the other way round. So whichever comes
first waits for the other, while the number of pods says that another is to be expected. A leaver that
waits is listed as `gone`, so the last-host rule does not count on it.
"""

WAIT_S = 20.0
"""Scheduling takes far less. A pod that waits for a new node, or never gets ready, is not waited for."""


class Succession:
    def __init__(self) -> None:
        self._waiting: dict[str, dict[str, float]] = {}
        """By service: the hosts that wait to join or to leave it, and until when."""

    @property
    def hosts(self) -> set[str]:
        return {host for waiting in self._waiting.values() for host in waiting}

    def due(self, now: float) -> set[str]:
        """The services that must be placed again, because a wait is over."""
        return {service for service, waiting in self._waiting.items() if min(waiting.values()) <= now}

    def forget(self, service: str) -> None:
        self._waiting.pop(service, None)

    def place(self, service: str, listed: set[str], running: set[str], surplus: int, now: float) -> set[str]:
        """The hosts to list now. `surplus` is how many more pods it has than it is meant to."""
        waited = self._waiting.pop(service, {})

        def oldest_first(hosts: set[str]) -> list[tuple[float, str]]:
            return sorted((waited.get(host, now + WAIT_S), host) for host in hosts)

        leavers, joiners = oldest_first(listed - running), oldest_first(running - listed)
        unpaired = leavers[len(joiners) :] if surplus < 0 else joiners[len(leavers) :]
        patient = [(host, until) for until, host in unpaired if until > now]
        if waiting := dict(patient[-abs(surplus) :] if surplus else ()):
            self._waiting[service] = waiting
        return running ^ waiting.keys()
