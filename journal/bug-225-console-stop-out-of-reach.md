# 225. In the console, Stop is missing with the gates down, Resume can be off the screen, and a long token locks the tab

Found by a model-run tester of the console, in Chromium.

**Cause.** The buttons were drawn only after an overview, which needs the gates. The dialog grew with its title. An answer that was not JSON raised before the page could show the form again.

**Fix.** Stop and Sign out are there whenever a token is. The title scrolls. A token of over 1,000 characters is refused in the form, and any answer can be shown.

**Test.** `tests/operations/test_console_truth.py`, at 390 by 720 too.

**Cost.** None.
