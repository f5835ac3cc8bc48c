# Two releases, one log

## The problem

Every release raised one wire version, so its processes refused those of the last. In a rolling upgrade that made two clusters, of which only the one with three members served.
With two machines upgraded, or three, one death left four connected machines storing and deciding nothing ([bug 2084](bug-2084-one-death-in-mid-upgrade.md)).

But only the log needs three members. Two gates confirm a decision, and two zones' votes carry it. And the log knows none of the gate's rules.

## Options

| option | verdict |
|---|---|
| Raise no wire version | Not built. Workers, gateways and executors would read the state of another release's gates. |
| Let new gates fold under the old rules until three are upgraded | Not built. It keeps each release's fold, which [reopening](reopening.md) got rid of. |
| Take over with two members | Not built. Two and two would both decide, unless they shared a log anyway. |
| **Give the log's port its own version, and leave that at 0.8.0's** | Chosen. The supervisor's port goes with it, since a server dials its caller's supervisor back. |

Until three upgraded gates raise the fence, 0.8.0's gates decide. After the hand-over they see later rules and stop, while their log processes go on voting.

## What sharing a log broke

The first version changed only the greeting, and passed the script that had shown the bug. Three things had relied on the split.

- **Workers of the other release could join.** They reach no gate, but join five times a second, which counted as being heard. With all five members upgraded before their workers, the groups stayed with those workers:
  6 of 28 actions were missed, and no decision came for 28.8 s. A worker now joins only after its gate has answered, and a gate knows 0.8.0's sessions by their names, and ignores them. The same run then missed none of 30.
- **A fence could outlive one of its three members.** Two upgraded gates cannot finish, and the fence keeps two old ones from going on. It lasts one term, so after five unanswered looks, a second apart, a gate asks for a new leader.
  That patience doubles each time, or a gate that is merely busy converting could be interrupted for ever.
- **An upgraded member could lead.** 0.8.0 sends queries only from the leader's machine. A member that waits now hands over, to one that does not wait. This one was found by reading.

## Runs

`python -m benchmarks.faults.upgrade OLD WAY --scale 0.1`, from 0.8.0, at 6,000 events a second. One run each, at load averages from 9 to 66. Each kept every promise, and missed no action.
The first three have seven machines, and are from before the change to joins. The others have ten.

| way | slowest decision | longest gap in acknowledgements |
|---|---|---|
| `half-done` | 5.4 s | 0.12 s |
| `one-down` | 6.3 s | 0.08 s |
| `back-late` | 2.6 s | 1.16 s |
| `members-first` | 3.9 s | 0.69 s |
| `members-last` | 4.8 s | 1.81 s |
| `member-killed` | 5.4 s | 0.08 s |

## What it costs

- While `LOG_VERSION` stays, the log's messages, its kinds of entry and its ledger must mean the same to both releases. Before it has taken over, a release may write only records that the last one reads.
- A machine of 0.8.0 can write to the log until it is upgraded, with that release's checks and faults.
- Three machines still cannot decide if they are two upgraded ones and one old one, before the hand-over. The old gate has no second, and the new ones no third.
