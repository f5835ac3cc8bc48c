# Bugs 3840 and 3841: an old sign of life, and an absent guard

The checker found both in random rehearsals.

**3840, a wrong undo.** A table that reads silence dates each value at its arrival, however old it is. So three samples of a dead host's backlog cleared its silence, and it was unfenced.

| Option | Verdict |
|---|---|
| Ignore a value that is over `unknown_after_s` old, as other conditions do | A live host whose clock is slow would then be fenced, which is a new wrong action |
| **File it between the thresholds** | Chosen. The input fits both stories, so it begins no silence and ends none |

The price is that a dead host's backlog puts its fence off for as long as it keeps coming, as it did before. The checker ignores such values, so it can call that a miss.

**3841, a miss with no page.** A unit with no series of its guard read the guard on other units' healthy series. When all of those fired, nothing was left, and the guard was unknown.
Yet with no series at all it was clear, since a series starts clear. It is now clear in both cases. A unit that is remembered to have had its own series is still unknown without it.
One stored log raises its `no label` page 25 s sooner for that, and no decision changed.
