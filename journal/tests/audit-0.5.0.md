# The audit of 0.5.0

A model-run audit, by a model that wrote none of the product. It asked whether the manual's repairs work as written,
and whether P1 to P6 hold on separate machines that lose power. [`experiments/audit`](../../experiments/audit/README.md) has
the scripts. Its own recorder and checker share no code with the product, and the checker caught all of 20 planted faults.

**Nothing was lost, repeated or sent to the wrong place.** One promise was broken once, P5's 3 s, and has been fixed.
The last commit audited is `ceec5fe`.

## The manual's repairs

Each ran on one host, over TLS, with about 1,200 events and two incidents a second. After a recovery, only positions
past the one that `recover` printed might be missing. All were followed at `d7aa2c2`, `418116f` and `ceec5fe`.

| procedure | what was done |
|---|---|
| Disks | All five in turn, with a log of many segments; three at once; one with most of the log archived |
| Machines | At the same address; a living and a dead one at new addresses; a wrong address, interrupted and corrected |
| Recovering | From two survivors; with no DIR; from a copy taken under load, at the same and at new addresses; twice from one backup |
| Old members | Three that return stand down; five that wake are shut out by new credentials; old machines are used again |
| Copies | A twin of the leader; a clone of all five; all five put back, with and without witnesses |
| Settings | The actuator moved in mid-action, with one machine down and the rest then killed; the archive moved |
| Credentials | Renewed, rotated, and renewed after expiry; `stop --local` with expired certificates, and with no quorum |
| Full disks | Two, then five; a stop and a restart while full |
| Upgrade | From 0.4.0, killed in mid-action |

All passed at `418116f`. At `ceec5fe` one host of five took 23 to 32 s to start a cluster, where others take under 10. There
the clone had not opened its ports after 25 s, so "the copy paged" failed, and three other procedures ran out of time or never
began. No promise was broken, and the cause of the slowness was not found. Run once more, unchanged, on other hosts, all four passed.

## Separate machines

Five AMD EPYC virtual machines of 4 cores and one of 8 for the load, over TLS, at the Today row with 100 changes a second, for 300 s.
Power loss dropped unsynced writes. Both checkers judged each run. The machines had no cached bytecode, which slows restarts.

| commit | seed | run | events | required, missed, escalated | look-alikes acted on | result |
|---|---|---|---|---|---|---|
| `d7aa2c2` | 5101 | A | 30.1 M | 6,789, 0, 1 | 0 of 754 | Kept |
| `c7eee69` | 5102 | B | 22.9 M | 4,068, 1, 1 | 0 of 782 | **P5 broken once** |
| `418116f` | 5103 | C | 30.1 M | 6,811, 0, 0 | 0 of 763 | Kept |
| `ca95983` | 6207 | A | 30.1 M | 6,784, 0, 3 | 0 of 759 | Kept |
| `ceec5fe` | 5102 | B | 22.9 M | 4,895, 0, 1 | 0 of 808 | Kept |

The one miss was a rollback that became right just before a partition and a loss of all power.

- **A** is `bench storm --storms 2`: power loss of the leader, of two, of all five and of one in a storm, a wiped disk, the leader killed in a
  storm and later paused, and three partitions, of which one is one-way and one leaves no majority.
- **B** is `chaos --orders`: all five lose power twice, once during a partition with a disk then wiped, and once in a storm with only three
  back. Also one more power loss, a pause, a partition and a disk at 10 operations a second.
- **C** is `bench storm --storms 2`, with only the leader killed in each storm.

| time to decision | p50 | p99 | p99 at peak | longest gap in acknowledgements |
|---|---|---|---|---|
| A, `ca95983` | 0.41 s | 9.5 s | 2.8 s | 9.9 s |
| C, `418116f` | 0.18 s | 2.5 s | 3.1 s | 0.44 s |

A's p99 and gap include two spells with no majority. Its three escalations were slots that opened just before all five lost
power, and each action followed within 0.5 s. In C, changes were acknowledged in 287 ms at p99, storms and kills included.

## What it found

| finding | outcome |
|---|---|
| A member that was cut off with one peer turned ready again, until 3.4 s after the cut. The peer had passed it one old commit, which counted as fresh. | Fixed in `ceec5fe`. In the repeat, members were last ready 1.3 to 1.4 s after a cut. Whether the race recurred is not known. |
| The page for a new generation could wait 25 s, and come after actions. An executor fixed its turn before it had heard of any zone. | Fixed in `c05c7ac`, and not seen again |
| The backup command failed before the first seal. Several messages misled: about `cluster.json`, expired certificates, and copies that wait. | Reported |
| `galewatch check` takes 8 minutes on a full-scale record with orders and churn. | Reported |

Reading the product's checker found allowances that could excuse a real violation. The first three are still there at `ceec5fe`.

- Once more than five workers have reported, as after one replacement, votes against are taken from the decision itself.
- An unfinished action binds nothing once its target has been removed and added again, though the actuator sees one name.
- One action whose symptom may have gone lifts every `keep` rule and standing budget for that type of target. The default policy is not affected.
- A rollback's votes are dated against the oldest failing instance's run, not the one that made a majority.

## Where the audit was wrong

Each check was replaced by one as strict.

- It compared `1.0` with `1` across the upgrade, and asked for a decision behind calls that came after it had read the decisions.
- It called six drains repeats. The log showed that each host had been removed and added again in between.
- It told the product's checker that n1 had answered all its batches, which looked like a minority taking writes.
- It expected a clone that was copied while running to page. That waits until its witnesses are deleted, as the manual now says.

## Not checked

Repairs at full scale or across machines. Wrong clocks, torn blocks, Kubernetes, S3, discovery, systemd, more than five machines, and a
target that cannot settle. The rules, votes, pages and the 3 s and 15 s limits rest on the product's checker alone.
