# 224. In the console, rows past the sixth cannot be reached, and counts and dates are false

Found by a model-run tester of the console, in Chromium.

**Cause.** "And N more" was dead text, and counted only the rows that had been fetched. Times had no date. Actions that were half done, or whose target had left, were not among those that wait for a person.

**Fix.** "And N more" opens a hundred rows at a time, and the counts come from the overview. A time has its date unless it is today's. Those actions are listed, with the buttons that resolve them. "None yet" is said only of a total of 0.

**Test.** `tests/operations/test_console_truth.py`.

**Cost.** Three more counts in the overview.
