"""How far one kind of object has been followed, and whether the server still has that history. No IO.

When etcd is restored from a backup its versions go back, and no call need fail: a watch from a version that
the server has yet to reach is only silent. So after each watch the server is asked for its present version,
and for the *witness*, which is the object that changed last. A restore shows in one of three ways:

- The server's version is below the cursor's.
- It has caught up since, but the witness is not as it was heard, and has no newer version either.
- The witness has gone or changed, and the whole of the next watch does not tell of that.
"""

from collections.abc import Sequence

from galewatch.discovery.kubernetes.objects import Object


class Rewound(Exception):
    """The server has lost changes that it told of, so its watches cannot be resumed."""


class WatchCursor:
    def __init__(self, server: str) -> None:
        self.server = server
        self.version = ""
        """The `resourceVersion` from which to watch."""
        self.witness = "none"
        """A key. While the kind has no object, any name will do."""
        self._witness_version = 0
        """Zero if it does not exist."""
        self._is_awaited = False
        """The witness has changed, and no watch has told of that yet."""

    def hear_listed(self, items: Sequence[Object], version: str) -> None:
        self.version = version
        if (newest := max(items, key=_version_of, default=None)) and _version_of(
            newest
        ) > self._witness_version:
            self.witness, self._witness_version = newest.key, _version_of(newest)

    def hear(self, what: str, found: Object) -> None:
        self.version = found.metadata.resource_version
        if what != "BOOKMARK" and (not self._is_awaited or found.key == self.witness):
            self.witness, self._is_awaited = found.key, False
            self._witness_version = 0 if what == "DELETED" else _version_of(found)

    def end_watch(self) -> None:
        if self._is_awaited:
            raise Rewound(f"{self.witness} has changed, and no watch told of it")

    def check(self, found: Sequence[Object], version: str) -> None:
        """`found` has the witness, if the server has it at `version`, which is its present one."""
        if not (version.isdecimal() and self.version.isdecimal()):
            return  # A server that is not backed by etcd may have versions that cannot be compared.
        reached, present = int(self.version), int(version)
        witnessed = max((_version_of(one) for one in found if one.key == self.witness), default=0)
        if present < reached:
            raise Rewound(f"it is at version {present}, and was at {reached}")
        if witnessed != self._witness_version:
            if 0 < witnessed <= reached:
                raise Rewound(f"{self.witness} is not as a watch told of it")
            self._is_awaited = True


def _version_of(found: Object) -> int:
    version = found.metadata.resource_version
    return int(version) if version.isdecimal() else 0
