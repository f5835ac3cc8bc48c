# The baseline

The tag `baseline` is commit `31ee452` (`31ee452371194929a3c5409049c999670d458a56`). It is the first commit at which the main job ran end to end
at 40,000 services with every promise kept, the five failure tests passed on real processes, and `make demo` ran in a
fresh clone. One blemish: there `make test` passes 504 tests and cannot import three, which use a YAML library
that the package did not declare.

It reasons only once an action is admissible, and takes "a lead of two, or three alike".

## Its first figures

Seed 1, 120 s, one run each, two at a time on a 32-core host with a load average of up to 48. They were taken a few
commits before the tag, with the same gate and replicas. `docs/performance.md` has the later, quiet runs.

| scenario | p50 / p99 to decision | missed | wrong | calls an action | ack p99 | memory a machine |
|---|---|---|---|---|---|---|
| ordinary | 1.44 / 4.46 s | 0 of 1,118 | 2 of 290 | 6.98 | 26 ms | 629 MB |
| storm | 1.67 / 5.29 s | 1 of 2,743 | 2 of 294 | | 211 ms | |
| leader killed at peak | 1.59 / 6.00 s | 0 of 2,743 | 2 of 294 | 5.37 | 36 ms | 699 MB |
| leader frozen at peak | 1.73 / 6.20 s | 4 of 2,748 | 0 of 294 | | 253 ms | |
| two machines down | 2.01 / 7.71 s | 2 of 1,110 | 0 of 291 | | 58 ms | |

Top rate: 2.93 million events a second, at 3.3 CPU-seconds a million.

## What they showed

- The ordinary p99 sat on the reasoner's floor (4.4 s), so nothing in the plumbing was worth tuning for latency.
  That led to `head-start.md`.
- The misses were the support rule's: one wrong dismissal, and four slots that spent 13 s waiting for whole rounds.
  That led to `support-rule.md`.
- At 60,000 events a second the cluster used four cores, 20 times the cost an event that it has at its top rate.
  The cost is per wake-up, not per event.
