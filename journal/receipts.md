# One mechanism for taking effect once

## The problem

0.5.0 had three tables: orders by a hash, actions by key, and patches by producer. Each had rules of its own, and retractions
had none, so a resent one removed true evidence that came later. A patch that got 409 left no trace, so a hedged copy could
apply after its sender had been told that it never would. The table of producers held 10,000, where the manual said 65,536.

## The rule

A request has a fingerprint, and perhaps a name (a producer's number, or an action's key). An acceptance is kept under the
name, and a refusal under the fingerprint. That one asymmetry gives all three old behaviours: a refused patch uses up no
number, a stale action can be sent again with a newer prefix, and neither can come back as it was.

It has a price. A late copy and a deliberate retry of the same bytes cannot be told apart, so both get the first refusal, and
a retry needs a new `Idempotency-Key`. I took the reading that does not act. `gap` leaves no receipt, because the documented
way to pipeline is to resend after one.

What a gateway fills in (the head, a hold's type, a whole inventory's difference) differs between copies, and is left out
of the fingerprint. The same thought moved a hold's target and a retraction's series into the fold: if the gateway refused
by what it saw, a resend could get 400 where the first copy got 200.

## Rows, not histories

The log keeps a producer's last 64 batches as one string of 1,288 bytes. Marks carry every changed row of lasting state, so at
100 patches a second that would put 129 kB a second into the log for each gate that marks (worked out, not measured). A
receipt is a row of its own instead. 65,536 producers with 64 rows each would be four million objects, so the rows are capped
at 262,144. Past that an old number gets `too_old`, which is safe. Patches have their own table, or they would push out a
stop's receipt within minutes.

## Refusals and marks

An acceptance of a patch is answered before marks confirm it, to keep it quick. A refusal waits, since after an upgrade
the unconfirmed tail is folded by other rules, which might accept it. At first I stopped there. But an accepted patch can
depend on an earlier one having been refused, so an acceptance also waits for the newest refusal before it. Usually there is none.

## Memory

Sixty requests of 1 MB to `/v1/series` took a gateway to 2 GB, because each decoded its body and then waited for the names.
Waiting first and decoding last gives 258 MB for the same requests. Reading the other routes for the same shape found bodies
waiting to be decompressed, patches and policies waiting for answers, and large answers made without a limit on how many.
With bounds on those, floods of 30 to 1,000 requests on 20,000 hosts took a gateway no higher than 239 MB on any route, but
for compressed bodies: 523 MB with 256 MiB of room for them, which I then cut to 64 MiB and did not measure again.
