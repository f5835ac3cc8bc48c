# Bug 199: departed hosts' vetoes, and dropped signals' series, were kept for ever

## Vetoes

**Found by** the model-run tester of stress: 1,200 hosts that had left still had holds.

**Cause.** No edit ends a veto, and a host that has left sends no recovery.

**Fix.** An expired approval is nobody's wish, so its veto ends when the target leaves. Any other must outlast a host that is removed and added again,
so it is forgotten after 30 days away, as a departure is.

**Tests.** Two in `tests/gate/orders/test_end_of_a_veto.py`. `vetoes_outlive_their_hosts` passes.

**Cost.** One pass over the holds each hour. Not timed.

## Dropped signals

**Found by** the same tester: with 10,000 services, 30 edits that each swapped one signal added 40 to 85 MB to each of three processes.

**Cause.** The catalog only ever added blocks of numbers.

**Fix.** Once most numbers are of signals that neither the old policy nor the new one declares, an edit begins an epoch and blanks their blocks. New series take blank
blocks first. A block records when it was freed, so all that already guards a reused slot guards it too: late frames, clients' numbers and reads of old evidence.

| option | why not |
|---|---|
| Free a block at the edit that drops its signal | Every rename would store a catalog, and give 32-bit clients 409 for the new name |
| Keep the numbers, and only drop their names from the gateway's table | It slows the growth, which still ends at the limit of 30 million series |

**Tests.** `tests/gate/orders/test_dropped_signals.py`, with a seeded test of edits, patches and overtaken frames. All 8 fail if nothing is freed, and 7 if a block forgets when it was.
`dropped_signals_keep_their_series` passes: those 30 edits now add 2 or 3 MB.

**Cost.** Up to twice the live series are kept. A series that gets a reused number needs `columns.v2`. In that case's run, at a load of 84, an edit and five requests took 1.4 to 1.9 s.
