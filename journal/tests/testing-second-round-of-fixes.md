# Testing the second round of fixes

A model-run tester had a few minutes, and ran two scenarios on real processes. They showed bugs 2330 and 2331. Their controls held: a host's own silent symptom keeps it drained, and an ended series makes no run in a query with no constant.

The fixes of 2241, 2271 to 2274, 2290, 2300, 2301 and 2305 were only read, some in part. Those of 2072, 2208, 2280 to 2284, 2291 to 2294, 2303 and 2304 were not tried.

## Changed checks, by reading

| Check | Verdict |
|---|---|
| `World._instances_may_have_stopped` | Too loose: it allows bug 2330. |
| `Ledger._runs` | Looser, as the new rule is. A timed budget no longer bounds one service's rollbacks. |
| `World._other_items`, `Trials._skips_a_step` | They forbid more actions than before. |
| An undated query counts twice in a short `unknown_after_s` | Looser: with `scrape_interval_s` unset, a slower scrape may count more than once. |
| `test_a_drain_and_an_undrain_take_turns` | Stricter. |
| `leader-killed`, and the test of 2294 | Not reviewed. |
