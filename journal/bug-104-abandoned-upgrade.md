# 104. An upgrade that is cut short, given up and done again rewrites decisions

Found by a model-run tester of the operator's tools.

**How it showed.** Three upgraded members lost power just after the third stated its snapshot. No folder was marked, so 0.5.0
started and ran on. At the second upgrade four of five decisions changed, an action's id got a new meaning, and a service was
rolled back twice.

**Cause.** The hand-over took effect at the third statement, and folders were marked only afterwards. 0.5.0 cannot read those
statements, so it went on deciding behind a hand-over that the next release then honoured.

**Fix.** The statement has two phases. A member first *offers* its snapshot. When three offers match it marks its folder,
and only then makes the statement that counts. So by the time a hand-over is in the log, 0.5.0 has at most two members.
0.6.0 reads the binding statement in the same place as before, and stands back by itself.

Marking the folder before the only statement was the tester's suggestion. That would shut 0.5.0 out of two members of an
upgrade that can never finish, which `test_after_an_upgrade_that_cannot_finish_the_old_release_serves_again` forbids.

**Test.** `tests/gate/server/test_handover.py::test_a_member_binds_itself_only_once_three_agree_and_0_5_0_is_shut_out`.
The tester's script can no longer be staged: it looks for the bytes of rules 6, and needs three statements with no folder marked.
With 7 for 6 and without that precondition it passes, because 0.5.0 refuses the three folders.

**Independent check,** by a model that did not write the fix. That test was **not as strict** as the script. It fails if a member binds itself without marking its folder, or before three offers match.
But it passed when the ledger was made to count offers as statements, which is the bug itself. `test_offers_alone_hand_nothing_over_however_long_the_earlier_release_goes_on` now fails on that.
The script can also be staged with its precondition, if it looks for the bytes of an *offer* under rules 7. It then passed on real processes: 0.5.0 ran on, and the second upgrade changed none of five decisions.

**Cost.** One more poll, 0.1 s, in an upgrade. Between the third offer and the end, a marked folder cannot go back. Not
covered: a log in which *0.6.0* was cut short in this way and 0.5.0 then ran on. Its statements must replay as they did.

**The case `abandoned_upgrade_finishes_unseen`** ends with "the upgrade did not get that far". It times its power cut by the bytes of three binding statements under rules 6, which this release never writes,
and needs no folder to be marked by then, which the fix rules out. Its stand-ins, both in `tests/gate/server/test_handover.py`, are `test_a_member_binds_itself_only_once_three_agree_and_0_5_0_is_shut_out`
and `test_offers_alone_hand_nothing_over_however_long_the_earlier_release_goes_on`.
