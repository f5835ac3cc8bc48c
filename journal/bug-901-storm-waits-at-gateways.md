# Bug 901: a storm at ten times waits at the gateways, though no thread is full

**Found** by a model-run [storm on fifteen machines](ten-times-live.md): acknowledgements took 36 s at p99.

**Cause.** A window of 1.5 million unfolded events was divided among all 30 gateways, and senders used 20, unevenly. It grew only with the last second's throughput, which it had itself limited.
Each quarter of it was also watched with ten calls, so a million events cost 800 calls to gates and feeders.

**Fix.** Each gateway may have 300,000 events unfolded for each shard. Only when its frames take over 0.45 s to be folded, or it fills that window, does it scale its backlog by 0.45 s over the measured delay.
It watches at most ten times a second. Patches need no weight of their own, since the delay includes them.

| option | verdict |
|---|---|
| Stop while any frame is older than 0.5 s, and count nothing | Not built: everything that waited meanwhile would enter at once |
| One window for the cluster, from the log's positions | Not built: a gateway learns a position only by appending |
| A window for each gateway, scaled by its delay | Chosen |

**Test.** `tests/scale/test_pace.py` runs real windows against a model of the gates, with 1 to 30 gateways. A tenfold step that the gates can fold never waits.
At twice their capacity they fall about a second behind once, settle near 0.5 s, and stay over 90% busy. When an overload counted as over after 1 s of calm, 30 windows sprang open together and the gates fell 1.9 s behind again, so it takes 2 s.

**Cost.** If something other than events keeps the gates more than 0.45 s behind, the window falls to a sixteenth. That passes ordinary traffic, and not a storm.
