# Bug 525: `why`, query parameters and `policy check` gave false answers

Found by a model-run tester who used 0.7.0 as an SRE would.

| what | cause | fix |
|---|---|---|
| `why` cited "a rule of an earlier policy" | It looked rules up in the policy as written, which lacks the caps that apply undeclared | It reads the rules in force, as the gate does |
| `/v1/decisions?host=h7` returned every host's decisions | No route looked at parameters that it did not want | One middleware refuses those that the OpenAPI table does not declare, and repeated ones |
| `policy check` passed `rate(x[5m])` and `x_total` as signals | A name was any text | Both are refused wherever a policy is offered, also under `labels.signals` |

Remote write, OTLP, alerts, `/metrics` and the console still ignore parameters. They have none of their own, and Prometheus drops its samples at a 400.
Operators such as `>` are refused only in a signal's name, since an alert may be called `CPU > 90%`.
A policy that a cluster already has is read without these checks, both when it founds the log and when `act` looks up a parameter's type.

**Tests.** `test_a_cap_that_the_policy_did_not_declare_is_described_and_only_for_its_own_kind`, `test_a_parameter_that_a_route_does_not_know_is_refused`,
`test_other_peoples_programs_may_add_parameters` and `test_a_signal_that_can_never_be_read_is_refused_unless_a_cluster_already_has_it`.

**Cost.** A gauge or an OTLP delta counter whose name ends in `_total` could be read, and must now be renamed before its policy's next edit.
A policy cannot say how a signal will arrive, and Prometheus's counters are the usual case.
