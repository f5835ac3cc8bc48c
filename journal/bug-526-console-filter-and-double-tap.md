# Bug 526: the console showed a part as if it were all, and a double tap confirmed

Found by a model-run tester in Chromium. The filter showed 1 of 33 matching decisions. At 390 px, Confirm appeared under the finger that had tapped Cancel.

**Cause.** The page kept the last 500 decisions, filtered those, and showed 60. The dialog took a click, or Enter, from the moment that it opened.

**Fix.** The gateway filters. `/v1/decisions` has `before`, which gives the last matches, and the list says whether it is whole and can go back to the first.
Searching backwards from the page was rejected: a forward read has no upper bound, so each step would scan to the end again.
The budgets and the banners of unwell machines, which were also cut at six in silence, say how many more there are.
Confirm is off for 0.7 s, or until a reason is typed, and a held Enter is ignored. Moving the button would not have helped the keyboard.
On a narrow screen, what waits for a person now comes first, and buttons are 40 px high.

**Tests.** `test_a_filter_covers_every_decision_and_the_list_says_whether_it_is_whole` and `test_the_second_half_of_a_double_tap_confirms_nothing`, in Chromium.
Two emulated touches 0.2 s apart were also tried at 390 px.

**Cost.** A filter with few matches reads the whole history once. The page waits 10 s for that, and then says that it is out of date. That was not tried with a long history.
