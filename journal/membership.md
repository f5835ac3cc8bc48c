# Changing machines under faults, and shutting one out

## The problem

`machine add`, `remove` and `replace` had one scripted test each, on an idle cluster. The simulator's storms made
such changes, but never kept a worker away for its 20 s of grace, sent a SIGTERM or killed the command. Chaos runs
made none. And a removed machine kept every credential.

## Choices

| question | chosen | what lost, and why |
|---|---|---|
| How to cut the links of a machine that joins later | One proxy for each machine, which tells callers apart by their loopback address | The old proxy for each pair needed every machine in every folder, which would have hidden whether peers learn a newcomer from the log |
| Where the new simulated faults go | A scope of their own | One more fault in the storm's list gives every old seed another story |
| When is progress owed in mid-replacement | While four of the six are unhurt | Counting old and new as one seat would demand progress of three of six, which is no quorum |
| How to shut a machine out | Rotate the authority and the token | Peers could refuse its certificate, but its copy of the folder has everyone's key, and the authority's |
| How many steps a rotation takes | Three, each with a rolling restart | Cross-signing would need two, but existing authorities have a path length of 0, and I would not count on every client's exception for a rollover. Reloading in place would leave the old machine's open connections to be found and closed |

None of the losers was built.

## What was found

No run lost evidence, repeated an action or let a replaced replica vote. The bugs were all around the change and not
in it, and all but the last were found by reading the code. The checker passes a cluster that is merely slow.

**A worker never forgot a replaced member.** It reads the log from its own zone's member first, and its list of
members only grew. With the old machine frozen, as one without power would seem, a read took 0.66 s and a status
1.0 s once every 2 s, against 0.01 s before, and for good. Now a member that fails to answer makes the client ask
who the members are. After the fix one read in the same 8 s was slow, the one that found out.

**A name used again hung the replacement.** After n1 was replaced by n7, replacing n7 by a new n1 at another port
had not ended 40 s later. A machine trusts its own folder's addresses over the log's, so the leader dialled the old
n1. The folder now remembers former machines, and `replace` refuses.

**The folder's files were rewritten in place.** A command killed at the wrong moment would have left an empty
`cluster.json`, and could not have been run again. They are now renamed into place.

**`add` wrote the first token back into `client.json`**, even after it had been revoked and replaced there.

**A rolling upgrade from 0.1.0 silenced workers.** A faster feed had changed the shape of its samples under the same
wire version. Five machines passed, since each feeds itself, and the first run with a worker upgraded before its gate
did not. The old shape is back, and three orders of seven machines have passed since.

## A wrong guess

One run broke "a minority refuses": two members that were split from the rest stayed ready, and their logs grew.
I took it for a product bug for a minute. The founder had put its own address, not its proxy's, into the log, and
the newcomer's folder was written from the log. So the split leaked. The checker had caught the harness.

My first planted bug for "a replaced replica cannot vote" was caught by the comparison of beliefs, the second by
the placement check, and the third by the gate's own assertion. None showed that the new check could fail. With that
check run first, the first bug fails it in 3 seeds of 12.
