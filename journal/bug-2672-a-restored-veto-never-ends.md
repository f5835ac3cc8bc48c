# Bug 2672: healthy samples did not end a veto that a retraction had restored

**Found by** a model-run fixer, in a random history (`20 20 rivals ladders instances blinks`), and then shown on real processes.

**How it showed.** A person undrained a host, its pod recovered, and its service was deployed. The healthy samples were retracted, so the veto came back.
After 15 more healthy seconds the pod failed again. The drain was blocked by the veto, which pages nobody.

**Promise.** S25: a veto ends when later samples show that the symptom has gone.

**Cause.** The deploy's reset had left the series clear, which is no recovery. The healthy run then changed no state, and only a watch that awaits a run looks for one.

**Fix.** If a veto is restored while its symptom reads clear, its watch awaits a whole run from that time on (`hindsight.undermined`).

**Test.** `tests/gate/orders/test_vetoes_restored_while_clear.py`, where too short a run still leaves the veto. On five real machines the drain then came 2.2 s after the first bad sample.

**Cost.** That target is read every 1 to 10 s until its run comes. Not timed at scale.
