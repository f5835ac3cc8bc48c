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

## Finer rules

The manual has the usual cases, and `native/table.h` and `evidence/facts/` implement these too. A series *owes* a healthy run from when it fires until it has had one.

- A new variant starts unknown while another server or address of the same series owes a run. If one server of an HA pair ends while it owes one, the other must show it.
- A newcomer that read healthy while the old series still read bad is a second exporter, and replaces nothing. Late copies of a replaced series count for nothing.
- A healthy series that had stopped before a failing one began, such as an idle GPU's, counts as its successor when it resumes.
- At 256 variants, a bad sample takes a healthy variant's place. The subject cannot be clear until `unknown_after_s` after the last sample that found no room.
- A series that is silent only because its samples lag keeps its run, since gaps count by the sender's `ts`.
- A sample that repeats the first of several with one `ts` starts a new run. So a file that is sent twice makes no run of its end and its start.
- A resolved alert supports an undo only after some series of its subject has gone on for `resolved_for_s` without a pause. A pause is a gap of over 5 s and 2.5 times the usual one.
- After an edit to another signal, the variant with the same labels owes the run. All variants do if the new signal was heard only under other labels, or `labels.signals` maps the old name to it.

## Finer rules for facts

- Two series that were heard side by side never end each other's facts. A successor can end one only if the old series has a stale marker or has repeated itself, since one that speaks only of changes shows nothing by its silence.
- A fleet counts as having second exporters until an hour after both were last heard.
- A subject that returns under a look-alike may be another machine of the same name. So a symptom pages `outlived`, unless the fact is stated again.
- A subject that joins in doubt leaves it by stating the fact under the labels that were lost. Past eight sets of labels, only a retraction ends the doubt.
