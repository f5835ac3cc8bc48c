# Bug 5023: `resume` lifted a stop that its sender never saw

**Found by** two model-run testers, on real processes and in Chromium. Bob read `status`, and saw only his own stop. Ada then stopped. Bob's `resume` lifted both, and a host was drained.
In the console a second person had no Stop, and so had to rely on the first one's. A Resume dialog went on saying that actions would stay stopped after the other stop had been lifted.

**Cause.** The command sent the head as what its sender had seen, and a person has seen no such thing. The log cannot tell the difference. The console drew one button for what are separate stops, and fixed the dialog's text when it opened.

**Options.** Lifting only one's own stop by default was [tried before](a-persons-word.md#what-a-second-tester-found). It leaves a person at a change of shift, or after a recovery, with a command that does nothing. A flag like `--all` would again lift what nobody saw.

**Fix.** The command reads the head and then the stops, and refuses unless each other person's is named with `--placed-by`, or confirmed at a terminal. It sends that head, so a stop that comes later stays. Galewatch's own stops need no naming. `stop --local` is a person's.
The console offers Stop to whoever has none, and Resume to a team's token only for its own. The dialog follows the stops while it is open, and says so if actions have started against what it first said.

**Tests.** `tests/operations/test_several_people.py`.

**Cost.** Two more reads for each `resume`, one of which needs a gate, as its answer always did. Not timed. A script that lifts other people's stops must name them.

**The same mistake elsewhere.** `release` and the Python client had it too: see [bugs 5481 and 5482](bug-5481-a-lift-of-what-nobody-saw.md).
