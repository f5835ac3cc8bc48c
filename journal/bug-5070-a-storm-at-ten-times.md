# Bug 5070: a storm at ten times the fleet is decided late, while cores idle

**Found by** a model-run tester of 0.10.0, with a load generator of its own, on 15 machines. The leader's power was cut for 20 s, 9 s into a tenfold burst.

**How it showed.** Of 17,900 actions, 9,575 were late or missed, and 2,605 of those were missed. Senders waited up to 50 s, while no more than half of the cores were busy.

**Cause.** It is not traced. Bugs 3370, 3371, 3372, 1061 and 436 probably all take part.

**Open, and not run again.** It has no test. It needs many machines with their own cores, and in the simulator computing takes no time. The tests of 1061, 436 and 3370 show only parts that may belong to it.
