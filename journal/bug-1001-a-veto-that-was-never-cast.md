# Bug 1001: the checker keeps a veto that the gate never cast

**Found by** seed 205 with `rivals` in `tests/check/test_random_policies.py`, once faster votes had changed its course.

**Cause.** A person undid an action whose symptom had gone, which casts no veto. The checker read the series as clear too, but allowed that it was unknown, and so kept a sure veto.

**Fix.** A new veto is left open if its symptom may have gone and its premises cannot hold. Leaving it open on any doubt would also have covered a series that the checker reads as firing.

**Cost.** Seeds 200 to 211 with `rivals` have 56 vetoes, of which that one is now open. They require 251 actions before and after, and violations fall from 6 to 5.

**Test.** That seed, for as long as it keeps its course.
