# Bug 2302: an emptied host was never undrained

**Found by** a model-run tester, on real processes.

**How it showed.** A host's runtime was restarted for its instances' errors, and it was then drained for its hardware. Once that was well, the undrain waited for ever. 0.8.0 undrained it.

**Cause.** Since the fix of 2044, an undrain waits for the symptom of any action that took the host out. Here only instances could show it gone, and the drain had moved them.

**Fix.** `Effects._is_hidden_by` exempts a symptom that is read only from instances, once all of them have left or fallen silent. The checker requires the undrain of an empty host, and allows that of a silent one.

**Test.** `tests/runbooks/test_undos_and_retries.py`.

**Cost.** Not timed. A host's own series that fired and then vanished still holds the undrain up, with a page, since a drain does not explain that. Resolving the action that the page names ends the wait.
