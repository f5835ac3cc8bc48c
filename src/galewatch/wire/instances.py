"""Which instance of each machine this process talks to.

Invariant: all of a process's connections with one name, in either direction, are with one instance. That is
the one that last answered at the name's address. So a successor fences its predecessor by being reached.
"""

from weakref import WeakSet

from galewatch.wire.connection import Connection

_live: dict[str, tuple[str, WeakSet[Connection]]] = {}


def live(name: str) -> str | None:
    return _live[name][0] if name in _live else None


def confirm(name: str, instance: str, connection: Connection) -> None:
    """`instance` answers at `name`'s address, and `connection` is with it."""
    if not instance:
        return
    if live(name) != instance:
        for outdated in list(_live[name][1]) if name in _live else ():
            outdated.transport.abort()
        _live[name] = instance, WeakSet()
    _live[name][1].add(connection)
