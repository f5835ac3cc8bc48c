# Bug 205: false and repeated pages about one action

**Found by** the model-run tester of the rules.

| How it showed | Cause | Fix |
|---|---|---|
| `held up`, after the target had moved on | An empty note left the last one standing | The executor reports that it is running |
| Nine `unstarted` pages for one busy target | Each retry's claim resolved the page | It stands until the action starts or ends |
| `unknown`, though the target answered | `started` did not change the state, and was not sent twice | It makes the action `claimed` again |

**Tests.** Two in `tests/gate/actions/test_waiting_actions.py`, and the last two in `tests/executor/test_core.py`. The three cases pass.

**Cost.** If a retry is one long call, `unstarted` stands until it returns. Not timed.
