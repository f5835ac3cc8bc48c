# Opening 0.5.0's folders with a frozen copy of its gate

## The problem

0.5.0's marks carry only digests. What it decided since its newest seal exists only as a function of its code, although
clients have read those decisions and executors have acted on them. Its hand-over needed two old gates to be running, so a
cluster that had been stopped or killed could not be opened by any later release.

`migrate/`, which opened 0.4.0's folders, imported 20 live modules and ended in the live gate's own structures. The next
change was a rewrite of most of those.

## Options

| option | verdict |
|---|---|
| Fold the tail after the seal under the new rules | Not built. Decisions that clients have read would change, and claims would name actions that do not exist |
| Ask for the old build at the upgrade | Not built. A backup must open years later, on a machine that never had it |
| Keep both sets of rules in the live code | Not built. That is `migrate/` again: every shared module is frozen in effect, and nothing says so |
| A generated copy, which joins the cluster as 0.5.0's converter did | Not built. It would need the wire, the log's client and the archive (17,373 lines in all), and would tie the wire's version to 0.5.0's |
| A generated copy, fed over a pipe | Built: 14,229 lines, of which 3,491 are for 0.4.0 and 151 are written by hand |

`tests/formats/freeze_source.py` follows the imports of the three hand-written files through the release's commit, and changes
only the package's name. Three modules are replaced by a line each: the log's client, the folder of snapshots, and the
collecting of 0.4.0's settings. Their stand-ins ask the parent. So the frozen process opens no socket and writes no snapshot, and
a full disk is an error in live code. A checksum takes the place of the unit tests that `migrate/` had.

The cost is the copy's size, a second C library to build, and a promise that numpy and msgspec go on running it.

## 0.5.0 does not always agree with itself

A gate of 0.5.0 that loads a seal goes wrong if a budget's window ended between the last record and that seal. The frozen copy
inherits this. Mending it would have meant editing the copy, and trusting that there is no second such fault. Instead the result
must have the digest that two members confirmed. If it does not, the next older seal is tried, and then the first entry.

The fixture `0.5.0-window` has such a seal. Its test sees the newest seal diverge, and an older start arrive. On `0.5.0-killed`,
the newest seal, an older one and the first entry give the same snapshot, byte for byte.

## Keeping 0.5.0 out afterwards

The hand-over is a statement that 0.5.0 ignores, so that an upgrade which cannot finish changes nothing. But then 0.5.0 would
also start after one that did finish, and act on old state.

| option | verdict |
|---|---|
| An entry of a kind that 0.5.0 does not know | Not built. Its log takes an entry that it cannot decode for damage |
| A stop that only 0.5.0 obeys | Not built. Somebody would resume it |
| A false checkpoint of rules that are too old | Not built. 0.5.0 does refuse that, but its message says to delete the folder |
| A dangling link as its lock file | Not built. It breaks tools that copy a folder |
| A folder as its lock file | Built. 0.4.0 and 0.5.0 open that file before anything else, and exit |

Each gate does this before it first folds under the new rules. The message is only `Is a directory`. A member that was down at the
upgrade is not marked until it is started on the new release, and a backup of `log/` and `seals/` is not marked at all.

## Measured

`python -m tests.formats.upgrade DIR --release COMMIT --before 45`, which is a tenth of the Today row. One run each, on a shared host of 32 cores at
a load of about 24. All five were killed, and all five started again.

| from | decisions at the kill | actions claimed | ready after | first new action after | the release's checker |
|---|---|---|---|---|---|
| 0.5.0 | 96 | 2 | 2.6 s | 3.3 s | Nothing broken |
| 0.4.0 | 103 | 3 | 3.5 s | 3.6 s | Three pages of `/v1/log` hash differently, [as they did](migration.md#measured) when 0.5.0 opened such a log. Not traced again |

## Mistakes

- The fixtures' tests passed for ten minutes, and then failed for good: an action that was under way had passed its deadline. They
  now expect that, and were also run with the clock 15 months ahead.
- The first fixture with an archive never archived anything. An archive's folder must exist before it is set.
- A recovery that has to wind its ledger back began that ledger anew. Once tokens had moved into the ledger, such a cluster would
  have known none. It now takes the latest table that any of the disks has.
