# Bug 198: a stalled upload of the inventory blocked edits

**Found by** the model-run tester of clients and telemetry.

**How it showed.** `GET /v1/inventory` and `PUT /v1/policy` at that machine had no answer for a minute.

**Cause.** The body was read while the one turn for inventories was held.

**The fix.** The turn is taken once the body has arrived. Bodies that are arriving have their own bound.

**Tests.** `test_a_stalled_upload_of_the_inventory_holds_up_nobody`. The case passes.

**Cost.** Two large uploads can now arrive at once, and the later gets 503. It was not timed.

**Checked later.** That test fails when the body is read inside the turn.
