# An outline of the fleet for the arbiter

**The problem.** The arbiter read the whole `World`. In a process of its own it would have had to hold that and apply every patch, which took 240 µs of a live gate's time.
At ten times the fleet there are 1,000 patches a second and more.

**The choice.** The dealer sends the *present facts* of each target that a patch touched (`dealer/summarize_inventory.py`), and the arbiter stores them (`arbiter/inventory_summary.py`).
It never works out what a patch means, so the rules of patching are written once.

| option | why, or why not |
|---|---|
| A second `World` | Three times the memory, and the patch's whole cost again |
| Differences: one instance more here, one fewer there | Smaller messages. But a second patcher, and removing a large tenant's services would be quadratic. Not built |
| A view of the `World` in one process, and an outline only between processes | Two implementations, of which most tests would run one. Not built |
| **Each touched target whole** | A host's services are 4 bytes each, so a host is one short string of bytes |
| The outline as a part of each seal | It follows from the world, so storing it would only add a way to disagree. It is rebuilt, in pieces of 10,000 targets |

Labels, dependencies and templates are seldom read, and stay encoded. Services keep the fleet's slots, so that the first short service is the same one as before, and no decision changed.

## Costs

On a recorded hard storm at full size, at load averages of 5 to 20.

| | |
|---|---|
| Memory, beside a `World`'s 33 MB | 10 MB. In one process the names are shared |
| Rebuilding it: the dealer; the arbiter | 0.16 s; 0.12 s, for 3.4 MB of pieces |
| Making a patch's change, inside a whole gate | 60 to 85 µs |
| Following it in the arbiter alone, with the cases and counts that it wakes | About 35 µs, of which the outline takes 12 |
| The whole gate in one process, raced once against the commit before | 1.00 in the storm, 0.99 outside it, with the same digests |

Making the change costs more than the few tens of µs that I had planned. A patch touches two hosts or so, and each takes five calls into NumPy with cold caches.

## What went wrong

I took `Touched.targets` to name every target whose facts changed. It leaves out what bears on no action: templates, dependencies, and a tenant's `by_label`. I saw the first two.
The third was on main for half an hour, until the whole suite ran. The random test compared the right things, but its four seeds never changed that flag alone. With sixteen, four fail without the fix.
