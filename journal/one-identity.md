# Telling a machine from its copy, and a restart from a restore

## The problem

In 0.4.0 a member was whoever held its files. The trials showed three results. A follower's folder, copied and started
for staging, took 4 of 50 production drains. A copy of all five acted on production under production's next id. And
after an improvised recovery, three old machines came back and acted as a second cluster.

A restart must need no person and take no longer, so nothing could be solved by asking, or by a lease.

## Twins

The options were reasoned through, and only the last was built.

| option | why not, or why |
|---|---|
| A lease on the name, in the log | A restarted machine waits for its own lease, and elections cannot use it |
| The greeting names the caller's address, which is compared with the known one | It misses a twin that claims the *same* address. The executor listened on no port, so a copy on the same host would claim while its log failed to bind. It also refuses the chaos run, whose machines know one another by their proxies |
| **Dial back** | A server that is greeted by an unknown instance dials the address that it has for that name, and sees which instance answers. One mechanism covers another port, another host, a moved DNS name and proxies |

The supervisor answers the dial, since it is the one process that is up whenever any other is. Asking the log process
would have cut off a gateway whose own log was restarting. If nothing answers, the caller is refused: letting it in would
admit a twin whenever the real machine is down.

Refusing the twin's calls was not enough on paper: a leader would keep its old *outgoing* connection to a predecessor
whose DNS name had moved. So a process keeps one instance for each name, in both directions.

Machines that were added later are in nobody's `cluster.json`. The gateway writes the log's roster to a file for the other
processes. A name that is in neither is taken at its word, because a learner must get in before the roster has it.

## Generations

A generation's stop goes in **before** the leader's opening tick. After the tick, a leader could commit the tick, which
makes its followers trust their disks, and die. The evidence of the restore would be gone and the stop never logged.

| question | chosen | why |
|---|---|---|
| How many deleted witnesses? | A majority, not all five | Three restored disks and two stale ones lose entries just as silently. Any quorum then includes a restored voter, so a flag in the vote tells even a leader whose own disk is sound |
| How many changed addresses? | A majority, not any | Fewer cannot elect a leader without the original's members, which refuse them as twins. And one stale `cluster.json` must stop nothing |
| Its number | The Unix second | Counting gives the same number twice when one backup is restored twice |
| What handshakes carry | The generation of the last `recover` | It is known before the log is read. The other two causes leave no old members behind: a restore needs all five to report, and a copy dials other addresses |

A machine stands down only on the answer to its *own* dial. Otherwise a staging copy with a later number could stop
production by calling it.

## What it cost, and a wrong guess

I assumed that the supervisor could import the gate's `Stop` record for free. It pulled in NumPy, whose BLAS threads took
3.4 s of CPU on a 32-core host, against 0.33 s for all of 0.4.0's imports. Five killed machines were ready again in a
median of 3.8 s, against 2.1 s, though the host's load differed (71 and 46). The supervisor now has its own four-field copy
of the record. With the two releases taking turns on a loaded host, seven times each, the median was then 2.0 s
against 1.6 s. Nothing waits on a timer. The gate and the gateway each take about 0.2 s longer to import than they did.

A bundle has a digest in place of the token. For some minutes the gateway still compared with the token, which was then
empty, so an empty bearer token would have been the admin's. The tests missed it because they had run with both halves
applied. Following the manual word for word found it. A test now sends the empty token.
