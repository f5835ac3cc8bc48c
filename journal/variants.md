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

### A late copy of a firing alert

A trial sent "resolved" and then a firing notification with the same `startsAt`, as a slow HA peer might, and the host was
drained. I left this as it is. That notification is the same as the one from an alert that fires again after Prometheus lost
touch, which must count. These were weighed, and none was built.

| option | verdict |
|---|---|
| Order by `startsAt` and `endsAt` | 0.4.0's fault: a failing host is undrained, and stays so |
| Ignore it for some seconds after the resolution, or until it is repeated | A true one then waits for `repeat_interval`. If that is longer than `resolved_for_s`, the failing host is undrained meanwhile |
| Ignore it only if the alert was never seen firing | It passes the trial, but not the case of a peer, where the first firing did arrive |

In that case the host is usually drained already, so the copy delays an undo. The manual states the limit.

## A pause before a run

Counting the gap before a run made a sender that reports each second wait 22 s after any pause of 15. An interval recurs and a
pause does not, so that gap now counts only up to the longest of the three before it, which is all that the buffer shows.

My test still failed. Gaps of 1, 16 and 1 s also look like a pair with an interval of 17 s, and whole seconds are just what a
missed scrape leaves. The middle gap is now bounded in the same way, by the one a turn before.

Two limits remain. With under four samples a pause looks like three servers' copies, so the run waits. And four or more
unlabelled servers that scrape close together now look like a pause, and need `scrape_interval_s`.
