# Bug 5227: a host that Prometheus renames or drops is power-cycled

**Found by** a model-run tester, on real processes, just after 0.10.0.

**How it showed.** Discovery followed a real Prometheus, and the policy had `silent_for_s` under a brake. Four of ten targets were given a `host` label. All four healthy machines were power-cycled under their old ids, while `inventory_held` paged. Naming only two was harmless. Respelling one host's name, or taking one target out, had that machine power-cycled with no page.

**Cause,** by reading. `LossGuard.admit` keeps what the list lacks as `unlisted`, and nothing keeps an action for silence off such a host. `_suspect_loss` also counts renamed hosts as lost, and `_with_kept` then keeps their old ids beside the new.

**State.** Open. `test_5227_*` in `tests/known_bugs/test_connectors.py` is expected to fail.
