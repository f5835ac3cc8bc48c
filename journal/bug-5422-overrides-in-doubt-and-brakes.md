# Bugs 5422 and 5426: a label in doubt chose between thresholds that point opposite ways

They are a part of bug 5016, and the rest of 3167. **5426 is open.**

**Found by** a model-run reading of the journal, which admitted that the inventory's value decides there.

**How it showed.** The subject's own actions were already held back, since the label decides an override. The wrong action was another host's. Three hosts read healthy by the usual threshold, and faulty by that of `role=db`, which was in doubt.
The brake counted them as healthy, and a drain went ahead with 3 of 7 surely well. An override that changes only `clears` had the same gap, which nobody had admitted.

**Cause.** The brake doubted the subjects whose labels decide its `select`, and not those whose labels decide its condition.

**Fix.** `Condition.may_clear_wrongly` says whether the rule in use is laxer than either reading's, in firing or in clearing. The brake takes such a subject as possibly unwell, and blocks and pages only if that could tip it.

**Test.** `test_5422_*` in `tests/discovery/test_two_stories.py`.

**Cost.** The overrides of each subject with a label in doubt are matched again when a brake's doubts are read. It was not timed. Subjects with no doubt cost nothing.

**What is left (5426).** A series has one run, by one threshold. So a fault that only the opposite one would show gets no action and no page until the doubt is settled, within ten minutes. An undo may wait as long for the stricter reading, unpaged.
Neither is a wrong action. A page for every such subject, faulty or not, would close it, and was not built. `test_5426_*` in `tests/known_bugs/test_unknown_outside.py` is expected to fail.
