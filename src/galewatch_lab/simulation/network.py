"""The links between machines, and messages that may be lost, delayed, repeated and reordered."""

from collections.abc import Callable
from typing import TYPE_CHECKING

from galewatch_lab.simulation.timeline import Timeline

if TYPE_CHECKING:
    from galewatch_lab.simulation.host import Host

_LOOPBACK_S = 0.0001


class Network:
    def __init__(self, timeline: Timeline) -> None:
        self.timeline = timeline
        self.hosts: dict[str, Host] = {}
        self.addresses: dict[str, Host] = {}
        self.cuts: set[tuple[str, str]] = set()
        """Each sender and receiver between which nothing passes."""
        self._usual_s = timeline.between(0.0002, 0.015)
        self.calm()

    def calm(self) -> None:
        self.loss = self.duplication = self.lateness = 0.0
        """The share of messages that meet each fate."""

    def passes(self, sender: "Host", receiver: "Host") -> bool:
        return receiver.powered and (sender.name, receiver.name) not in self.cuts

    def delay_s(self, sender: "Host", receiver: "Host") -> float:
        if sender is receiver:
            return _LOOPBACK_S
        timeline = self.timeline
        if self.lateness and timeline.chance(self.lateness):
            timeline.marks["network: delayed"] += 1
            return timeline.between(0.01, 3.0)
        return self._usual_s * (0.5 + timeline.rng.random())

    def loses(self) -> bool:
        lost = bool(self.loss) and self.timeline.chance(self.loss)
        if lost:
            self.timeline.marks["network: lost"] += 1
        return lost

    def send(self, sender: "Host", receiver: "Host", arrive: Callable[..., object], *message: object) -> None:
        timeline = self.timeline
        if self.passes(sender, receiver) and not self.loses():
            timeline.after(self.delay_s(sender, receiver), arrive, *message)
            if self.duplication and timeline.chance(self.duplication):
                timeline.marks["network: duplicated"] += 1
                timeline.after(timeline.between(0.001, 3.0), arrive, *message)
