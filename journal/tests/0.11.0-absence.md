# Testing the fixes of absent and late evidence for 0.11.0

A model-run tester who wrote none of them read the fixes of bugs 5011 to 5015 and 5228, and tried them on five real machines on one host, at a load average of 60 to 190. Nothing here is a claim about speed.

## Finds

Each showed twice on real processes, beside a control that passed.

| Bug | What happened | State |
|---|---|---|
| [5500](../bug-5500-a-failback-stops-every-wait.md) | An exporter's failback blocked every waiting action, and paged. New with the roster. | Fixed |
| [5501](../bug-5501-an-overlap-stands-in-for-a-silent-series.md) | One exporter's replacement stood in for a silent one. | Fixed, but not under an aggregate |
| [5502](../bug-5502-slow-replays-by-other-routes.md) | A replay that was cut off again drained a recovered host. | Fixed |
| 5503 | So did a series that began in the outage. | Fixed, if a sibling's backlog comes first |
| 5504 | So did two falls of 28 s. | Open |
| 5505 | A new late series is never acted on if a prompt one came before. New with the usual lag. | Open, and it pages |
| [5506](../bug-5506-late-heartbeats-end-no-silence.md) | A host that is always late stays fenced after an upgrade. New with stale heartbeats. | It pages now |

## What held

| Tried | Result |
|---|---|
| Two shards and two deciders, with two members killed and restarted while a series was absent | The wait held, `lost` paged, and a retraction ended both |
| An exporter's plain move | The wait ended |
| A slow replay after one outage, also one that outlasted the row | No action, and `behind` paged |
| A sender that is always 40 or 45 s late, one that sends every 45 s, and a recovery in a fast replay | Each got its action or undo |
| An upgrade from 0.10.0 into divided gates, once all together and once a machine at a time, with fences, drains and throttles in force | Every undo came but that of 5506, and a waiting drain went. A recording rule's undo waited, paged, was named by `doctor`, and came 2 s after a retraction. Only the second run is known to have read an old seal. |
| Nine earlier reproductions about lags, clocks, twins and queries | All passed. Two of them ran only after these fixes. |
| Five reproductions and scenes of bugs 5011 to 5013 and of waiting, after the fixes of 5500 to 5503 | All passed |

One more reproduction failed, in which 260 unrelated targets are down. That is bug 5092, which was open before.

## Review of changed checks

| Change | Verdict |
|---|---|
| `lags.py`: a far fall is surely behind | Sound. It forbids more, and excuses only what the new rule holds back. It copies the product's steps, so it shared bugs 5502 and 5504. |
| `lags.py`: a new variant may go by any sibling's lag | Accepted. It is wider than the product, so it can show neither 5503 nor 5505. |
| `silences.py`: stale heartbeats | Sound, and stricter. It learns the usual lag in any state, and the product only while clear. No case where that matters was tried. |
| `is_well_since`: every variant must be live | Looser than it need be. One ended series excuses every later wait, even after a move or a retraction, so it could not have shown 5500. It forbids nothing new, so only `tests/evidence/test_absence.py` guards bug 5012. |
| A stalled replay now catches up | Accepted. It still forbids firing and requires the recovery. The sender that stays late has its own test, which requires a page. |
| An exporter that lags by 100 s is unknown | Accepted. It follows the rule, and still requires the recovery. It no longer shows that a late successor follows by its dates alone. |
| Three retractions leave `unknown` | Sound, and stricter about undos. A new case requires `clear` where a healthy run remains. |
| Sums gain an `up` and a second question | Sound. A real store has that `up`, the questions are still counted exactly, and its absence has new cases. |

This tester's own change to `lags.py`, for bug 5502, has had no independent review.

## Not tried

There was no run under load with a checked record. Bug 5015 and the undos after a deploy's reset were only read, as were the shipped runbooks and the starter policy. The tutorial, HA pairs and VictoriaMetrics were not run. These leads come from reading:

- A store that takes a new pod's series before its `up` may mark one bad value as unvouched, and that mark stays until a person retracts the fault.
- A subject with a prompt and a late series keeps one usual lag, so after a long outage the late one may stay behind.
- A subject's late heartbeat series breaks the healthy run of a prompt one that reports less than twice in `silent_for_s`.
