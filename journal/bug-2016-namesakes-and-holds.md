# Bug 2016: sound actions were fenced off by a namesake, or after a hold

**Found by** a model-run tester. Of 24 actions on tenants and services of the same names, 2 to 5 got 409. And a hold just after a claim made the next drain's fence fall, which stopped the cluster.

**Cause.** A webhook knows a target by its name alone, so namesakes share a fence, but their calls could overtake each other.
A claim that came back unsent gave its rank back, although another executor's early abort had written that fence on the Kubernetes object.

**Fix.** A claim is not granted while a namesake's call may be on its way, for 10 s at most. An action that has been overtaken gets a new fence for its next attempt.
An action that ends under an abort or a stop keeps its rank.

| rejected | why |
|---|---|
| Send the target's type | Existing webhooks would go on comparing by name |
| Give namesakes one fence | Some targets refuse an equal fence with another id |
| Let one wait until the other has ended | A long drain would hold back a rollback |

**Tests.** `tests/gate/actions/test_sound_fences.py`, with a seeded property test of voids, holds and restarts.

**Cost.** The second namesake's claim is sent again after a second. The checker lets a fence rise between attempts if the name has two targets.
