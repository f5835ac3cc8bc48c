# Joined entries: a log that costs by the byte

## The problem

A hundred times the fleet writes 10,000 patches a second, and in a storm up to 7,000 reports, claims and results. Each was a call to the leader and an entry of its own.
0.9.0's leader had carried 108 MB/s in 1,500 writes a second, and refused 14% of 3,000. [The last attempt](the-log-at-ten-times.md) ended with a flat profile of 210 calls a write, so the only way down was fewer entries and fewer calls.
Two throttles hid the limit. Workers shared 500 reports a second, which is 450 ms a worker at that size, and gateways held frames back for 1 ms for each gateway in the cluster.

## What a joined entry is

| option | verdict |
|---|---|
| One index for the whole entry, and `Entry.records()` for its readers | The plan, and not built. Marks, failures, setting aside, answers and catalogs all name a record by its index. Each would have needed a position beside it, or one bad record would take its neighbours with it. |
| Keep an entry for each record, and make entries cheaper | Not built. An entry takes about 25 µs at the leader by my estimate, spread over five modules. |
| **An entry that spans one index for each record, which `LogClient` splits** | Chosen. No reader changed, and a record is set aside alone because no gate ever sees it joined. |

The price is inside the log, where an index may now fall in the middle of an entry. The tail bisects its indexes, and a range that ends inside an entry stops before it. Segments end by their number of entries, not of indexes.

I found the places that count entries as indexes by reading, and missed one. The simulator's new `joining` scope failed 8 of its first 30 seeds with "a sync was not durable": after a failed sync, a starting member worked out its last index from the number of entries in the file, took the unsynced end for synced, and did not write it anew.
All 1,177 in-process tests of the log, of recovery and of old formats had passed. It is now a planted bug.

A second rule had the same flaw. A follower counted as keeping up while it was within 512 indexes of the leader, and one round now has 700. It also counts when it reaches a commit that it heard of lately.

## Where records are joined

| place | what it joins | wait that it adds |
|---|---|---|
| The leader | All routine records of a round, after the round's frames and with patches first | None |
| A gateway | Its patches of one turn of the event loop, as one call | None |
| A follower | The reports, claims and results of its zone's other machines, as one call | None for a lone record, and 5 ms on average in a busy zone |

Records share a call only if they have one type and one basis. The leader would then judge them alike, so one verdict serves all, and the leader does nothing for each record but check its type. Orders, hurried records and frames are never held.

The plan was one joiner on each machine. I chose the zone's member for three reasons, by counting and not by a race.
- A machine has about seven workers, so its joiner would have to hold them for most of a round to join anything. A zone has 55 writers, and 10 ms is enough.
- Sixty machines would still send the leader 1,500 packets a second. Four followers send 400.
- It needs no new process or port, and a zone's workers depend on its member anyway.

Only records that may be sent again go this way. If the member is silent, leads, or hears no leader, the writer turns to the leader for 2 s.
Sending only while nothing is in flight, as Nagle's rule does, was rejected on paper: an answer comes just after a round, so most records would miss the next one.

My first version passed records on every 5 ms, and the leader served its own zone. **It gained nothing** at 40 times (0.67 and 0.68 of a core, against 0.69 and 0.71), and cost each follower 0.11. Groups held one or two records, and the leader kept a fifth of the calls.

## Two releases

0.9.0 cannot read a joined entry. A leader appends a mark that allows them once gates have confirmed output under the new rules, and all five members have said that they run the new release. The mark is in the ledger, so a later leader joins even while a member is down.
Asking the members afresh in each term would have turned joining off at the worst moment, just after a death.

That was not enough. Someone may start 0.9.0 on the folders after the upgrade has finished, and the tests of upgrades do. It took the first joined entry for damage, and **cut the log short there on all five members**, which then needed `recover`.
A newer format in the record's header would not help, since 0.9.0 takes that for damage too. What it does check before it writes is the cluster's id in the promises. So a member adds a sentence to that id before it stores the mark, or a snapshot that has it.
Releases 0.6.0 to 0.9.0 then exit and print the sentence. The promises are already the first step of each job, so this needs no new ordering, and costs one more write in a folder's life.

## Each change by itself

`benchmarks/datapath/log_at_scale.py` ran with TLS and its files in memory. The leader had one core. The four followers and the whole load shared three, on a host with a load average of 7 to 93.
**Only the CPU figures mean much,** because the load itself ran late. They are cores of a main thread, with two runs where there are two numbers.

| change | load | leader before | after | a follower before | after |
|---|---|---|---|---|---|
| The leader and gateways join | 40 times, ordinary: 5,175 writes/s, 16 MB/s | 0.48, 0.49 | 0.40, 0.31 | 0.14, 0.15 | 0.12, 0.10 |
| | 40 times, storm: 7,375 writes/s, 42 MB/s | 0.94, 0.85 | 0.57, 0.65 | 0.26, 0.26 | 0.17, 0.18 |
| Followers join their zones' records | 100 times, storm, only workers and executors: 6,875 writes/s, 18 MB/s | 0.63 | 0.46 | 0.12 | 0.38 |

"Before" in the first two rows is this code with `--unjoined`. The last row also has [relays](the-leaders-bytes.md), which account for about 0.03 of the leader's gain.
It moves work more than it saves: the five members take 2.0 cores where they took 1.1. That is worth it only because the leader's one thread is the limit.

At the brief's size nothing changed. In `bench ordinary` for 15 s, the five logs took 0.43 and 0.48 cores before, and 0.44 and 0.40 with all of these changes, in alternating runs at load averages of 41 to 53.
A cluster of ten machines was upgraded from 0.9.0 under load, members first, and kept every promise.

## What stands in the way now

- A call costs a log process 65 to 180 µs, most of it waking up and TLS. The leader still takes 2,500 calls a second from gateways, and about 1,500 for the head, mostly from executors. The latter could be joined by followers too.
- Frames are still an entry each. There are only 1,250 a second, but the leader and each follower extend a producer's history of 1.3 kB for each batch.
- A reader makes an object for each record.

## The design in outline

The manual leaves these details out. They describe 0.10.0.

Patches, reports, claims and results are *routine records*. The leader appends those of a round after its frames, [joined](../src/galewatch/log/ledger/joined.py) in one entry, so that members pay for their bytes and not for their number.
Each record keeps its own position, index and answer. Readers get the records one by one, so gates can set one aside alone.
A machine that holds no log sends its reports, claims and results to its zone's member, which passes them on to the leader together, at most 10 ms later. If that member fails, the machine writes to the leader itself.
In an upgrade from 0.9.0, joining begins once all five members run this release.
