# Settings in the log, and passwords out of it

## The problem

In 0.4.0 the actuator was a line in each machine's `cluster.json`. Moving it in mid-action ran the action twice: the new server was asked to
settle an attempt that it had never seen, said `void` as the contract demands, and got the second attempt. So the setting went into the log, and a
claim now names it. But the manual lets a URL carry a password and a query, and the log is readable with any `read` token and is never erased.

## Where the password goes

None of the rejected options was built.

| option | why not |
|---|---|
| Refuse such a URL, and have the operator place a file on each machine | `settings set` would no longer be one command, and the files drift as `cluster.json` did |
| Encrypt it in the log under the cluster's secret | Every archive would hold every password ever used, under a key that `machine rotate` changes |
| One file for each setting, `secrets/actuator` | After a move, the old actuator's attempts would be settled with the new password, or the new server would be sent the old one. A machine that was down cannot tell that its copy is stale |
| A new file for each value, named in the setting | Chosen |

The gateway hands the file to a majority before it logs `URL#credentials=NAME`. A machine that lacks a named file knows it, and fetches it. The file holds the whole
URL and must match the setting's address, so an `operate` token cannot point an existing password at a server of its own.

One trap: a new password is a new setting, so attempts in flight would be settled with the revoked one. The first idea was to
treat settings with the same address as one actuator. That is the double run again, for anyone who selects a backend with `?env=`. Only
a difference in user and password counts as the same actuator.

## What a busy target's 429 allows

The contract says that one (`id`, `attempt`) is never sent twice, and that only `void` allows another. So a 401, 408 or 429 is not simply retried:
the attempt is settled, and the void brings a new one. A target that cannot settle fails the action, as before.

An abort rides on `/settle` as an extra field. A new route was rejected because a target that treats every path but `/settle` as `/execute` would run the action again.

## Orders

Keys make a resent order harmless, but `curl` sends none, and a frozen gateway reads the request long after its sender has gone. Its socket
then holds the request and the hang-up together. The gateway drops an order whose connection has closed, with or without a key.
0.4.0 did this for `resume` alone, after a round trip to the leader. A stop should depend on nothing more than its append, so it waits 5 ms instead, for the event loop to read the hang-up.
With the check removed, the test of abandoned orders fails. With only the wait removed it still passes, since aiohttp happens to
take enough turns before it calls a handler. The wait stays, so that nothing rests on that accident.

A stop is answered from the log, so a gate may not have applied it yet. An executor therefore asks the log for its newest stop before every call but an abort, settles
included, since settling is what carries a drain forward. From a decision's commit to its call at the target, the median of 20 went from 27-28 ms in 0.4.0 to 41-45 ms (three runs
each, on a busy 32-core host). That includes the wait for gates' marks, which was not measured apart. With 1,000 drains at once, the medians were 0.9 to 2.8 s against 1.4 to 1.5 s: too noisy to tell them apart.

## A key in the path

I first logged every URL's path, and told the reader to keep secrets out of it. But chat and paging services give out URLs whose
path is the key, and 0.4.0 had kept those in a file. So a pager's path now goes with its password. An actuator's stays in the log,
where it tells two targets on one host apart.
