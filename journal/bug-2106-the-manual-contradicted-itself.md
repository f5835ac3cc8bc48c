# Bug 2106: the manual contradicted itself

**Found by** a model-run reader, who listed 0.8.0's promises and 23 places where its pages disagreed with each other or promised less than was asked.

**Cause.** Caveats were added where a limit was found, and the general claim stayed on another page.

**Fix.** Most went when the manual was rewritten, or with the fix of their bug. The 16 disagreements were then looked up again by their key words, and three were left:
`doctor` fails for signals that the tutorial called harmless; `brake`, `window` and `protected` bind only the agent; and a subject that returns keeps its vetoes. Those pages are corrected.
Where the behaviour falls short, the bug is in the known issues under its own number.

**Test.** None can read for contradictions. `tests/test_docs.py` checks only links and names.
