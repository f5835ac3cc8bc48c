# Bug 5022: a cancelled rollback ran under another kind, and a veto ended on retracted samples

Model-run testers found both, on real processes.

## Another kind

A person cancelled `roll_back`. Twelve seconds later `abort_canary`, from another shipped runbook, made the same rollback, with no page.

**Cause.** A veto was looked up by its kind's name. The person had seen an effect.

| option | result |
|---|---|
| Cast a veto on each kind with that effect | Not built. A kind that an edit adds later would have none, and each would end by its own symptom, which may never have begun |
| Bind the kinds that share an undo's effect (`rivals`) | Too wide: that takes in every kind which has an undo and takes a host out, such as a fence beside a drain. It also leaves out rollbacks |
| Bind only a kind that reads the same signal | The two runbooks read the same failing requests through different signals |
| **Look up the vetoes of each kind with the same effect** | Kept. All rollbacks have one effect, and so have kinds with one verb. A scale up and a scale down differ |

Two rollbacks of one deploy are the same act, so the second waits quietly. A second drain for other premises fits two stories: the person wanted the host left in service, or only disbelieved that symptom.
So it is held back, and `old_veto` pages with the `release` that settles it. An expired approval is nobody's wish, and binds no other kind. A hold by `--kind` names its kind, and stays as it was.

**A wrong guess.** I expected the next deploy to end the veto as before. But a shard tells nothing of a need that has no symptom, so if only the other rollback fired on the new version, the old veto blocked it. Any rollback's news now ends all of the service's rollback vetoes.

**Test.** `tests/gate/orders/test_what_a_restraint_binds.py`. The checker has the rule separately, in `doing_the_same_as`.

**Cost.** One lookup for each such kind, for a need that has reached the rules while some hold stands. Not timed. A drain for a new symptom waits for a person while another drain's veto stands on that host.

## Retracted samples

A service was slow on two hosts, and a person undid its action. One pod's exporter then falsely read healthy, the pod left, and the samples were retracted. The other pod's true recovery ended the veto. The first came back as slow as ever, and the action ran again.

**Cause.** Only an instance that failed as it left made a veto a person's to end. A retraction cannot work that out again, since the evidence forgets whatever leaves.

| option | result |
|---|---|
| Count every departure | Not built. Where pods churn, no veto would ever end by itself, though nothing had been retracted |
| Count a retraction that covers a retired slot | Not built. A slot is reused, and does not say when its instance left |
| **Note where an instance last left, and let a retraction from before then count it as failing** | Kept |

The note is on the action, in case the veto comes later, on the veto, and on its record once it has ended. So the order of the veto, the departure, the recovery and the retraction does not matter.

**Test.** `test_a_pod_that_left_on_retracted_samples_leaves_its_veto_to_a_person` has five orders, and two stories in which the veto must still end. The checker accepts either fate for such a veto, which is looser than before.

**Cost.** A shard tells its decider of each instance that leaves a need with a symptom, where it told only of failing ones. Not timed. The note does not say which instance left, so a retraction of another's samples also leaves the veto to a person. A departure from before the upgrade has no note.
