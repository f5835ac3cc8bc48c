# What replicas share

## The problem

Three look-alikes can be told from real incidents only by memory. With that memory switched off, the replicas acted on
787 of 787. The evidence is sent once, so a replica that loses a belief stays wrong, and votes only hide that until
enough replicas have lost it. Restarting one replica every 30 s from a checkpoint without its facts gave 380 wrong
actions in 791. Such a checkpoint is well formed, so a checksum would pass it.

## Options

| option | verdict |
|---|---|
| Share nothing, and trust checksums | Measured: the 380 of 791 above. |
| Share conclusions ("do not drain this host") | Not built. It would have all five draw one error, which was measured with the reasoner's correlation at 1: 35 wrong in 789, and 154 of 2,806 late. One reasoner alone had 42 and 173. |
| Take the majority's beliefs | Rejected on paper. Forgetting is the likely damage, and wiped machines copy each other's checkpoints, so those that forgot can be the majority. |
| **Share beliefs about evidence, and let the log decide** | Chosen. With the same damage: 0 wrong in 803, p99 2.14 s against 1.96 s undamaged, and 31% more reasoner calls, since a restarted replica asks again. |

With no damage, the runs with grafting on and off are the same to the last call. So grafting is a repair, and does not
make healthy replicas any wiser. If replicas sampled *events*, they would really diverge and
grafting would have daily work. That would be damage added in order to repair it, so every replica folds everything.

## Comparing at one prefix

Two workers are never at the same position. Stopping both at agreed positions would have put a cut into the hot path.
The peer instead waits until it has passed the asker, and leaves out the series that it has changed since. In the runs
without injected damage whose logs I searched (over 80 restarts at 60,000 events a second), no belief was ever repaired.

Conditions are left out of the distance. A run of samples proves that a condition fired, but nothing short of a scan
proves that it has not cleared since, so a delta for one could not be checked. The same gap remains in one place: a
delta saying "it was failing before the deploy" is checked for its runs, and not for a recovery between them and the
deploy. A false one holds a rollback back.

## Who goes silent

A distance is symmetric, so a bound on it would let one broken peer silence four healthy ones. A worker counts only the
differences that the log settled against it, and scales that share up to those it has not yet seen.

## What it costs

At 40,000 services a view is 208 KB, and takes 2.1 ms to make and 0.8 ms to compare, every 5 s. Rounds remove a fixed
256 series, so the contraction is linear (673, 417, 161, 0), where the model speaks of a constant factor.

## The distance

It is the sum of two parts. One is the number of series whose facts or deploys differ (`replica/repair/divergence.py`), which is 0 unless something was lost.
The other, from 0 to 100, is how far the workers' lossy summaries are apart (`exchange.py`). A worker grafts all of a zone's summaries once that is over half of `divergence_max`.
A belief's confidence is `1 - (1 - trust)^n` for `n` cited events. It is only for readers, and no rule depends on it.

## Contraction on 0.5.0

This is one run of `python -m benchmarks.beliefs.contraction`, on virtual time.
The distance from a whole replica before each round, with 2,042 series that have lasting beliefs:

| after | grafting on | grafting off |
|---|---|---|
| One false fact | 1, 0, 0, 0 | 1, 1, 1, 1 |
| Losing every fact | 521, 264, 8, 0 | 521, 518, 518, 517 |

A round removes up to 256. A worker past the bound runs its rounds with no pause between them.
