"""Replaces a folder's certificate authority, and so shuts out whoever holds an older copy of the folder.

Any machine's copy may hold every key, so refusing one certificate would refuse nobody.

| step | `ca.pem` trusts | machines' certificates come from |
|---|---|---|
| 1 | new and old | old |
| 2 | new and old | new |
| 3 | new | new |

Invariant: machines at neighbouring steps accept one another. So take the next step only when every machine
runs the last. The files alone say which step a folder is at.
"""

import secrets
from pathlib import Path

from galewatch.cluster.certificates import is_issued_by, make_authority, make_identity
from galewatch.cluster.config import LocalMachine, load_cluster
from galewatch.cluster.folder import write_file

LAST_STEP = 3


class Rotation:
    def __init__(self, folder: Path) -> None:
        cluster = load_cluster(folder)
        self.local_machines = [
            LocalMachine(folder, cluster, machine, folder) for machine in cluster.key_holders
        ]
        self._trusted, self._key, self._old = folder / "ca.pem", folder / "ca.key", folder / "ca.old.pem"

    @property
    def step(self) -> int:
        """0 if none is under way."""
        trusted = self._trusted.read_bytes()
        if not self._old.exists() or trusted == (old := self._old.read_bytes()):
            return 0
        if not trusted.endswith(old):
            return LAST_STEP
        return (
            1
            if any(
                is_issued_by(local_machine.identity.read_bytes(), old)
                for local_machine in self.local_machines
            )
            else 2
        )

    def advance(self) -> None:
        trusted = self._trusted.read_bytes()
        match self.step:
            case 0:
                certificate, key = make_authority(
                    f"{self.local_machines[0].cluster.id} {secrets.token_hex(4)}"
                )
                write_file(self._old, trusted)
                write_file(self._key, key)
                write_file(self._trusted, certificate + trusted, mode=0o644)
            case 1:
                for local_machine in self.local_machines:
                    made = make_identity(
                        local_machine.machine, trusted, self._key.read_bytes(), local_machine.aliases
                    )
                    write_file(local_machine.identity, made)
            case 2:
                write_file(self._trusted, trusted.removesuffix(self._old.read_bytes()), mode=0o644)
            case _:
                self._old.unlink()
