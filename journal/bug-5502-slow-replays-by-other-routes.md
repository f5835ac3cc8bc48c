# Bugs 5502 to 5505: lags that the fix of slow replays misjudged

**Found by** a model-run tester, on real processes, after the fix of [bug 5013](bug-5013-slow-and-queried-replays.md). Each showed twice, and a control host in the same cluster did right.

## 5502: a second outage in mid-replay

A sender was cut off for 25 s, gained for 4 s, was cut off again, and replayed at 1.05 times real time. Its host was drained 46 s after it had recovered.

**Cause.** `follow_lag` noted a far fall only outside a wait, because inside one the row keeps the least lag so far, and not the usual one.

**Fix.** A least lag of up to 30 s counts as the usual one in mid-wait too, as it would once the wait had ended. Taking any least lag was not built: a new series' replay that stalled at 100 s would be believed as soon as it was back there. The checker has the same rule.

**Test.** `test_a_sender_that_is_cut_off_again_as_it_catches_up_waits_however_slowly_it_replays`.

## 5503: a series that begins in the backlog

A fault's series first appeared during an outage, and was replayed slowly beside a sibling that was known to be behind. The host was drained 50 s after it had recovered.

**Cause.** A new series went by its subject's `usual_lag`, which is written only when a row is dropped or starts again.

**Fix.** It goes by a sibling that has lost its pace, if there is one at its first sample. Writing `usual_lag` at each far fall was not built, because that would outlast the replay and widen bug 5505. The checker already allowed this.

**Test.** `test_a_new_late_series_waits_if_its_sibling_is_replaying`. **Cost.** A new series whose first sample is late walks its subject's rows once more, which was not timed.

## Left open

| Bug | What happens | Why it stays |
|---|---|---|
| 5503, in part | The new series' first sample comes before any of its siblings' backlog, or its subject is new too. A slow replay then passes for a late sender. | Only the sender's other subjects could tell, and the fold does not know senders. |
| 5504 | A sender falls 28 s behind, twice. Each lag becomes its usual one, and a host was drained 34 s after it had recovered. | The row's lag has no byte left for the least that it ever had. The subject's record has one, but its series would then share a lag, as in 5505. |
| 5505 | A new series is always 45 s late, and a prompt one of its subject ended earlier. It is never acted on, and `behind` pages. | It looks exactly like an exporter that moved in an outage and replays at real time. The record would have to name the family whose lag it keeps. |

Each has an expected failure in `tests/known_bugs/test_absences_left.py`.
