# What a prefix must include

**The rule.** An action must be admissible at the prefix that it names. Replicas vote ahead of the premises, so the gate enforces that: a supporter's prefix must include the last change to the premises.
The gate took that change to be where the last necessary witness began to fire, or the last patch. Premises can come to hold in other ways too.

**How it showed.** A hard storm at ten times, on separate machines, held senders back for 15 to 26 s. The checker found 28 of some 32,000 decisions inadmissible at their prefixes. All were admissible where they committed.
One was traced. Three instances of a service fired by timely samples. A fourth had fired long before, and read as unknown because its sender was catching up. A timely sample ended that wait 0.3 s after the prefix, and the row's `since` did not move.

## The family

| the premises come to hold when | the fix |
|---|---|
| A timely sample ends a series' wait for its backlog | The row's `since` moves whenever it begins or ceases to be behind |
| Time ends that wait | The same, in `expire`, which now has the position |
| A healthy pod ceases to count, so fewer witnesses are enough | When premises are first found to hold, the prefix must include the last change to each of their series that is not simply one witness |
| A new host shows the errors too, so they are no longer in doubt | No state changes, and a timer finds it. The prefix must include the round in which it did |

The first two also held for undos. The last two were found by asking what else can change with no new witness. `tests/gate/test_prefixes.py` has six scenes, and each failed before.

**A first try that was too strict.** The prefix had to include the last change to any series of the premises. But a rollback may wait in line before it is read, and a further instance that fires meanwhile is no reason to wait for another report.

**Cost.** Such a decision waits for one more report from its supporters. Two of the stored logs differ:

- In `rehearsed-backlogs-1173`, one blocked decision's premise has `since` 6533, where its backlog ended, in place of 2018.
- In `cluster-hard-storm`, one of 44 actions was taken in the round in which a new host's errors were noticed, on an older prefix. The recorded replicas withdrew their votes once they saw that action, so in a replay it is escalated, and later decisions have other numbers.

## The action that seemed wrong

The same run had one rollback that the checker called inadmissible outright, with "firing on 0 of its series". The guess was the same rule. It was not: no sample of that service had been 15 s late.
The checker gives that count when the only new host is well. That does not hold a rollback back if the host replaced a healthy one after the errors began.
The replaced host's last sample before the patch was a lone spike, dated before the deploy. Its next was healthy and dated 7 s before the move, but arrived after the patch.
The gate files a leaver's late samples, as the manual says, and the checker stopped at the patch. So the gate was right.
