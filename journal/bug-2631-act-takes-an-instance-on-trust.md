# Bug 2631: `act` takes an instance and its host on trust

**Open.** Found by a model-run tester as a lead, and then shown on real processes.

**How it shows.** `galewatch act replace cart --param instance=ghost --param host=nowhere` commits, and goes to the actuator. In the gate's tests, naming a real instance with the wrong host also passes the hold on its true host. Without `host`, an instance that the gate does not know is refused.

**Cause.** `Requests._complete` runs in the arbiter, which knows only the instances that have a symptom or an action in force.

**Attempt.** None was built. The arbiter could refuse a host that the inventory lacks, but not a wrong one, and an undo must still name a host that has left. It cannot refuse an unknown name either, since a service may have pods that the inventory does not list. The shard that owns the service would have to vouch for the pair.

**Test.** `tests/known_bugs/test_instances_that_do_not_exist.py`.
