# A stop on full disks

## The problem

With all five disks full, 0.4.0 answered the stop switch with 503, and acted as soon as there was room. A full follower said
`ready`, since it went on following in memory.

A stop needs more than its own hundred bytes. It queues behind entries that are already on their way. An election writes the
promises. A restart writes the witness, and may write the whole open segment anew, which is up to 32 MiB.

## Options

Only the last was built.

| | why not |
|---|---|
| Keep the stop outside the log, in a slot that is overwritten in place | A second replicated register, with its own order against claims |
| Preallocate segments | Does nothing for promises, snapshots or the witness, and changes the format |
| A reserve file, deleted when a write fails | Whatever filled the disk takes the room first |
| A reserve file that gives up 8 KiB, then 16 and so on, and the write is tried again at once (**kept**) | |

The hard part is not to spend the reserve on anything else. Members say when they are short of room. The leader sends those
nothing while a majority can do without them, so the last three to fill are always up to date. After that it appends only stops,
marks and opening ticks. Ordinary ticks stop as well: at four a second they would use up the reserve in about a day.

Ordinary records stay refused. So no claim is granted, but a setting cannot change either: a full cluster needs room
before it can be given an archive.

## What I got wrong

- I did not sync the reserve, since it holds nothing. Seed 87 cut the power, the file came back empty, and the filler took the room.
- The leader learned that room was back only from the next heartbeat, so for a moment five ready members refused a write.
  A follower now says so at once.
- A restart replaced an open segment that had a torn end by a copy, which no reserve covers. Without room, it now rewrites in
  place only what the witness does not vouch for.
- A leader that heard only two members with room stayed on, taking only stops, although a third with room was within its followers'
  reach. That failed 6 seeds of 3,000, and none of the first 600 on an earlier commit. Stepping down would have been the old rule, but with two disks
  full and one machine down it would never stop electing. Followers now say whether they reach a majority with room, and the leader hands over only then.
- The witness may be on another file system, where the reserve is of no use. It now overwrites its file if it cannot replace it.

## Measured

Five machines, each on a tmpfs of 100 MB. They were filled, killed, filled again, restarted, and then lost their leader.

| filled by | reserves left, of 13.1 MB | stop | acted once there was room |
|---|---|---|---|
| Ballast, under batches of 0.8 MB | 11.0 to 13.1 MB | 200 on all four | No |
| Six senders of 3.7 MB batches | 13.1 MB | 200 on all four | No |

In the simulation, "keep no room" and "spend the reserve on evidence" both failed at seed 6.

## What is left

If ballast fills three disks at once while more than the reserve is in flight, the stop waits for room. Curing that needs
a leader that gives up entries which it could not commit.
