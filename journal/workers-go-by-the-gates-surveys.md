# Workers go by the gate's surveys

**Problem.** Some rules need the whole fleet: the clock of `silent_for_s`, a host's or a tenant's signs of life, and which exporters come in pairs. Shards merge surveys for these.
A worker with a slice took its own survey for the fleet's, which was [bug 2081](bug-2081-slices-judged-the-fleet-by-themselves.md).

| option | why, or why not |
|---|---|
| Give slices every signal | [Half as many bytes again](sliced-workers.md), and a host's instances are still in other slices |
| Let an open slot vouch for all that a slice cannot see | It did so for undos already. But without a vote the gate looks at an unproven undo only once a minute, so each waited for the other |
| Let a slice assume the best: log time for silence, and every subject in touch | A model would be called every 45 s for each dead host, and for every subject when monitoring fails |
| **Send workers the merged survey** | Chosen. A slice then reads the fleet as a shard does, and any new field of a survey comes along |

Only the last was built. An update carries only the newest survey, and the worker takes it after that update's events. So a worker that lags never holds samples that it has yet to fold against a later clock.
A whole worker takes them too, but still looks for signs of life itself, which is up to one survey sooner. No rule of the gate changed, and nothing more is stored.

The first plan missed services, whose signs of life no survey has, since a shard holds all of a service's instances. Adding them would change every seal.
So the first option is used for them, but only under a policy with an undo or a look-alike on a service's own signal. The default policy has none.

**Cost.** Each worker gets 8 bytes for each host and tenant at each survey, which is every 3 s under the default policy. Encoding, decoding and copying one took, as the median of five runs at a load average of 99:

| hosts | tenants | bytes | µs |
|---|---|---|---|
| 80 | 16 | 1,476 | 24 |
| 10,000 | 2,000 | 96,711 | 34 |
| 100,000 | 20,000 | 960,713 | 837 |

A slice no longer takes surveys of its own. One with under 50 subjects used to count silence by log time, so where heartbeats are sparse it may now lose its head start of one call.
A large cluster was not timed, and nor was 0.8.0 beside it.

## The design in outline

The manual leaves these details out. They describe 0.10.0.

The dealer surveys the shards every five seconds. In a fleet of over 100,000 services it does not wait for their answers, and shares them a second later, or two if a host or a tenant has an alert. A missed heartbeat fires that much later.
