# A runner for commands

**Problem.** Of 20 real runbooks, several only run a script. That took a webhook with a durable record, voids and fences, which few would get right.
`galewatch runner` is that webhook. [docs/runner.md](../docs/runner.md) has its behaviour and figures.

## Forgetting without running anything twice

`settle` carries only an id and an attempt, and "no record" means `void`, which allows another attempt. So a record that is simply deleted can run a command twice,
as after a recovery from an old backup. Only the last option was built.

| Option | Why not, or why |
|---|---|
| Keep every record | About 500 bytes each with its note, for ever |
| Keep a hash of each | Exact, and by estimate 13 MB a million, but still unbounded |
| Delete by age, and trust fences | A fence turns away the old call. It cannot answer `settle`, and the next attempt has the same fence |
| Read the decision's number out of the id, and keep a low-water mark | Ids are opaque in the webhook's contract, and numbers repeat after a restore |
| **The last 100,000, and a Bloom filter of 32 MiB** | It errs only towards `unknown`, which pages. 96 MB after a million attempts with full notes |

Fences are one row for each target and are never dropped, so they alone grow, with the number of distinct targets.

## Other choices

- SQLite in exclusive WAL mode is both the store and the lock on DIR. Steps that wait together share a sync: with 32 at once a command costs 2.8 ms of CPU, and alone 8.1 ms, polling included.
- A runner syncs the WAL when it starts. Its predecessor may have died between a write and the sync, and an answer of `void` must not rest on that write.
- The request reaches the command through a file in memory. Through a pipe, a kill could hand it half a request.
- Output goes through a pipe, of which 400 bytes are kept. A file would spare an orphaned command its SIGPIPE, but a chatty one could fill the disk that the record needs.
- 1,000 attempts at once take 3.3 to 3.7 s to start, since each start holds up the loop. That is within an executor's 10 s, so it was left.
- Power loss is not simulated. One test kills the process at six points, and another reads from `strace` that the sync precedes the start and the `void`.

## Where it departs from the contract

- An attempt that has started gets 202, and not 422, if its kind has since left the file. A 422 would say that it never ran.
- An empty value counts as missing: `rm -rf "$1"/` must not get one.
- The webhook's contract asks for 409 to any repeat, and the runner's for 202. The runner follows its own. Nothing runs twice, but a cluster that was put back
  from snapshots learns of that from a lower fence only.

## A wrong guess

I compared passwords as UTF-8. The executor's HTTP client sends Latin-1, so `blåbær` got 401, and it cannot send `пароль` at all. The runner now refuses a password that is not ASCII when it starts.

## Speed

`python benchmarks/runner.py DIR` ran on 2 cores that the client shared, at a load average of 45. The median time to a 202 was 6.5 ms one at a time, and 57 ms with 32 at once.
After a million attempts on 100,000 targets it was 10.7 and 94 ms, and the record took 96 MB. The runner started in 0.6 s, and held about 100 MB.
