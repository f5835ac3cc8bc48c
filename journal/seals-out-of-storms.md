# Seals wait for a storm's end

**The problem.** On fifteen machines at ten times, a seal fell in mid-storm. It took over a third of the shards' CPU and a fifth of the dealer's for many seconds.
That was by design: a busy log called for an *early* seal, to keep restarts short.

| option | verdict |
|---|---|
| Seal less often as the fleet grows | Rejected. A dealer that is a third busy needs half as long to catch up as the log is long, so 30 s of log is already 15 s of a restart's 20 |
| Spread the writing over a whole period | Not built. A storm touches every row within a second, and then the fold has to keep them all anyway |
| Wait while a period has over 3 events a series | A fleet that is scraped every second would always wait |
| Wait while a period has 1.5 times the events of the calmest since the last seal | Any cluster whose load is still starting would wait, with cores to spare |
| **Wait while both hold, and for 30 s at most** | Chosen. No seal comes early while the first holds |

The rule reads only the log since the last seal, so gates agree wherever they started. In recorded runs at today's size an ordinary period has 0.6 million events, or 1.7 a series, and a storm's has 5.2 million.
The work that calls for an early seal rose from 20 events a series to 40, because an ordinary period is about 10.

**What it costs.** A gate that restarts in a storm may have 60 s of log to replay, until the next seal comes. A storm that begins just after a seal was started still meets it, which is why seals were also [made cheaper](packed-rows.md).
