# Trying a policy before it is applied

## The problem

A threshold that is wrong by a factor of ten passes validation, and can drain hosts up to the fleet's budget. An
operator needs to see what a file would have done. The same machinery had to run 348 days of a public fault trace in
a reasonable time.

## What runs

| Option | Verdict |
|---|---|
| Evaluate the conditions only, and list when each would fire | Rejected on paper. Budgets, hold-downs and look-alikes decide what is really done, and they would need a second implementation. |
| A second gate on each machine, in shadow | Rejected on paper. It doubles the gate's cost on the machines that matter most, and answers only about the future. |
| The deterministic simulator | Rejected on paper. It runs every process's real loop, heartbeats included, so idle time is not free. |
| **The real gate, feeds and replicas, driven directly, on the operator's machine** | Chosen. The cores do no IO, so the driver is under 200 lines. |

The driver takes a step every 0.1 s while a slot is open or events are arriving, and otherwise jumps to the next
timer. At the replicas' real idle rate, 348 days would be 300 million reports. It takes 4 to 8 CPU-seconds.

The command fetches stored frames and not `/v1/log`. That keeps each batch's source, without which a Prometheus
twin's samples would count twice, and the gateway does not have to render millions of JSON lines.

## What to compare with

The obvious baseline is the decisions that were really made. I measured how close a replay of the *unchanged* policy
comes to them, on 144 s of benchmark traffic at a tenth of full scale, from the log's first entry: 131 of 132 actions
matched by kind and target, and the replay had none extra. (At full scale, over 62 s, all 250 matched.)

I expected the odd one to be a flaw in the driver. It was the cluster that was wrong: three of five replicas had erred
on a look-alike and rolled back a deploy, 3 to 2, where the replay's unerring reasoner voted 4 to 0 against.

So even in the best case, a comparison with history shows differences that the candidate did not cause. A window that
starts late adds more, because the replay does not know about earlier burn-ins or drains. The command therefore replays
both policies from the same blank start, with a reasoner that never errs. That costs twice the time: at full
scale the pair runs only about four times as fast as the clock, and half of that goes to the ten replicas.

## What it still gets wrong

Both sides are blind to facts from before the window, so both may drain a host that is under test. Starting from a
gate's checkpoint would fix that, but only the latest is kept, and it stands at the end of the window.

## The fault trace

I expected the hold-down and the limit of three attempts to bind, since 51 of the faults begin within an hour of that
host's repair. The hold-down blocked one decision and the limit none. What matters is rack size, which the trace does not
give: of 584 faults, the rack budget cost 94 with racks of 8, one with racks of 20, and none with racks of 40. The
published table has all three, because any one alone would have been my choice of the result.

## Results on public data

Each script under `examples/` credits its data, and prints the full table.

| InfiniteHBD's 584 faults | racks of 8 | racks of 20 | racks of 40 |
|---|--:|--:|--:|
| Drained, or began on a drained host | 473 | 568 | 569 |
| Missed: over in under 30 s | 15 | 15 | 15 |
| Missed: blocked until it ended | 96 | 1 | 0 |
| Drains with no fault, or undrains during one | 0 | 0 | 0 |
| Pages | 95 | 1 | 0 |

A drain that nothing blocked came 25 s after the fault at the median, and 32 s at worst. Three samples take most of that.

On 19 of NAB's series, fixed thresholds acted in 11 of 34 anomaly windows, and 19 of their 32 actions fell outside any. The thresholds were set once, from the same series' percentiles.
One serves every host, and those hosts' usual CPU runs from 0.1% to 92%. In both replays the stand-in erred 5% of the time.

| PetShop's and Online Boutique's 90 faults | Cause named most often | Innocent rolled back, of 151 | Guilty missed, of 68 |
|---|--:|--:|--:|
| Roll back whatever fails | | 100% | 0% |
| Roll back unless a dependency fails | | 37% | 7% |
| Blame only the most deviant service with no failing dependency | 56% | 22% | 26% |
| **Galewatch**, with a stand-in that never errs | **45%** | **36%** | **12%** |

The three simple rules were scored outside the script, and Galewatch does not beat them. Nine innocent services got no verdict, and count as not rolled back.
In these systems a fault often shows in the faulty service's dependencies too, and an incident has only four or five samples.
