# Bug 163: a host was undrained with no healthy reading

**Found by** the model-run testers of evidence and of clients, in four ways.

| way | cause | fix |
|---|---|---|
| A bad disk came back from silence, and ended | Its row no longer fired, and was forgotten | It [owes a healthy run](a-debt-of-a-healthy-run.md) |
| A new replica label | A twin replaced a firing row with no run of its own | It needs one, as a moved exporter does |
| A condition was renamed and retuned over samples with no value | Those counted as healthy, and the old state was found by name only | It is found by its place in an action too |
| A Grafana rule failed | Its stand-in alert has no subject, or fewer labels, so it reached no row | It makes all the alerts of that signal, or of that subject, unknown |

0.6.0's rows get their debts at the upgrade: those that fire, and those that are unknown under an action in force.

**Tests.** `tests/evidence/test_debts.py` and `tests/gate/test_recoveries.py`. The four cases pass. No real Grafana was run.

**Cost.** A resolved alert is not sent again, so an undo that was waiting when its rule failed is left to a person, who is paged. See the design's entry for time.
