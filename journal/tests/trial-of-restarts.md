# A trial of restarts, upgrades and repeats

A model-run trial, by an author of discovery and the Kubernetes actuator but of nothing else that it tries. It used the
manual, the commands and HTTP, on real clusters on loopback, with 0.5.0 (`8f0fb9d`) as the old release. The actuator and
the pager were mocks, but for one run on a real API server. Each scenario ran once or twice, at `8d7920a` or `ad79308`.
Its scripts were not kept.

## What it found

| Finding | What became of it |
|---|---|
| **A wrong action.** A retraction that 0.5.0 took was sent again under its key after the upgrade. It took effect anew, removed a later `burn_in`, and the host was drained under test | 0.5.0 kept no key for it. Such a retraction now gets 409 unless it gives `last`. The trial did not try the fix |
| A repeated `mode` had no effect, but was answered with the present mode and not its first answer | Reported as fixed, and not tried again |
| `/v1/events` ignores `Idempotency-Key`, and one key with other content is another order | Both are meant, and the manual now says so |
| An attempt was sent to an actuator that took connections and never answered. All five machines were killed, and the actuator and pager were changed. No page about that attempt came in the next 60 s | Slow, and not silent: in a longer run the page came after 80 s. Three calls must time out before it is a trouble. Left as it is |

## What held

| Scenario | Checked |
|---|---|
| A rolling upgrade of seven machines that followed a file, under an edited policy. It was abandoned at two members, and begun again. Tokens and holds changed on the old side meanwhile, and the last three members were killed | The log and decisions read back unchanged. Holds, modes, budgets, tokens at every machine, facts, a series number, and the keys of a hold, an action and a batch were kept. A running drain ended, a pending approval ran, and a held deploy was rolled back on release |
| An upgrade of a stopped cluster, with a stop in force and an alias on two hosts | The stop stood, and a late `resume` got 409. A repeated patch did nothing. The alias had one owner, and the inventory could be put back |
| An upgrade on Kubernetes, killed in mid-drain and mid-rollback under a throttle, with 0.5.0's rights | A page named the missing right, and ended with the new rights. Both actions ended. The fix applied with no conflict, and rolled out under the old throttle |
| Twelve restarts of all five, clean and killed in turn, under load, with every window of the policy between 0.7 and 8 s | Ready again in 2 to 5 s. All 1,449 acknowledged batches and every decision were kept, and none of 439 actions ran twice |
| One gate hung, all five hung, and a machine frozen and thawed | A moved alias drained its new owner. A stop, a new token and a revocation worked with no gate, also at a machine that had just started. No revoked token passed |
| 40 hosts removed, added again and given a fact, at three machines at random | Only the control was drained |
| 17 changing requests, each sent to three machines at once, again after being overtaken, and again after a kill of all five | But for events, no repeat changed anything, and no refused one applied later |
| `recover` from an old backup | A revoked token stayed revoked, and lost series numbers got 409 |
| 3,002 standing pages, with the pager down and all five killed | The first page stood, and one raised in the flood arrived. The pager got about 3,950 calls |

Not tried: TLS, S3, full disks, a real Alertmanager, 0.4.0, and separate machines.

Three of the trial's own checks were wrong at first. One gave 0.5.0 a key in a field that it refuses, one cancelled an action
that a stop had already cancelled, and one allowed 5 s for attempts to be settled after a kill, where a later run took 6.
