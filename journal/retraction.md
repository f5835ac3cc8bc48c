# Taking evidence back

## The problem

"Drop exactly the beliefs that have no other support" needs the other support. The fold is fast because it never looks at
a sample that changes nothing, and those samples are precisely the other support.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Refold the log without the retracted events | Exact. At the measured 520,000 entries a second, a day of log takes three hours, and the gate can do no IO. |
| Keep each series' last few samples | A write for every event, in the gate and in the replicas, to serve a rare command. Old ranges would still be out of reach. |
| Make every touched condition unknown | Safe and simple. It also drops a condition that a thousand later samples support. |
| **The gateway reads the samples that follow the range, and puts them in the record** | Chosen. The gate stays a pure fold, and gate and replicas run one function. |

My first thought was to scan backwards from the head. But a belief such as "it was failing before the deploy" needs
support from before the deploy. The samples just after the range serve both cases.

## Facts

A gauge can restate `burn_in` every few seconds for years, so its history has to be cut. What is cut leaves a *doubt*
with a range, and a replica that falls back on a doubt holds the action back. A test compares 100 random histories with
the log less its retracted events: the belief is exact, or else a doubt.

That nearly failed when replicas began to reason ahead about "what if this look-alike ends?". The prepared answer is
used once the fact is gone, and a fact replaced by a doubt looked gone. I found it by reading the merged code. A doubt
now counts as another belief, and `test_replicas_in_doubt_about_a_fact_hold_back` covers it.

## Delivery

The feed carries samples, and a retraction must fall between the right two. Instead of a second path, the gate ends every
worker's session, and workers read the record from the log as they do after any gap. It also means that no vote from
before the retraction can count unchecked. In a chaos run with six retractions, none of 632 required actions was missed.

That did not last. A script that retracted 250 hosts' evidence, five a second, kept every worker reloading its beliefs, and an unrelated
drain took 48 s. By then edits travelled in the feed at their positions, so a retraction now does too, and voids only the votes that read its series.

## A wrong guess

I expected `why` to find a premise's samples in under a second. On a loaded host, scanning 60 s of log took 4 s, since
a quiet series never fills its quota and so the scan runs to its end. It now looks for 12 samples within 45 s. An index
by series would fix it, at a cost on every event.
