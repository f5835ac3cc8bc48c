# Bug 901: a storm at ten times waits at the gateways, though no thread is full

**Found** by a model-run [storm on fifteen machines](ten-times-live.md): acknowledgements took 36 s at p99.

**Cause.** A window of 1.5 million unfolded events was divided among all 30 gateways, and senders used 20, unevenly. It grew only with the last second's throughput, which it had itself limited.
Each quarter of it was also watched with ten calls, so a million events cost 800 calls to gates and feeders.

**Fix.** Each gateway may have 300,000 events unfolded for each shard. Once its frames take over 0.8 s to be folded, its window is 0.8 s of the best rate that the gates have shown in the last 2 s.
It watches at most ten times a second. Patches need no weight of their own, since the delay includes them.

| option | verdict |
|---|---|
| Stop while any frame is older than 0.5 s, and count nothing | Not built: everything that waited meanwhile would enter at once |
| One window for the cluster, from the log's positions | Not built: a gateway learns a position only by appending |
| Scale the window by each delay, aim at 0.45 s, and close it at 0.6 s | Ran on fifteen machines, and let in only 3.5 million events a second. I had guessed that a busy gate is 0.3 s behind. Each long pass shrank the window, and the gates then stood idle |
| The best recent rate, times 0.8 s | Chosen |

`tests/scale/test_pace.py` runs real windows against a model of the gates. With 20 gateways, 6 million events a second, 0.5 s in transit and a pause of 0.4 s every 2.7 s, the third option passes 4.0 million and the fourth 5.8.

**Cost.** At twice the gates' capacity the model's gates fall up to 1.7 s behind once, and settle at 0.7 to 1.0 s. The third option held them at 0.5 s. Patches wait as long.
If something other than events keeps them over 0.8 s behind, the window falls to a sixteenth. That passes ordinary traffic, and not a storm.

**Since then** a lasting overload is [refused by the gates' lag](refusing-by-lag.md). That entry says what is left.
