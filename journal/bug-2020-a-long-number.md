# Bug 2020: a long id reached a command as another number

**Found by** model-run testers. `9007199254740993` arrived as `...992`, and `by: -1` always got 422.

**Cause.** Parameters' numbers are doubles, and nothing checked that one fitted. The runner's guard against options saw only the text.

**Fix.** A new policy or a person's action is refused if a number is 2^53 or more, with the advice to quote it. The runner lets a negative number through, but still no text that begins with `-`.

**Test.** `tests/policy/test_as_written.py`.

**Cost.** A policy that a cluster has already keeps its rounded number until it is next edited.
