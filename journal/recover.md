# Recovering from the disks that are left

## The problem

Losing three machines was the end, although two intact logs remained. The interface asks for one command that "rewrites
DIR, which is then started or copied as after `init`". So nothing can be assumed of where the new machines' data folders
are, or of what is in them: nothing, a survivor's old log, or the very folder that was recovered from.

## Choices

These were reasoned through. Only the chosen column was built.

| question | chosen | what lost, and why |
|---|---|---|
| Where does the recovered log go? | Into DIR. Each machine copies it in at its first start | Rewriting the given folders destroys the only evidence if the recovery was wrong, and a backup may be read-only. `DIR/data/NAME` is not used by a machine that has `--data` |
| How is old data kept out? | The cluster's id, as data folders and witnesses store it, gains the generation | A marker file in the data folder is lost by a backup of `log/` alone, and sound data would then be set aside |
| How often may a machine take the recovered log? | Once | If a wiped disk were filled again, three lost disks would come back with old history and nobody's consent |
| Hard links, or copies? | Copies | Five members on one host would share one inode, and the count of copies would be false |
| Which disk? | All: any sound copy of each segment, and the open end that would win an election | The best single disk may have a rotten segment that a worse one has whole |
| A segment that no disk has | Kept as a hole if the gates can start past it. Otherwise the log ends there | A gate cannot fold across a hole, so keeping every hole gives a cluster that never works. Cutting at every hole loses days for one old file |

A file-by-file backup is from no one moment, so its snapshot can be newer than its segments. Using it would make producers'
lost batches look stored. The ledger is rebuilt from the segments instead.

## Wrong guesses

- I first had `recover` revoke the founding token whenever `client.json` held another, to undo a lost rotation. That would
  have cut off senders that rightly use it, under an option that says it keeps tokens. It now only grants the operator's.
- Five *empty* disks under a recovered folder would have founded a new, live cluster. That happens if the recovered log is
  not copied. A folder that `recover` wrote now never founds.
- I trusted the ledger's newest seal to bridge a hole. The simulator made a backup that named a seal and lacked its snapshot,
  and the gates never came up. Only a seal whose snapshot is there and sound now counts.
- That was not all. The same seed then failed with a hole at entries 385 to 416, in a cluster 7 s old. It had no seal yet, and I took
  "no seals" to mean a log of 0.4.0, whose every hole was kept. Reading the code showed a third way: a backup's snapshot names a sound seal
  beyond the end of its segments, which bridged a hole and was then wound back. All three came from judging by the sources. `salvage` now
  builds the log for each starting point, newest first, and takes the first that the *result* contains: a seal that its ledger names,
  0.4.0's checkpoint, or entry 0.
- I expected a restored copy to cancel an action that was waiting in its backup. It asks the target to settle it, and
  learns that the original ran it. That is better, and the test was wrong.

## The manual, followed under load

One script did every procedure in order, with TLS, bundles and a writer of 200 kB batches: five disks in turn, a machine at
its own address, a machine at a new one, twins, renewal, a backup, `recover` at four new addresses, the return of the old
four, and the loss of DIR. It read back every seventh batch at each step.

| | |
|---|---|
| The backup | 346 MB. `recover` took 1.4 s, and five machines were ready 5.3 s after they started |
| Batches kept | 2,253 of 2,323. The rest were after the position that `recover` printed |
| Old members | All four had stood down 1 s after they started |
| Drains | 8, each once, under 8 ids |
