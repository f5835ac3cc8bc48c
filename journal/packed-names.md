# Packed names

## The problem

Every name of a host, tenant and service was a Python string, in a list by slot and again in a dictionary by name. So were instances' ids and versions, services' versions and hosts' racks.
At a hundred times that is 5 million names and two lists of 16 million references, in the dealer, the feeder and each gateway. Each shard and worker had the million hosts too.
A seal copied all the lists while patches waited, and then encoded them on a thread that needed the interpreter. On real machines at thirty times, that encoding took 21% of the dealer's thread. No kernel could look a name up, so every patch had to be decoded.

## The options

| option | why not, or why |
|---|---|
| A table of hashes beside the lists | It lets a kernel find names, and saves neither memory nor any pause |
| The commons' arena of blobs, with its lists of free room | A freed name's room is written over, so a snapshot would have to copy the arena, or pin it |
| An arena that only grows, packed afresh at each epoch | It is the simplest, and that packing is one more pause which grows with the fleet |
| **Arenas that only grow, with texts moved over a few at a time** | Chosen |
| Numbers for versions, with a table of the distinct ones | It would halve their memory where every instance is listed. It needs a count of uses or a sweep, and a second way to store texts |

A column (`native/texts.py`) has 8 bytes for each slot, which say where its text lies. A text is never written over, so a copy of the column shares the bytes. When an arena is full another is begun, and each 64 KiB written then moves a share of the old texts.
A column is stored as the same array of MessagePack as before, which C writes and reads. So no stored format changed for it. The index from names to slots is the one that the commons already had, and now reads either sort of column.

## What it gains, and costs

These are from `benchmarks/scale/large_fleet.py` at a hundred times, at a gauge of 57 to 61 ms and a load average of 60 to 100. The earlier figures are those of [the founding's entry](founding-a-large-fleet.md).

| | before | after |
|---|---|---|
| A dealer's memory after the founding | 3.2 GB | 2.6 GB |
| It loads its world | 10 s | 5.3 s |
| A gateway's memory; it loads the names | 1.5 GB; 6.1 s | 1.1 GB; 6.1 s |

The memory fell by less than the names had taken, because most of a world was never names. It is 64-bit columns for 16 million instances and 40 million series.

Reading one name now costs about 0.35 µs in place of 0.03, and finding one 0.15 to 0.7 µs in place of 0.04. A replay of a hard storm at the brief's size took 1.03 of the CPU with this change by itself, at a load average of 88.

## What went wrong

Code that had been quick with a `dict` became slow in ways that no test showed.

- Checking a piece of the first inventory looked up each of its 200,000 hosts from Python, which added about a third to the founding's time. Such checks now pass all their names to C at once.
- `set.difference(index)` walks the whole index unless that is a `dict`. It cost 0.26 s for each patch that found few blank slots, and was found in a profile of an epoch.
- A pod's move decoded its service's name five times. The feeder became slower for such moves, from about 45 to 65 µs, until each name was read once.

So take many names with `take`, `picked`, `slots_of` or `count_among`, and never in a loop.

## What stands in the way now

Labels, aliases, dependencies, rollouts, templates and the instances that lately left are still Python objects in dictionaries. The benchmark's fleet has few of those. A Kubernetes fleet has them for every service, and an alias for every pod.
At a hundred times I estimate over 10 GB for them in the dealer, and a seal must copy their references. Nobody has run that.
