# Unit tests of runbooks

## The problem

A runbook could be tried only against a running cluster's past, with `policy test`. A model-run trial as an SRE wanted what `promtool test rules` gives: a story in a file, and an exit code in CI.

## The design

The backtest already ran the production gate and five replicas in one thread, on a clock that jumps. `galewatch test` is that, with a story for its input.

| question | options | choice |
|---|---|---|
| Who evaluates a query? | An evaluator of PromQL in Python; `promtool`; a real `prometheus` | The real server, filled by remote write. An evaluator would be a second, slightly different Prometheus, and Galewatch's dating of answers leans on the real one's details. `promtool` is often not installed beside it, and its backfill cannot store a stale marker. |
| How does `signal` bypass a query or a rate? | Forge a query's answers; make the signal a plain one in the tested policy | The second. A forged answer needs labels that name the subject, and a rate would need a counter integrated from it. The cost: one test cannot give the same signal both ways, and is refused if it tries. |
| Does `at: 7m` include what the sample of 7m starts? | With the stand-in reasoner's 2 s median it did in some stories and not in others | The reasoner answers in 10 ms, and an expectation is checked 0.9 s after its time. |
| What is "any order within one interval"? | Less than an interval apart; in the same numbered interval | The second. Actions of neighbouring samples can be 59.9 s apart, so the first would let a wrong order pass. |
| How is a folder joined? | Load and dump; keep each number's text | The second, since dumping turns the ambiguous version `1.10` into an accepted `1.1`. |

Every scalar of a test is read as text, because YAML takes `values: 0x10` for sixteen.

## What went wrong

The first version paged `lost` at 20 minutes where a cluster does so at 5. The backtest's clock jumps to the next timer, and the search for silent series has none: it runs at whatever round comes next. Recorded history has rounds all the time, so the backtest had never shown this. A story with one series has none.
A test now logs a tick every 15 s and at each expectation, at which only the gate runs. So what has no timer may be noticed up to 15 s later than in a cluster. A tick every 5 s made a simulated day take 13 s, against 3 s with none.

## The cost

On a host at a load of 16, a simulated day took 7 s for one series given by `signal`, and 19 s for one read by a query every 15 s. The twenty shipped tests took about 12 s together, of which seven start a Prometheus.

A profile of the day is flat. It is 7,300 rounds of the production gate at about 0.6 ms, of which 4,300 are the idle ticks, and no function has 3% to itself. So only fewer ticks would be much faster, and those would notice silence later than a cluster does.

## What a model-run tester found

A tester that had written none of this tried about a hundred small files from the manual alone, and 55 variants of two of them as editors and people save them.

**The same story went to a test and to five real machines** with divided gates. It had two sites, a shared real Prometheus, a ladder of two steps, an undo and a budget for each site. Both took the same eight actions, each within one interval of the other, and the same two pages stood at the end.

Also held: promtool's notation, but for native histograms, which are refused. Durations in both spellings, starts in other zones and centuries, repeated keys, second documents, empty lists, and every refusal of a folder held too. No variant was misread.

| Bug | What happened | The fix |
|---|---|---|
| 3340 | A misspelt host on one side of a join gave an empty answer, so a test that expected nothing passed. | A series that names an unlisted subject may be an exporter's, so that alone proves nothing. The queries are asked again without it, and the test is refused if no answer changes. This starts one more Prometheus for each such name. |
| 3341 | So did a join whose other metric the test never gave. | The query's tree shows which metrics it cannot answer without. Refusing every empty answer was rejected, since that of `a unless b` rightly is. |
| 3342 | A series that nothing reads was always refused, although real input has many. | It is allowed if its subject has had samples of every signal, since it can then stand for none of them. Guessing at misspellings by their letters was rejected. |
| 3343 | A test had no sites, so a budget `per: site` was one pool, and the test decided otherwise than the cluster. `policy test` did not know their `match`. | A test takes `sites`, and each site has a Prometheus of its own. `policy test --prometheus` takes `--site`. |
| 3344 | YAML's `<<` was an unknown field in a test, and a no-break space was not named, although a policy has both. | One loader and one piece of advice serve both. |
| 3345 | `policy check`, `policy apply`, `init`, `hold` and others had no `--json`. | They have. |
