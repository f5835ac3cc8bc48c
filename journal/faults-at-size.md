# Faults at size

## The first question

The divided gate has met faults only on one host, where a killed process keeps its page cache and no link has a delay.
At ten times the brief's fleet, on 15 separate machines, does it keep every promise when the leader loses power in a storm, when machines with shards and deciders die, when zones are cut off or 40 ms apart, when a member is wiped, and when all lose power at once?
One host cannot carry that load beside other work, or drop unsynced writes. The first runs use `7efb93b6`, so that what they find can still be mended, and they are repeated on the final code.

## The question for the final code

Thirty times now seems to hold, so do the deaths, cuts and wipe also pass at that size, on 25 machines, and does its ordinary run pass the checker? The storm's faults, the distant zones and the loss of all power stay at ten times, the largest size that holds a storm.

## What came of it

[Scale](../docs/scale.md#faults) has the final code's figures. A machine that "dies" is first cut off and then loses power, so that its peers get no reset. The faults were timed from the load's start, and the checker was given the planned spans with a few seconds to spare.
The runs that lost the leader's power or all power kept their data on a disk that drops unsynced writes. In the others a dead machine kept its page cache.

| goal | result |
|---|---|
| The leader loses power at a storm's peak: p99 6 s, none missed | **Missed:** 10.0 s, though none was missed. The storm had twice the events, not ten times. There was no control on those machines |
| Two machines die in different zones; three that hold no log; one zone and then two are cut off; a member is wiped. None later than 15 s | Met at ten times, in one run with all four: the longest took 7.2 s, and the cut-off zones refused |
| Zones 40 ms apart: 0.5 s more at most | Just met: p99 from 2.30 to 2.80 s, and the median from 0.80 to 1.18. Patches' senders fell 18 s behind |
| All lose power: nothing lost, nothing twice | Met, also in an earlier run at five times. 32 of 5,388 actions were missed, and 6.6% were late, which the checker put down to the 17 s without a quorum. Only a hundredth of the events was read back |

- **The first run, at `7efb93b6`,** had the same deaths, cuts and wipe over 300 s. It kept every promise: none of 33,009 actions was missed, p99 was 3.85 s and the longest 9.5 s. The wiped member's log was ready 10 s after it started, and its gate 16 s. Whether it "delays nothing" was not told apart from the other faults.
- **Thirty times does not survive them.** Senders were held back from the first death, and were 150 s behind at the end. With two zones on slow machines there is no zone to lose. I stopped that run before its check.
- **Bug 3374 was very likely the load machines' clocks.** Now that they are measured, one pair was 55 ms apart, past the 50 that the checker had assumed, and no write has been out of order since.

### The machines decide the hard storm

The hard storm at ten times took 12.6 s at p99 at `a5c84206`, where the hypervisor took 6% during the burst. The final code ran on other machines, which lost about 20%, and was much worse.
In between, `e65c8a95` had damped admission's window, with only a model to show for it. So I ran the final code again without that commit, on the same machines and with the same seed. Without it, p99 was 16.3 s and not 27.2, the median 6.5 s and not 12.1, and 2.4% of actions were late and not 24%.
That is one pair of runs on machines whose speed changes by the minute, but both runs with the damping (27 and 35 s) were worse than both without it (13 and 16 s). So **it probably makes storms worse,** and it has shown no gain on real machines. It was found after the code was frozen and audited, so it stays. The next step is three alternating pairs, and then probably `git revert e65c8a95`.

### The long runs on one host

- **The hour of faults has no verdict, for the third time.** The host's load average was 100 to 300 throughout. [Two tries](judging-a-long-run.md) died on an unanswered request. The third, at 0.3 of the brief's size on `864f8b8a`, got no more faults after minute 35 because a machine was not ready within 60 s, and I stopped it at minute 53 to free its cores. Starvation fits, but that was not traced. It needs a quiet host for 80 minutes, and should have been given one first.
- **Two hours with no restart,** on `7efb93b6`: gates went from 378 MB at minute 30 to 585 at minute 120, workers from 292 to 469, and gateways from 142 to 204. Backlogs from starved cores caused much of that. It is **not level.** [What grows](what-grows-for-hours.md) is bounded, but takes over a day to fill, and no long run has the later fixes.

### Runs that I lost

Two starts at fifty times were wasted because processes of the run before still held their ports, and I waited for readiness without looking at the logs. The rehearsal on one host had started only one run, so it never tried the cleaning up.
