# Retention

Evidence grew for ever. A model-run tester measured 105 MB a host a day from unfiltered node_exporter, on each of five disks. An archive moved that, and nothing deleted it.
Deleting cannot be undone, so the design is mostly about who may say that a segment can go. The rivals below were argued, and not built.

## Who decides

| option | verdict |
|---|---|
| Each member, by its clock and its copy of the setting | One wrong clock, or a member that missed a raise, deletes the archive's only copy |
| Each member, after a linearizable read | The setting can be raised between the read and the deletion. Peers also take the gap for a loss, and repair it |
| The ledger reads the setting's record | My first plan. But only a gate knows a repeat: a late copy of "one hour" after "one day" would delete 23 hours |
| **Proposals that the ledger judges where they land** | Chosen. A record that names the setting only suspends expiry, until an executor has relayed its gate's value from that position or later |

So a stale proposal is harmless, and a raise holds from its own position, before it is acknowledged.

## How old a segment is

Names have no time. Keeping each segment's end in the ledger would add about 3 MB to every snapshot at 100,000 segments, with retention off too, and old data has none.
So the leader reads a segment's last entry, and bisects. In a steady state that is a few reads for each segment.
Age must hold by log time, which three wrong clocks can drag forward, and by steady time, which they cannot. The cost is that an outage of all members does not count.

## Seals

The oldest kept seal is up to 23 hours old. Keeping what every seal needs would turn one hour into a day. So the two newest hold the horizon back, as they do the archive,
and older ones are forgotten as it passes. If the gates stop sealing, nothing more expires.

## Not mistaking it for a loss

| who could | what prevents it |
|---|---|
| A restarted member, whose snapshot is from before the deletion | The file `expired`. Waiting for the next snapshot would delay each deletion by a segment, and for good on a full disk. Ending a segment at each expiry would make each one cause another |
| A wiped member that has yet to read that far | Peers give their horizons with their holdings. That excuses a gap, and deletes nothing |
| A recovered backup, whose markers outlive their segments | A note in the archive, written before each deletion |
| A worker with a very old sighting | An expired entry proves nothing either way, and is passed over |

A copy of a cluster shares the original's archive, and nothing tells a recovery from a drill beside a living original. So no generation deletes what an earlier one archived.
That leaves files behind after a recovery, which is the lesser harm.

`Expired` is a kind of `Unavailable`. Every reader already survives a dead archive, so a reader that nobody adapted waits or does without, and does not crash.

## Days left

A fitted line takes one large file for a trend, and so it does each rise of a level disk's saw-tooth. The forecast takes the lesser fall between the low-water marks of a window's thirds.
I expected that to silence any saw-tooth. It cannot silence a rise that would fill the disk within six hours, since nothing tells that from a flood.

## Tests

- `galewatch simulate retention`: seed 371 of 600 found [an older bug](bug-945-marks-keep-a-full-leader.md). Four planted bugs are each caught by seed 0 or 1. Its gates are stand-ins, and it has no archive.
- `tests/system/test_retention.py` uses the real minimum, and makes the processes' clocks leap through a `sitecustomize`.
- `experiments/retention_soak.py` is the run on real clocks. With `--archive` and the real minimum of an hour, it ran for 127 minutes at `39ed4a00` on a crowded host, and passed.
  Through 138 kills, freezes and wipes, the peak of the last third of the time after deletion began was 0.97 times that of the first, about 1.5 GB for five disks. The last wiped member rejoined.
  Other work filled the host's disk in the last two minutes. The data fell by half just then, which was not traced.

## Finer rules

The manual leaves these details out. They describe 0.10.0.

One archived seal is kept for every 43 minutes. An archive that you unset, or are still moving from, holds part of the log, and so loses its old segments too. Nothing is deleted from one that a move has finished with.
After a recovery, what earlier generations archived stays, even where a move has copied it, since the original cluster may still need it.
