# Bugs 5481 and 5482: `release` and the Python client lifted what their sender never saw

**Found by** a model-run tester of [bug 5023's fix](bug-5023-resume-lifts-a-stop-never-seen.md), on real processes. Bob's timed hold on a host had expired, and Ada then held it. Bob tidied up with `release`, was told only that the host was released, and the agent drained it. A resume through the Python client lifted Ada's stop in the same way.

**Cause.** The client sends the head as what its caller has seen, and only the command `resume` checked that. The gate lifts everybody's holds for a sender who has none, and remembers a past holder only if the holds overlapped.

| option | result |
|---|---|
| Remember every past holder | Not built. It grows without limit, and misses a person who never had a hold there |
| Have the gate lift no other person's hold unless it is named | Not built. A request with a true `prefix` has seen that hold, and the console and scripts rely on that |
| **Check where the prefix is made up** | Kept |

**Fix.** When the client fills in the prefix of a resume or a release, it reads the controls after the head, and raises if another person's stop or hold would go. The command `release` goes through it. Anyone may still end a veto by its target and kind, as `old_veto` tells them to.

**Tests.** Two in `tests/operations/test_several_people.py`.

**Cost.** Two more reads for such an order, which were not timed. One needs a gate, so while the gates lag a plain `release` fails and is not logged, and the hold stays. A script that lifts other people's holds must name them. Over plain HTTP, a prefix still vouches for all that came before it.
