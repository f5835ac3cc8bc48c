# Bug 546: a freshly started machine takes 18% more memory once its instances have been replaced

A model-run tester saw it once. **It is traced only within the `World`, and not fixed.**

A first inventory gets exactly the slots that it needs. The first replacement adds a quarter more, and instances that left keep their names until an epoch.
With 113,794 listed instances, a freshly loaded `World` takes 58.0 MB at first, and 63.7, 65.3, 67.3 and 64.7 MB after one to four turnovers. 0.7.0 is within 1 MB of each.
So it levels off at 10 to 16% more, of which about half is spare slots and half retired names. Other tables by slot grow by the same quarter. No whole machine was measured.

Fewer spare slots would mend it, but epochs would come more often, and each is [a pause](slices.md#what-failed-and-what-is-left) and a stored catalog. So cheap epochs come first.

The test is the expected failure in `tests/known_bugs/test_spare_slots.py`.

## Fewer spare slots, tried

That test's world grows by 41%, in 5 epochs. With a sixteenth more slots in place of a quarter it grew by 32% in 24 epochs, and with a fiftieth by 29% in 98. So that alone does not mend it, and it was left.
Over half of the test's growth is `Leavers`: the names of instances that left in the last three minutes, which their late samples need.
