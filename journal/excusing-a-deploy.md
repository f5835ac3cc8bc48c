# Excusing a deploy

## The problem

In an outage, 0.5.0 rolled back every recent deploy that failed. Only replicas can tell that a deploy is innocent. But their only way to say so
was a dismissal: four noes, a review after a minute and then after four, and four fifths to overturn it. A bad deploy that an outage had hidden would
wait minutes after the outage ended, by which time its 15 minutes might be gone.

## Where an excuse lives

| option | result |
|---|---|
| In the partition, as a kind of dismissal | The window and the pages are the arbiter's, and replicas would need a new message. Not built. |
| In the target's standing | Built. |

Replicas already hear of standings, and share `plan()` with the gate. So while an excuse stands they withdraw by themselves, and when it ends they
wait for newer samples and get the longer window, with no code of their own. Both ends move `settled_at`, which every vote must echo. That makes
a new episode, and the partition needs no word of it.

## How many votes

These are worked out from a 5% chance that a call errs, and were not measured.

- **Three noes excuse,** where four dismiss. Three replicas begin at once, so no reserve is needed. Three errors in a row have a chance of 1 in 8,000, and a wrong
  excuse ends as soon as its culprit is seen healthy.
- **Acting takes three ayes once any replica names a cause.** Otherwise two errors among the first three calls would roll back about 0.7% of innocent
  deploys. Now the first two answers must both err (0.25%), or three of five (0.12%).
- **Two workers end an outage.** Ending one only lets the replicas vote again, so it needs little. One worker's lossy sample alone would make pages flap.

An excuse outlasts a flap of its service, because each new vote is another chance to err. It ends after an hour in any case, since a culprit that has
gone silent is never seen healthy.

## Pages

One outage shows first under several names: a host, then its rack, then the fleet. A key for each cause could page dozens of times. One key for all
would hold back a second, unrelated outage. At first all causes within a minute shared one key, which left unrelated outages unnamed for up to 70 s. Now they share it only
if one touches a service that the other excuses, or if three have paged already.

## What failed

- I dropped an excuse at the next deploy. That left the target blank, so its `settled_at` fell back to 0, and votes that echoed the later position hid the
  right ones. An excuse is now ended, and kept for an hour.
- An excuse first closed on any three noes, fresh or not. In 19 of 32 such decisions of one run, one supporter or none was fresh enough to cite. It now waits for
  fresh prefixes, as an action does.
