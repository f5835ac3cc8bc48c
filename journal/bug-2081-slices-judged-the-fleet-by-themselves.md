# Bug 2081: with several workers, needs that the gate admits get no votes

Found by a model-run tester, on real processes with `workers=2`. A silent service of 50 instances was never restarted. A look-alike's alert that had ended still stopped a drain.
An undo after a resolved alert took 55.7 s, where 5 s was due.

**Cause.** A worker surveyed its own slice as if it were the fleet. Its clock for silence stopped when all of its own subjects did. And it lacked the samples that show a host or a tenant
to be in touch: those of other groups' instances, and of signals that no action rests on. By reading, doubled exporters and the limit on variants were also judged by the slice alone.

**Fix.** [Workers go by the gate's surveys](workers-go-by-the-gates-surveys.md). Those say nothing of services. So if the end of a service's alert can allow an undo or end a look-alike,
slices get every signal of their instances.

Two neighbours were found by reading, and each was shown by a test. They hit whole workers too.
- A worker that stalled took the stall for a pause in the heartbeats, and found a silence that much later than the gate. It now takes the gate's clock.
- Gate and worker each look again at a subject that is out of touch every fifth of `resolved_for_s`. Out of step, the votes came 10.8 s after the slot opened. An open slot now vouches for an alert's end.

**Test.** `tests/replica/test_sliced_votes.py` tells seeded stories of silence, alerts, look-alikes, exporters and `up`, each with an edit, to whole workers and to slices.
Both must vote on the same needs, and act within 3 s of each other. The three scripts and their controls pass, and the undo takes 5.3 s, as with one worker, at load averages of 82 to 110.

**Cost.** See the design's entry.
