# 391. `status` and `why` died while an earlier release still served

Found by a model-run tester of the operator's tools.

**How it showed.** In an upgrade of one machine at a time, both printed only a `KeyError`.

**Cause.** They required `cannot_decide`, `policy` and `labels`, which 0.6.0 does not send, and `departed`, which 0.5.0 does not.

**Fix.** Those fields are optional. The tester's script passes with the other commands that it tries, and the changes to `cli/` and
`client/` since 0.6.0 read no other new field.

**Test.** `test_this_releases_commands_read_a_cluster_that_the_old_one_still_serves`, beside both real releases.

**Cost.** None. Against an earlier release `status` exits with 0 whenever it gets an overview.
