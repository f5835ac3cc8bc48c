# One shard of five, at ten times

**The problem.** On fifteen machines a storm filled the members' 8 cores, and five shards took 3.0 of them.
**The result is about 7% of a shard in a storm.** At the ordinary rate the total was within the noise.

The messages to one shard of five were recorded once, from a hard storm that was tiled ten times and cut into frames of 3,000 events. That shard alone then replays in 8 s.
Each change was raced in three or four runs, at load averages of 73 to 144. All kept the digests of the shard's news and of its seal.

| change | time, against that before | kept |
|---|---|---|
| Renumbering prefetches slots, and does not branch on the signal | 0.35 of renumbering, and 0.97 of the shard | Yes |
| The fold begins its prefetching afresh with each pass. Rows after a patch have no numbers yet, so a hundred went unfetched | 0.95 of the fold in a storm, 0.92 ordinarily | Yes |
| The compiler makes a copy of the fold for plain events | 0.95 of the fold in a storm, 0.98 ordinarily | Yes |
| Series' dates are fetched 128 at once, and the look for silent hosts does not branch on who was heard | 0.43 to 0.64 of those kernels | Yes |
| A survey takes instances in pieces | 0.87 of a survey, but from 0.55 to 1.12 | Yes |
| A late sample is filed without NumPy | 5.4 µs to 3.3, in a loop of its own | Yes |
| Each group's voters are counted once for a seating. Spans with no strays are passed over. A few instances are renumbered without NumPy | Not measured: the tiled log has few workers and strays. Those functions had 1 to 2% each on the cluster | Yes |
| Fetch rows as non-temporal, to spare Python's cache, or only into the second level | 1.02 and 1.06 of the fold | No |
| Fetch a row's last line with its first. Fetch routes again just in time. Shift a trace without `memmove` | 0.99 to 1.01 of the fold | No |
| Plan 64 or 192 samples' rows at once, with no pipeline | No better than the second change | No |
| Keep the sample in registers. Unroll the row's prefetches | No better than the third | No |
| `bisect` in place of NumPy at each pass, and no hashing of a watched need | Nothing that the race could see | No |
| Keep glibc's freed blocks, as the feeder does | As many page faults | No |

**A wrong guess** was that renumbering waited only for memory, as its comment said. It was one mispredicted branch that kept the misses from overlapping.
The fold has no such branch. About 45% of its samples are in prefetching, and the rest are spread evenly over its rules. It is still [several times its floor](the-folds-roofline.md).
Reviews, verdicts and patches are over half of a shard, and none of their lines of Python has 1% of it. They were left as they are.
