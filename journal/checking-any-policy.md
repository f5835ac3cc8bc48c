# A checker for any policy

## The problem

The checker of 0.4.0 knew the default policy by heart: three signals, five actions, five rules, and seven numbers that a
chaos run could change. So it could not see that `exclusive` never held between two hosts, or that a budget on an action with
no undo limited nothing. It also copied the gate's reading of evidence (order of arrival, two deploys kept), and so agreed
with it where both were wrong.

## What it does now

It has its own structs for the policy language, and its own transcription of the default. For each series it keeps the
*whole* history in order of date, deploys and silences among the samples, and folds conditions from that. The product keeps four
samples and a summary. I chose the different method on purpose: a second reorder buffer would have repeated the first one's mistakes.

Whole histories are too much at 14 million events. A vectorised sieve drops a sample only deep inside a stretch of healthy, orderly
ones. On a storm at the Today row it kept 637,000 of 13.6 million. A property test compares sieve and fold with a
definition that keeps everything.

The price of the different method is that the product cannot always know what the whole history says. So the checker has *doubts*,
and asks two questions: may this be done, and must it be? Every doubt is a place where it is weaker, so each is narrow, and ends with
the series' next run. None arises in the benchmark: on one record of 0.4.0 the old checker found 2,757 required actions and the new one 2,756, with
the same p50 and p99.

The votes are recounted from the logged reports, and not taken from the decision.

## Cost

| judging one Today storm, on a busy 32-core host | wall | CPU |
|---|---|---|
| 0.4.0's checker | 15 s | 70 s |
| First version of this one | about 60 s | not measured |
| After the two fixes below | 31 s | 96 s |

The first version reviewed a target at every sample once any action on it had finished (326,000 reviews), and kept sets of states
as `enum.Flag`, whose `|` was 26 of 190 profiled seconds.

## What random policies found

Each seed is a policy, an inventory of up to nine hosts, and 400 s of flawed telemetry, with a person's orders on odd seeds and edits on every
third. A seed takes about a second. In the new gate and replicas, on their first day:

- The fold crashed when an edit gave a rule's name to a rule on another type of target, while needs waited under it.
- Replicas crashed on an action whose host an edit had removed.
- The deploy system's notice of the version that a rollback restored, which is routine, lost the page that says the rollback did not help.
- With runs longer than the buffer, an action was taken again on a run that began before it had finished.
- A half-done action with no undo gave its budget back unless it was on a host.

More disagreements were the checker's fault:

- It let a deploy clear a silent series.
- It dated a silence at the last sample, which rewrote what had been failing before a deploy. Only a new check saw this: that a need set aside as a
  look-alike is one. Before it, any decision counted as attention to a need.
- It required a rollback on samples from before the deploy, where the condition is not reset by one.
- It sieved out the healthy samples that tell when an undo on several instances may be taken again.
- It matched votes by call id, which two replicas can share.

The rest were places where the rules are silent, and became doubts: whether a host that is out of service already may be acted on past a budget,
which of several premises makes a version a failing one, and what the last good version is after a person's revert.

## The benchmark

I expected the new budgets to change the storm. They do not bind there: it has about 700 rollbacks against a limit of 4,000, and 376 throttles in all against
500 at once. So the workload for a seed is byte for byte 0.4.0's, and the two can be compared. Storm, seed 1, one run each, on a host with a load of about 20:

| | required | p50 | p99 | p99 at peak | calls an action | look-alikes acted on |
|---|---|---|---|---|---|---|
| 0.4.0 | 2,756 | 0.05 s | 1.96 s | 2.08 s | 8.9 | 1 of 296 |
| The new gate, as it first landed | 2,747 | 0.29 s | 2.37 s | 2.69 s | 8.4 | 0 of 296 |

Judged by the new rules, 0.4.0 counted 2,928 votes whose calls began before their episode or too long ago, and took 58 actions without a majority of those heard.

## Under churn

The checker kept one indexed inventory for each edit, which is 40,000 services a hundred times a second. Now it has one that changes in place, and
applies the log's patches to it twice: once while scanning, to tell which took effect, and once in the replay. Series must be numbered before the scan, so their
names come from the patches that clients *sent*. A logged patch that nobody sent is a broken promise anyway.

The benchmark's changes are drawn apart from its incidents, so a seed has the same incidents with any churn. A moved series is a new row of the feed with
the old one's rhythm and bad spans. Changes go in lanes that share no subject, because one producer that waits for each answer could not make 100 a second
(the median answer took 19 ms).

Random patches, on two seeds in five, found four more faults in their first 200 seeds:

- An undo on a host was never woken by the healthy samples of an instance that had just joined.
- After an inventory changed a version, a deploy back to the old one was rolled back.
- Votes that had been withdrawn still counted after their service changed group.
- Moving one instance made the gate forget a dismissal, and act on three votes to two.

Still slow: when a budget for the whole fleet binds with thousands waiting, each place that comes free makes the checker review them all. One chaos run at the
Today row took 7 minutes and 6 GB to judge.

## Where the rules leave room

The checker allows either answer, and requires neither, in these cases:

- A rate whose allowed values lie on both sides of a threshold, or that follows a late sample. A pattern's count at a late text, or with equal lines that came together.
- A silence from when it has lasted `silent_for_s`, until it has lasted 10 s longer beside values that came at most 5 s apart.
- For 3 s around the end of a late sender's wait, and for one more wait after a series was so late that it fell silent between two samples.
- A series that resumes after a stale marker, until its next whole run. A move that only a silent `up`, or `follow_exporters: always`, proves.
- An undo after an alert, if its exporter failed a scrape lately, or its host's other samples paused.
- A brake for `lifts_after_s` after too few may have been healthy, unless it was seen to block.
- `unknown` for an action that the gate may have aborted by itself.
- After an edit, or a deploy notice that is older than a series' last four samples, until that series' next run.
- A host that is silent or taken out already, under a `keep` rule.
- Which new instance takes a failing one's place, if several join.
- Whether a version was failing, if most of its instances had been unready for 30 s when it was replaced.
- A version that served only under another deploy, or was heard from only after the next one's notice.
- A rollback to a version that may be [unknown](../docs/rollbacks.md#verdicts). The checker also doubts one whose instances have several labelled
  series, retracted samples, or samples from while they were not listed.
- A rollback of a service that lists only `hosts`, if its [new hosts](../docs/rollbacks.md#new-hosts) may show no errors, are silent, or disagreed with the
  others on the version to go back to. If no new host has had a bad sample, and one has reported or was there before the errors, the rollback is forbidden. An ordinary move of a well instance counts as no new host.
  Whether a version was failing, if the last samples of a host that it left came late.
- A rollback across a deploy notice with no version, once a later deploy has come. It is forbidden if a service that lists only `hosts`
  reported in between, and the inventory did not change its version.
- Whether a veto stands again after a retraction, if a healthy run remains, or its kind has several premises.
- After a retraction, until that series' next run: whether it is unknown. A fact with over eight statements, or with repeats, until it is stated again.
- Whether a veto, or a place in a budget, has ended when no samples have shown that its symptom is gone.
- The end of a rollback's 15 min, once its errors have been put down to another cause.
- Where a zone has several workers: a no from a session that may have ended, and which of two that answer for one replica has its seat.

It refuses a record with unlisted pods, an edit of what a signal reads, a retraction of a rate or a pattern, or a rollback on a silence. It does not check that an attempt after the first has its approval.
It can wrongly fail a run in which a person undoes an action on a target that has healed and fallen silent, or has just returned to the inventory.
