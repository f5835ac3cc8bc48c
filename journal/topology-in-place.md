# A topology that changes in place

## The problem

To move one instance, 0.4.0 logged the whole inventory (0.84 MB), stalled the gate for 0.33 s and ended every worker's session. A real fleet
moves a hundred a second. And series numbers were never reused, so each retired instance cost every machine 0.6 kB for ever.

Reuse is the hard part. A frame stores numbers and no names, `/v1/log` must name events of any age, and a gateway that lags may still send
a number that has just been given to another.

## Options

Only the last was built.

| option | why not |
|---|---|
| Numbers that only grow, and a hash table from number to row | A look-up for each event in the fold, and the names of all retired numbers on disk behind an index |
| A generation in each number | Changes the frame and the C, and still needs those names |
| Reuse at once, and log who had each number until when | To name one old page, scan forwards until every number in it has been retired: millions of records |
| **Reuse only between epochs** | Chosen. Within an epoch the catalog only grows, as before, so its last state reads all of its frames. It is stored as one file |

A frame already said under which catalog version it was packed, so its format did not change. One that is older than the epoch has its freed
slots dropped, in numpy, on a path that almost never runs. An epoch frees only the older three quarters of the retired slots.

## The rest

- **Packed adjacency with an overlay.** Items are kept in rising order, so nothing can tell whether a table has been packed, and a gate that
  was restored takes the same bytes into its seal as one that was not.
- **A host keeps the groups that it was given.** A consistent hash would still move eight hosts for each new group, and a moved host's past
  must be fetched by its new worker. Any group may act on a host, so nothing is lost.
- **A new group ends no session.** It has no past, so a worker simply takes it on.
- **Founding is a patch** on an empty topology. That costs 1.9 s at 40,000 services on a busy core, where the bulk code took about 0.4. It
  happens once, and there is one path to test.
- **The gate numbers producers' changes, not the log.** Only the gate knows that a change is refused, and a refused one must use up no number.

## Figures

120,000 random moves on the full fleet, on a busy host: 55 µs at the median and 75 on average. The tables grew once, by a quarter. After that an
epoch closed every 21,000 moves, which took 100 to 180 ms and stored 0.5 to 0.6 MB. That is 200 MB a day at 100 changes a second.

## What failed

- Building a world on a given catalog marked all of it retired, and so began by closing an epoch and freeing three quarters of it. That
  broke `policy test`, and would have broken the upgrade. My model test never started from a given catalog.
- Votes of a service's former group went on counting, since their withdrawals no longer had a seat to be heard from.
- A rollback that outlived its service stopped excluding drains, though the call still ran under that name.

The checker's random patches and the simulator found the last two.

## Not done

Tables are not laid out by partition. Nothing reads them that way until the gate is sharded, and slots can be dealt to partitions by block.
