"""Notices that a workload's pods run other images under the same template: its tag was pushed again. No IO.

Nodes of two architectures may report different digests for one image. So one pod that differs from its
peers proves nothing, and a push is taken to have been deployed only when:

- after a restart, a pod runs images that no pod of the version has run; or
- no pod is left with the images that the version began with, as when all have been deleted by hand.
"""

from collections.abc import Container, Iterable

from galewatch.actuators.kubernetes.templates import PUSH_SEPARATOR

SEEN_MAX = 32


class Pushes:
    def __init__(self) -> None:
        self._version = ""
        self._revision = 0
        """The number of the revision whose pods show what the version runs. A higher one is a restart."""
        self._first: set[str] = set()
        self.seen: set[str] = set()
        """All the images that count as the version's."""

    def find(self, version: str, pods: Iterable[tuple[int, str]], replaced: Container[str]) -> str | None:
        """Returns the new images, until `version` changes.

        `pods` has the revision's number and the images of each live pod of the version's template.
        `replaced` has the images of earlier pushes.
        """
        running = sorted(pods)
        if version != self._version or not self._first:
            self._begin(version, running, replaced)
        if not (self._first and running):
            return None
        for number, images in running:
            if number > self._revision and images not in self.seen:
                return images
        oldest, present = running[0][0], [images for _, images in running]
        if oldest >= self._revision and self._first.isdisjoint(present):
            return present[-1]
        if len(self.seen) < SEEN_MAX:
            self.seen.update(images for images in present if images not in replaced)
        self._revision = max(self._revision, oldest)
        return None

    def _begin(self, version: str, running: list[tuple[int, str]], replaced: Container[str]) -> None:
        """A version that came by a push has its images in its name. Any other has its oldest pods'."""
        named = version.partition(PUSH_SEPARATOR)[2]
        own = [pod for pod in running if (pod[1] == named if named else pod[1] not in replaced)]
        self._version, self._revision = version, (own or running or [(0, "")])[0 if own else -1][0]
        self._first = {named} if named else {images for number, images in own if number == self._revision}
        self.seen = set(self._first)
