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
