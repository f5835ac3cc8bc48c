# Bug 5382: a policy and an actuator that cannot do it could both be accepted

**Found by** a model-run review of 0.10.0's structure, by reading.

**How it showed.** Only gateways checked that a Kubernetes actuator can do the policy's kinds, each against its own copy. So a policy with a new kind, and a setting that names Kubernetes, both passed if they raced. That would have come to light only in an incident.

**The fix.** The two checks moved to `gate/state/served_kinds.py`, and the commons runs them for each policy, actuator and site, at the order's own position. Gateways still call them first, so that an order which is plainly wrong is not logged and keeps no credentials.

The review asked for one function of the whole resulting configuration, run for every order. That was not built: a cluster that an earlier release had left at odds would then refuse every setting, the unrelated ones too. `check_source_url` stays in the gateway, since it reads credentials that no gate has.

**Test.** `tests/gate/commons/test_served_kinds.py`.

One older test, `test_a_webhooks_drain_is_not_undone_through_kubernetes`, gave a gate a setting that no gateway would have logged. Its kinds now have Kubernetes' verbs, and its stored log was recorded again. The transcript differs only by the budget of a kind that it no longer has.

**Cost.** A loop over the policy's kinds for each such order.
