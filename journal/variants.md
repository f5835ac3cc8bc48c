# Several series of one subject, and senders that repeat a reading

## The problem

0.4.0 dropped the labels that did not name a subject, so a host's healthy disk broke the failing one's run. It told HA servers
apart by batch, and so did nothing for a pair with no replica label, or for a recording rule that outruns its scrape.

## Variants

A frame has one more column: a hash of the other labels, a hash of the replica label, and the kind of sender. A series' first
variant is in its own row, and the rest are chained. C walks the chain, and stops only for one that it has not seen. I did not
give variants numbers in the catalog, since that would make every new pod label an edit in the log.

The servers of a labelled pair are variants too, which keeps their runs apart with no code of its own. But "a silent firing
variant leaves the subject unknown" would then make one dead Prometheus block every undo. So the two hashes are kept apart, and
a silent variant is forgotten if its twin has spoken since.

## How long must a run last?

Nothing in remote write says how often the target is scraped. These were weighed, and only the last was built.

| option | verdict |
|---|---|
| A fixed 15 s between readings | It would take 30 s to fire for everyone who scrapes each second |
| Count only changes of value | A counter of errors that rests at 50 would never fire |
| The longest gap within the run | Three copies 0.1 s apart look like three quick scrapes |
| **The longest gap, including the one before the run, and a floor for names with a colon** | Copies come close together, so the long gap is the interval. Prometheus reserves colons for rules, whose gaps say nothing, so those get 15 s unless the policy states the interval |

I first applied the gap rule to labelled servers as well. A test with two real Prometheus servers then never fired on three true
readings at uneven gaps. A labelled server is not a pair, so it is exempt.

Two cases remain that no rule on gaps can see: an unlabelled pair whose scrapes are nearly half an interval apart, and a rule
without a colon in its name. `scrape_interval_s` covers both.

## Alerts

An alert that fires again comes with its first `startsAt`, so ordering by `ts` put it before its own resolution. A notification is
now dated at its arrival. `startsAt` still serves one purpose: an alert that began before a deploy counts as failing before it,
although `group_wait` delivers it afterwards.
