# Bug 2360: a rotation that 0.8.0 began leaves the old token valid

**Found by** a model-run tester.

**How it showed.** A cluster of 0.8.0 had been rotated once. A second rotation was begun, the cluster was upgraded, and this release finished it and said `Rotated`. The old token still had every role, and made a new token.
Failed 2 of 2, once with a token from `recover` in place of the first rotation. It passed with the upgrade just before the rotation.

**Cause.** `cli/machine/rotate.py` finds the old token by the new one's reason, which 0.8.0 did not write. Only `admin` itself is revoked regardless. The command does not say that it revoked nothing.

**Fix.** If the new token has no reason, 0.8.0 made it, and the rotation ends by that release's rule: it revokes older tokens named as rotations name them, unless they have a reason.

**Test.** `tests/operations/test_rotated_tokens.py`.

**Cost.** In that one rotation, a person's token with such a name and no reason is revoked too. The command says so.
