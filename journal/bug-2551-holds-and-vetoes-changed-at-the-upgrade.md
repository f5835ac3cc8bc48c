# Bug 2551: the upgrade from 0.8.0 freed held hosts, and gave vetoes to the wrong author

**Found by** a model-run tester, on real processes.

- Under 0.8.0, holds on `role!='db'` and on `name="'x'"` kept two faulty hosts from being drained. Both were drained after the upgrade, and the second hold could not be released as it had been typed.
- Ada and Bob each cancelled the restart of one unit of a host. After the upgrade both vetoes were Ada's, and her release lifted his. One that Bob cast after an approval had expired became the agent's.

**Cause.** Since [bug 990](bug-990-a-mistyped-selector-holds-nothing.md), single quotes are dropped from stored matchers too, while 0.8.0 took them for part of the value. And 0.8.0 kept one veto for a kind and target, with a list of items, so the upgrade gave each item a copy of the first veto.

**Fix.** At the hand-over, a selector whose new reading would free a target of the inventory keeps its old meaning, spelt with double quotes. Any other gets the new reading, which only holds more: keeping the old meaning of `role='web'` would go on holding nothing.
Each item's veto goes to whoever cancelled or undid the last action about that item. That is read from the whole history, chunks included, so that members who begin from different seals agree.

**Test.** `tests/gate/upgrade/test_holds_of_0_8_0.py`. On five real machines that were upgraded from 0.8.0, neither host was drained, and Ada's release left Bob's veto.

**Cost.** Once, at the hand-over: a pass over the inventory for each selector with such quotes, and a read of the actions since the oldest veto of an item. Five machines were ready in 3.2 s before and 4.2 s after, in one run each on a busy host. A selector that keeps its meaning is released as `status` shows it, and `role!='db'` is refused.

**What is left.** A veto that no cancel or undo explains, as when someone changed the target by hand, stays with the first veto's author.
