# Bug 451: a veto outlives a recovery that came while the gates were halted

**Found by** a model-run tester, on real processes.

**How it showed.** A vetoed host healed and failed again while the gates were halted. After `resume` the veto stood, so the new fault was not drained. With the agent only stopped, it was.

**Cause.** `Shard.moved` does nothing while halted, and `resume` looks only at the present state of the condition.

**Fix.** A halted shard looks at one thing: whether an event completes a healthy run for a need that has a veto or a dismissal. A veto ends only if the whole run is from after it, as at a `resume`.
Comparing the start of the present episode with the veto was rejected, since an edit or a gap in the samples also begins an episode.

**Tests.** `test_only_a_whole_new_healthy_run_ends_it_while_the_gates_are_halted` and `test_a_recovery_while_the_gates_are_halted_ends_a_dismissal_too`. The tester's script passes on real processes.

**Cost.** A halted gate looks up a hold for each need of a series that changes state, and reads the premises of the few that have a veto or a dismissal. If that very reading fails, the entry is set aside. Not timed. A gate that is not halted does nothing more.

**Not covered.** The run is judged when the series changes state. If that run began before the veto, and the symptom is back before the `resume`, the veto stands.
