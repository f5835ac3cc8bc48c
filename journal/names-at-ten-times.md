# A gateway's names at ten times

**The problem.** A gateway keeps a hash table of every series, and a directory of every alias. The gate sent the whole catalog whenever it grew, began an epoch or met a new policy.
The first patch after a cluster is founded makes it grow. A request waits 2.5 s for names, and at ten times Northgale indexing them took longer than that.

All figures are CPU time on the inventory of a recorded storm, tiled to 400,000 services and 3.6 million series. The load average was 4 to 18. No cluster of that size was started.

| step | before | after |
|---|---|---|
| The gate's own thread, for all names | 1.44 s, in steps | 0.02 s, and 0.17 s on another thread |
| That answer | 41 MB | 3.8 MB |
| A gateway takes it in | 7.0 s, of which 4.4 blocked its loop | 3.5 s on a thread |
| The memory that this takes | 604 MB | 431 MB |
| The catalog grows by a quarter | 20 MB, and 2.6 s to index | A few bytes, and 0.09 to 0.20 s on a thread |
| An edit that leaves signals and labels alone | The same | Nothing |

- **Growth and epochs are changes.** The gateway repeats them on a copy of its catalog. It moves the hashes to a new table in C, and reads no name. Requests in flight keep the old index.
- **Instances' names are not sent twice.** Nearly every alias was an instance's id, which the catalog holds already. The gate now captures only references to the true aliases.

**Not chosen.** Pages of aliases, each from the gate's present state and mended by one last change, need no state in the gate. But each gateway would cost the dealer 1.3 s, and a zone has many.

**Left.** The whole answer is still one message, which would reach the wire's limit at several hundred times. An edit of the signals or labels still sends a whole catalog.

## Whole inventories

Listing an inventory, comparing two, and trying an edit each build a whole `World` in the gateway. For a large fleet they now run in a process of their own. One run each, at a load average of 28:

| ten times | wall time | longest stall of the gateway's loop | its peak |
|---|---|---|---|
| Listing, on a thread | 6.1 s | 1.15 s | 655 MB |
| Listing, in a process | 5.9 s | 0.06 s | 204 MB |
| Replacing, on a thread | 20.1 s | 0.48 s | 1,543 MB |
| Replacing, in a process | 12.7 s | 0.23 s | 405 MB |

One replacement may still change only 50,000 services. That limit does not follow the fleet, on purpose: a replacement is one step of the dealer, which takes about 70 µs a service.
