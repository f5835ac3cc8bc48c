# Lag must not make work

**The problem.** In [a hard storm at ten times](ten-times-live.md), the arbiters stayed at a whole core for 14 s, and 230 actions were missed or escalated. Replays had said that they would just keep up.

**The result.** An arbiter that is behind no longer judges the same slots again and again, so in the small reproduction it keeps committing. **It is hardly cheaper when it is not behind,** so a p99 of 4 s at ten times is still out of reach.

## Reproducing it small

The load was `galewatch bench hard-storm --duration 40 --seed 10801`, with `GALEWATCH_PROCESSES=shards=2,workers=2`. A hook made each arbiter sleep after every message, in proportion to the CPU time that it had taken.
The five zones were slowed unevenly, as real machines are. These are single runs on a crowded host, with gauges of 35 to 44 ms.

| arbiters slower by | code | p50, p99 s | missed or escalated | later than 15 s | promises | load average |
|---|---|---|---|---|---|---|
| 9 to 13 times | Before | 3.2, 13.2 | 2 of 2,287 | 0.2% | Kept | 38 |
| 13 to 18 times | Before | 19.0, ∞ | 109 of 2,238 | 69% | 18 actions broke the 15 s | 60 |
| 13 to 18 times | The first two changes | 7.9, 21.4 | 2 of 2,293 | 2.8% | Kept | 71 |
| 9 to 13 times | All five, with all other changes up to `6580af69` | 2.9, 7.5 | 0 of 2,258 | None | Kept | 66 |

In the second run, the arbiter looked at needs 9,700 times in seven seconds, and made 64 decisions. In the third, events still waited 19 s at p99 to be stored. I did not trace its two escalations.

## What multiplied

A vote counts only if its worker's prefix is under 2 s old, and workers follow their own zone's arbiter. The quickest zone comes back under 2 s first. Each of its reports then woke every waiting slot, though one zone can seldom carry a vote.
All five arbiters do that work, so it held the second zone back, and the slots ran into their 13 s. Each further vote had its slot judged again too.

Executors' turns are half a second apart, and they repeat a record after a second. In the first run an action had about six claims and two results.

## Each change by itself

Ratios are of the arbiter's CPU time against the row before, with the variants sharing one core, once each, at load averages of 43 to 119. Ignore differences under 3%.
The *late* tape is the third run's storm. The *tiled* one is a hard storm copied ten times, with little lag and no renewals.

| change | late | tiled | other gain | its cost elsewhere |
|---|---|---|---|---|
| A slot is judged again only when two of its voters' machines are fresh (`arbiter/prefixes.py`) | Not raced | 0.99 | It aims at looks that took 15% of the first run's storm. The same 2,500 decisions took 10,800 looks in place of about 26,000 | A slot may find later that a budget has filled. The tiled tape has 0.3% fewer decisions |
| In a storm, executors' turns and repeats wait for the measured lag | Not raced | None | In a model with 1.8 s of lag, 2 records an action in place of 8 | A dead zone's turn then passes up to 3 s later |
| A renewal goes to the other executors, and into no row | 0.99 | 0.99 | The history gets 9 MB in place of 11 | An executor that lists its work afresh misses the last renewal |
| Tallies are kept apart from cases, and filed by one dictionary update | 0.98 | 1.01 | | One more table in a seal |
| Polls pass through unopened | 0.98 | 0.99 | | |

The last three leave the decisions the same bytes. Together they give 0.96 on the late tape and 0.99 on the tiled one.

## The floor

The storm has 26,500 decisions in 10 s, so one thread has 377 µs for each if it is never idle. The tiled tape takes 260 µs on a quiet core, and 345 to 410 on a crowded host.
It understates the work: only 12,400 of its 21,900 actions end within it, and it has no sockets. So the arbiter needs about a whole core on average, and more in a wave.
Once it is 0.8 s behind, gateways hold events back, and that wait is most of the time to a decision. Apart from decoding the shards' news, at 8%, no line has 2% of its profile.

Fifteen machines then ran the storm at `026e3f18`, with a gauge of 55 ms. The arbiter was still full from second 18 to 34. Events waited up to 8 s, against 11.5 s in the run before.

## Wrong guesses, and what was not built

- **I expected a fifth from the last three changes,** from their lines' share of the live profile. No tape shows that. None has ten times the fleet together with lag, which is where they should matter most.
- **The median delay of claims was a poor measure of lag.** With two zones dead it counted their turns, and the last claim came after 1.85 s in place of 1.15. The lower quartile leaves those turns out.
- **A changed arbiter cannot replay a log exactly.** One decision fewer renumbers every later action, and the recorded claims then name other ones. So the first change was judged live.
- **Deciders in several processes were not built.** They are the only remedy that I see. But members already use about 7 of their 8 cores when the storm begins, so deciders probably need larger members too.
