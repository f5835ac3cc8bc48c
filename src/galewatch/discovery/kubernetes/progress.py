"""Tells a rollout's progress from scaling and restarts, by its pods. No IO.

A Deployment's own `Progressing` condition moves whenever a pod is added or becomes ready. A rollout alone
does two things together: it makes more pods ready on the new version, and leaves fewer on the others.
Scaling moves both counts the same way. A restart only brings a count back to where it was, so the new
version must have more ready pods than it has yet had at this size.
"""

from typing import NamedTuple

from galewatch.policy.inventory import Rollout


class Stage(NamedTuple):
    new: int
    """Pods that are ready on the workload's version."""
    old: int
    """Pods on other versions, ready or not."""
    replicas: int
    held_back: int
    """How many pods are not to be updated just now: all of them while it is paused."""

    @property
    def is_complete(self) -> bool:
        return not self.old and self.new >= self.replicas

    @property
    def is_waiting(self) -> bool:
        """It has done all that it may, until a person lets it go on."""
        return self.held_back > 0 and self.new >= self.replicas - self.held_back


class Progress:
    def __init__(self, stage: Stage) -> None:
        self._last = stage
        self._new, self._most_old = stage.new, stage.old
        """The counts to beat: those of its last progress, or of when it was scaled."""
        self._is_shrinking = False
        """It was scaled down, and has made no progress since. Its surplus pods leave a little later."""

    def rollout(self, before: Rollout, stage: Stage, now: float) -> Rollout:
        """Whether it has stalled is left to the caller."""
        was_scaled = stage.replicas != self._last.replicas
        was_resumed = (
            self._last.is_waiting and not stage.is_waiting and stage.held_back < self._last.held_back
        )
        is_held = self._last.is_waiting and stage.is_waiting
        has_advanced = stage.new > self._new and (stage.old < self._most_old or stage.is_complete)
        has_progressed = not was_scaled and (was_resumed or (has_advanced and not is_held))
        if was_scaled or has_progressed:
            self._new, self._most_old = stage.new, stage.old
            self._is_shrinking = stage.replicas < self._last.replicas
        elif stage.is_waiting:
            self._new = max(self._new, stage.new)
        elif self._is_shrinking and stage.new + stage.old >= stage.replicas:
            self._new = min(self._new, stage.new)
        self._most_old = max(self._most_old, stage.old)
        self._last = stage
        return Rollout(max(now, before.progress) if has_progressed else before.progress, stage.is_complete)
