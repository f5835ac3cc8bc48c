# Bug 5062: one small patch for a named site failed every gate

**Found by** a model-run tester of 0.10.0's gate.

**How it showed.** `PATCH /v1/inventory?site=east` added a host with 1,000 labels, or an id of 1,024 characters. All five gates failed on the entry, and the agent stopped all actions.

**Cause.** The gateway checked the limits, and only then added the site's prefix and two labels. Gates decode with the same limits, and a patch that does not decode is a failure there, and no refusal.

**The fix.** `replacing.for_the_log` is the one function that gives a patch or an inventory its logged form. It now decodes its result as a gate will, and answers 400 with the field that is too long. That covers racks, groups, tenants, aliases, pools and labels, and whole ids without `?site=`. Discovery already checked in that order.

Raising the gates' limits by a prefix was the other option. But 0.10.0 shares the log during an upgrade, and whole ids that `GET /v1/inventory` gives could then not be sent back.
Checking in `pack_patch` would have decoded every patch and every piece of a founding twice, though most have no site.

**Tests.** `tests/gateway/test_accepted_edits.py` has the case, and a seeded property: random patches, inventories and policies, with odd names and sizes at the limits, fail no gate or replica once the gateway's functions accept them. It found no second failure.

**Cost.** A patch for a named site is encoded and decoded once more. Any other is only compared with itself.
