# Bug 5227: a host that Prometheus renames or drops is power-cycled

**Found by** a model-run tester, on real processes, just after 0.10.0.

**How it showed.** Discovery followed a real Prometheus, and the policy had `silent_for_s` under a brake. Four of ten targets were given a `host` label. All four healthy machines were power-cycled under their old ids, while `inventory_held` paged. Naming only two was harmless. Respelling one host's name, or taking one target out, had that machine power-cycled with no page.

**Cause.** `LossGuard.admit` keeps what the list lacks as `unlisted`, and nothing keeps an action for silence off such a host. `_suspect_loss` also counts renamed hosts as lost, and `_with_kept` then keeps their old ids beside the new.

**Options.** Mending the guard alone leaves the dropped target and the respelt name, where nothing says whether the machine is gone or only unscraped. Keeping such a host's condition from firing would hide a real death with no page. The summary's trait `unlisted` could not be used either: it also marks cordoned hosts, and those whose readiness is in doubt, which must still be fenced.

**Fix.** `gate/decider/doubts.py` blocks the agent's action if it rests on the silence of a target that its source lacks, and `in_doubt KIND` pages. The guard no longer counts a host whose id has become another's alias as lost, and does not keep its old id during another loss.

**Test.** `tests/discovery/test_renamed_hosts.py` renames and drops hosts by seed, beside one that really dies and must be acted on.

**Cost.** A dead host whose target Prometheus's own discovery removes is paged, and not acted on. A decision pays one lookup in a set.

**What is left.** Bug 5401: a host that is listed again may be acted on before its first scrape.
