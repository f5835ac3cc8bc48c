# Bug 5071: an action is cancelled as "its premises no longer hold", though its fault lasts

**Found by** a model-run tester of 0.10.0, in the run of [bug 5070](bug-5070-a-storm-at-ten-times.md).

**How it showed.** 254 committed actions were cancelled with that note, while their evidence had not turned. Three that were traced were decided again 27 to 46 s later.

**Cause, probably.** Galewatch's own refusals made senders late, and a series that is behind is unknown. Holding back is right. But the check at a claim, in `gate/decider/lifecycle.py`, has one note for a symptom that has ended and for one that cannot be judged.

**Open.** No fix was tried. `test_5071_a_late_sender_is_not_given_as_the_end_of_its_fault` gets that note from bad samples that are 20 s late. It does not show that the run's 254 came that way, nor whether a page names the refusals.
