# Bug 5064: labels counted as text, so an ordinary Prometheus got 503

**Found by** a model-run tester of 0.10.0's connectors.

**How it showed.** One Prometheus sent `up` and one signal for 3,000 pods a second, with Kubernetes' usual labels. It was refused for its share of text, and a drain came 97 s late with no page.

**Cause.** A batch's text was taken to be the size of its details, less 128 bytes an event. Healthy placed samples keep their labels in a table apart, but bad, undeclared and `up` samples keep theirs in the details.

**The fix.** The labels' bytes are taken off. The details are decoded for that only if the batch seems to have text at all, and then only as far as the labels' raw bytes. Adding up the texts instead would have let long names pass, and would have missed details that the C parser has already encoded.
A sender that is refused for 30 s now pages ([bug 5010](bug-5010-refused-heartbeats-read-as-death.md)).

**Test.** `test_labels_are_no_text_however_many_there_are` in `tests/gateway/intake/test_costs.py`. On a real cluster the drain came after 3 s, and nothing was refused (load average 63).

**Cost.** A batch with over 128 bytes of details an event is encoded and scanned once more. Labels still count towards a sender's size, which decides who goes first.
