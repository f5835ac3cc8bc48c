# Floods of pages, and of claims

## Pages

The gate kept the latest 4,096 pages. When 5,000 drains failed, it dropped one that still stood, and executors, no longer seeing it, told Alertmanager that it was resolved.

| At the bound | |
|---|---|
| Refuse new pages | The flood then hides the next real cause |
| Group every page of a kind from the first | Each `unknown` or `approve` page names something that a person must act on by its id, and routes depend on the keys |
| **Keep all that stand. Past 8,192, share one page for each first word of the key** | Chosen. A new kind of cause still gets through, with its own summary |

Raising a shared page also read every source of every page. An index from key to sources ended that. CPU seconds to raise N pages of two sources each, and raise each again:

| N | 2,500 | 5,000 | 10,000 | 20,000 |
|---|---|---|---|---|
| 0.5.0 | 0.59 | 2.07 | 7.43 | 16.8 |
| Now | 0.05 | 0.10 | 0.21 | 0.32 |

An executor had the same fault: it sorted all its pages after every send. It now does so twice a second.

## Alertmanager's peers

Peers share silences and what they have notified, but not alerts. Their status names one another only by gossip addresses, so the pager cannot find them there.
It takes a list, and sends to every address of each name. A page is delivered once one peer has it, so a peer that hangs delays nothing.
That would hide a dead peer, so listed peers are probed with an empty list of alerts.

I first made any refused page a trouble of its machine. But a trouble is a page, and each machine would have sent its own once the pager was back.

## 140,000 claims to settle

A gate answers an executor with the changes since it last asked. It walked them newest first, and let each overwrite the last, so the oldest won. An executor that heard of
an action's claim and its end in one answer kept "claimed". After 6 s it took the action for abandoned, and claimed to settle it. The gate ignored that, since the action
had ended, so nothing changed, nothing corrected the executor, and it asked again every second, for ever. The count therefore grows with the time since the storm.

`galewatch bench storm --scale 0.5 --duration 60`, on 0.5.0 with and without that one line changed, counted in the log that it read back:

| | Before | After |
|---|---|---|
| Claims to execute | 1,304 | 1,158 |
| Claims to settle | 31,097, on 318 actions, all after their end | 0 |
| Results that said "done" | 6,554 | 1,159 |
| Executors' entries in the log | 3,604 | 1,860 |

The executor's own tests handed it each action's present state, and never went through the gate's answer. `tests/executor/test_dispatch.py` does.
