# Bug 2742: a dead sender's late trigger stands, if its own retry was taken

0.10.0 fixed this by [another rule](drills-and-incidents.md). What follows is the state in 0.9.0.

**Found by** a model-run tester of the fix of 2455, on real processes.

**How it shows.** A proxy answers a trigger with 504, and passes it on 32 s later. The sender's retry is taken, the sender dies, and the host recovers. The late copy then opens an incident for a healthy host.

**Cause.** The sender logged its delivery, so nobody takes its turn, and what it knew of the first call dies with it. It could log that a call is in doubt.

**Attempt.** None was made, and it has no test.
