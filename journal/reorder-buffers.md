# Reorder buffers

## The problem

0.4.0 took samples in log order, and dropped a Prometheus sample that was not its series' newest. Trials showed what that
costs: one row sent three times drained a host, one sample from a wrong clock hid all later ones, and samples out of
order made runs that never happened. Edits and retractions had machinery of their own (precedents, heirs, and sequels
that a gateway read from the log), because the fold kept no samples.

## The design

Each variant keeps its last four samples in order of `ts`. Each condition has two machines: one that has taken what
left the buffer, and one that has taken the buffer too. Any loud sample replays the buffer, so being late is not a
special case. Nor are a deploy, which is a marker that the replay crosses, an edit, which replays from "unknown", and a
retraction, which blanks samples and replays.

C files quiet samples alone. That is sound only if the samples that it drops could not have moved the first machine, so a
row is quiet only while its whole buffer is.

| choice | why |
|---|---|
| 96 bytes a row, not 64 | Four times and four values fill 64. A sample from a fast clock is ordered by its arrival but repeats by the `ts` that was sent, so each also has a 4-byte hash of that. The newest time with a value and the variant take 16 more |
| No positions in the row | They would make it 128. Python knows those of loud samples. For the rest, a retraction carries the log time at its last position: a sample dated later must have come later |
| A firing row is quiet only on one side of its threshold | "No action on samples from before the last one finished" needs the date of the newest whole run. With one wide range, that run left the buffer unseen |
| A healthy row stays quiet on both sides | Otherwise latency that hovers at its clearing threshold would cost Python for ever. At first I let four healthy samples vouch for a longer run. The checker's random policies then showed an action repeated too early with `samples: 6`, so C now counts such runs end to end |

## Numbers

CPU time with 240,000 series, in runs of 4,000 events, on a shared host. The same script drove both releases.

| | 0.4.0 | now |
|---|---|---|
| All healthy | 11 ns an event | 22 |
| All healthy, 2,400 series | 8 | 11 |
| The same, with four variants each | | 26 |
| Half the traffic is one series, of which 1 sample in 100 is bad | 47 | 410 |
| That series flaps at every sample | 1,695 | 5,965 |
| A checkpoint | 4.9 MB | 24 MB |

A lone bad sample is the dear case. It was two steps in Python. It is now about six, since it must leave the buffer and then
the first machine's run, and each step replays four samples.

## What I got wrong

**Coming back from silence.** My first version stepped a woken series in Python until "unknown" had left its buffer, and
kept its machines for ever, to remember since when it was clear. A wake cost 19.7 µs an event against 4.2. After any outage of
two minutes that is every series at once. Now C files the start of the healthy run, the run is final as soon as it is whole,
and one integer remembers where. The whole fleet takes 5.9 s of CPU, against 4.5 in 0.4.0, and leaves no objects behind.

**Storms.** I had priced quiet samples and forgotten incidents. A profile of a storm at today's size showed the gates
saturated, with 15% of their time in the fold. Each change of state took seven steps: three for the run, and four for it to
leave the buffer. Now the track keeps a copy of the buffer as soon as the run is whole, C goes on alone, and the first machine
catches up from the copy when something next happens. A sample that comes in order no longer replays the buffer. Firing and
clearing one series went from 396 to 167 µs, and asking for its reading and date from 29 to 8. I had also kept the machines of every
series that ever fired. They are now dropped 15 minutes after it clears.

**Exact dates.** I expected the date of the newest run to equal that of a model which keeps every sample. The first random
streams showed otherwise: a late sample that breaks the newest run uncovers one that C has dropped. The fold then gives an
older date, which can only delay a repeat, and the test asks for that. States agreed with the model on 70 seeds at each of three
run lengths, once it too treated a recovery straight after silence as final.

**An edit forgot a failure.** Raising `samples` replays the buffer from "unknown", and a deploy before the longer run was whole
found nothing failing, so a rollback to a failing version was allowed. Keeping the state "firing" would act on a run that the
operator had just called too short. So the unknown machine inherits only when the old one fired, which is what a deploy asks, and its
next whole run ends that.

## A file that is sent twice

Four samples cannot tell every repeat. Rows 81, 5, 6, 7, 8, 82, 83, all of one second, drain a host when they are sent twice: 81 has
left the buffer, and is not older than what is in it. So do rows that are dated ahead of log time, since they count from their
arrival. Both follow the contract, which tells repeats among the last few, and I changed neither.

| option | why not |
|---|---|
| Drop a sample that is as old as the oldest of the four | A sender that dates a batch with one time would lose all but its first four samples, and a failure with them |
| Drop one whose `ts` as sent is older than those four | After a fast clock is put right, every true sample is older. That is the fault that the buffer was built to end |
| A deeper buffer | It moves the limit to a longer file, at 20 bytes a sample for every series |
