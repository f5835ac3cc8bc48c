# Honest votes

## The problem

0.4.0 added up every answer that a replica ever gave, and kept votes for as long as the question looked the same. That made it
fast, and trials showed what it really was. Two quick ayes, repeated, beat three slower noes "4 to 3". An undrain committed on votes
that were an hour old, and formed while the host still failed. Votes about a blip carried another incident 810 s later.

The rule is now: one vote for each replica, whose call began after the first sample of the run and at most 60 s before the commit.
That forbids three of the four [head starts](head-start.md): at the deploy, through a drain's whole life, and behind a look-alike.
Only the run itself is left, and the hold-down once the host has recovered.

## What was compared

`experiments/honest_votes/compare.py` runs the real gate and replicas on the benchmark's fleet in virtual time, with three seeds of 120 s:
about 4,000 actions ordinarily, and 9,300 in a storm. Times are p99 in seconds, from the slot's opening, in steps of 0.1 s. Calls are for each action.

| | ordinary | storm | its rollbacks | its undos | two down | calls, ordinary and storm |
|---|---|---|---|---|---|---|
| A second group for drains and throttles, as in 0.4.0 | 2.1 | 2.1 | 2.3 | 2.0 | 4.1 | 8.9, 7.7 |
| **A second group for their undos too** | **1.8** | **2.0** | 2.3 | 1.5 | **3.4** | 9.3, 8.1 |
| No second group | 2.5 | 2.7 | 2.4 | 2.0 | 5.0 | 7.8, 6.1 |
| No head start | 3.2 | 3.2 | 3.7 | 3.3 | 5.3 | 7.2, 6.9 |
| A first line of two, not three | 2.1 | 2.2 | 2.5 | 2.4 | 4.4 | 8.6, 7.5 |
| A lead of two or a total of three, not any majority | 2.4 | 2.5 | 3.1 | 2.6 | 6.7 | 9.1, 7.7 |

Each row differs from the first in one thing. A second run of the first eleven cells, with other draws, moved them by up to 0.1 s, and the
columns for one kind by up to 0.4.

- **Any majority of two or more acts.** The stricter rule was there to keep errors off look-alikes, and the gate now checks the declared
  ones itself. So today it buys nothing, and costs 0.4 s, or 2.6 with two machines down. This must be weighed again when replicas judge
  undeclared causes: a model put "two alike" at 0.67% of innocents, and "three alike" at 0.12%.
- **Undos get a second group.** They used to be free, since their votes were cast long before. It is 5% more calls.
- **Dismissing takes four noes.** With three alive, three errors at once come about once in 8,000 needs, which is a missed action in
  every fifth storm. So fewer than four must say no twice.
- **A need that stays blocked is not reasoned about again** until it is freed. Renewing each vote every 45 s would cost, for 8,500 blocked
  drains, about 400 calls a second for as long as the budget binds. The price is a reasoner's latency when a budget frees after a minute.

## What it cost

I expected about a second at p99. Against 0.4.0 on a quiet host (three seeds of 60 s, alternately) it was 0.1 to 0.5 s ordinarily, and between
nothing and 0.3 s in a storm, with 7 to 18% fewer calls. The slowest hundredth were always sudden symptoms on fast series, which never had a
head start. The median is what paid: 0.06 s became 0.3 to 0.4 in a storm, of which [marks](marks.md) are up to 0.1.

Rollbacks are now the slowest kind, since only five replicas read a service's series.

## A wrong guess

I ended a dismissal whenever the premises lapsed. The checker then moved one instance of a service, so that they lapsed for a moment, and the
action won a fresh vote 3 to 2. A dismissal now lasts until the symptom has gone from every series.
