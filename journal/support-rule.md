# When votes are enough

## The problem

Five replicas each take a lognormal time (median 2 s, p99 8 s) and are wrong 5% of the time. A rule that waits for
more votes is slower, and one that waits for fewer acts on more look-alikes. The goals were a p99 of 3.5 s in a
storm, where a head start is short, and at most 0.5% wrong. No known rule met both: "first two alike" is 3.6 s and
0.74%, and "a lead of two, or three alike" is 4.5 s and 0.33%.

The baseline also missed actions. In 10,462 required actions it dismissed one that was right, escalated four with
four replicas alive, and missed two more with three alive.

## Options

`python experiments/support_rules/compare.py`: 200,000 slots a cell, with no head start and no system overhead.

| rule | p99 s, 5 / 4 / 3 alive | calls | wrong, 5 alive | 4 | 3 | 5, 20% correlated |
|---|---|---|---|---|---|---|
| first two alike | 3.63 / 4.51 / 6.52 | 5.00 | 0.74% | 0.76% | 0.79% | 1.58% |
| lead of two | 4.92 / 6.88 / 8.26 | 5.06 | 0.28% | 0.27% | 0.30% | 1.18% |
| three alike | 5.05 / 7.38 / 10.57 | 5.01 | 0.11% | 0.11% | 0.10% | 1.05% |
| lead of two, or three alike (baseline) | 4.53 / 6.64 / 7.73 | 5.01 | 0.33% | 0.32% | 0.34% | 1.23% |
| ... eager | 3.76 / 4.55 / 6.20 | 5.30 | 0.33% | 0.33% | 0.30% | 1.25% |
| ... patience 2.5 s | 3.65 / 4.52 / 6.55 | 5.00 | 0.56% | 0.68% | 0.78% | 1.42% |
| ... patience 3.3 s | 3.72 / 4.53 / 6.57 | 5.01 | 0.44% | 0.57% | 0.72% | 1.32% |
| **... patience 3.3 s, eager** | **3.50 / 4.23 / 5.78** | 5.30 | 0.37% | 0.47% | 0.54% | 1.29% |
| ... patience 3.0 s, eager | 3.49 / 4.21 / 5.77 | 5.30 | 0.41% | 0.52% | 0.58% | 1.33% |

*Patience:* once a slot has been open that long, any majority of two or more carries. *Eager:* as soon as the votes
are split, replicas that have answered reason again, and do not wait for the slowest.

## The choice

Patience of 3.3 s, eager. It is faster than "first two alike" with half its wrong actions, for 6% more calls.

The guess was that patience would be the gain, since a look-alike has usually collected its objections by 3.3 s.
It helps, but it buys time with wrong actions. Eagerness was an afterthought and is nearly free: the slow tail is a
split vote waiting on the slowest of five calls, and a fresh call from an idle replica usually beats that one.

Two wrong actions seen in live runs were both carried three to two, which suggested dropping "three alike". With
patience and eagerness it hardly matters: 3.51 s and 0.35% without it, and with a head start 5 wrong of 2,563
against 4. It stayed.

## With a second group

Splits are over half of the decisions that still take over 1.95 s, so a patience of 1.7 s was tried, with the real
gate and replicas (`experiments/head_start/compare.py shipped patience-1.7`, 18 seeds). It took those decisions from
0.51% to 0.48%, and wrong actions from 9 to 11 of 5,757. That was too little for a change to what the gate decides.

A second group's votes join the same tally. The rule wants two *machines* among the supporters, where it used to
want two replicas, because one worker may run a replica of each group on the same beliefs.

## Dismissals

A wrong dismissal is a missed action, since its review comes a minute later. At a lead of three, the first three
answers are all wrong once in 8,000 slots, which the baseline's runs duly showed. A lead of four makes that once in
160,000, and costs look-alikes about one call more. It does not slow any action.

## Never a new throw

A review that starts from nothing gives every look-alike a fresh 0.3% chance, for ever. So the gate keeps each
replica's counts for as long as the question is the same, and a review adds to them. The tally is then a random
walk with a strong drift, and its chance of *ever* crossing is about that of the first round. The question changes
only when a belief behind it does, which a proposal names as its `basis`.

Dissent counts even from a replica that has died or not yet reported. Otherwise, with five early votes standing,
the first two ayes to be refreshed would carry the action against three noes.

## What votes cannot do

With a fifth of the errors shared by all five replicas, every rule is wrong at least 1% of the time: 20% of 5%.
That is why safety rests on the gate's own checks, and only look-alikes rest on votes.
