# The C fold's roofline, and fifty runbooks

**The problem.** At ten times the fold seemed to take 0.5 µs an event in a shard. Events come in no order, and each needs seven cache lines of its row.

**A wrong guess** was that this was its steady cost. The profile was of a cluster's first seconds, when the kernel clears each row's page and a row with fewer than four samples took the slow path.
On the test host, first touches cost 0.3 to 4 µs a row, which in a run of a minute was twice all the rest of the fold. Returns to Python do not matter: there is one for 670 events in a storm.

| ns an event, on a shared host at a load average of 25 to 130 | |
|---|---|
| The floor: a C loop that only touches seven lines of random rows, among 450,000 | 21 to 33 |
| The fold, with rows in order | 55 to 65 |
| The fold, with rows at random | 75 to 110 |
| In a replay of a hard storm, between Python's work | 125 to 140 |
| The same at the ordinary rate, where each pass starts with cold caches | 230 to 270 |
| In a shard at ten times, on slower cores, in a storm | about 220 |

Each change was raced against the code before it, on one core, and kept the digests:

| change | gain | kept |
|---|---|---|
| Prefetch the row of every table of the signal, and not only the first | With five conditions, 425 ns a row to 101 | Yes |
| Young healthy rows take the short cut | A third of their cost | Yes |
| Prefetch routes, row numbers and rows in batches of 32, so that page walks overlap | With the two above, 15 to 20% in the replay | Yes |
| Inline what the compiler had left as calls | 7% in the replay | Yes |
| With many tables, prefetch three tables ahead | 15% with forty, and nothing with five | Yes |
| Fetch whole rows in the batch, or with loads, or in batches of 16 to 128 | 2 to 40% worse | No |
| A ring of rows' addresses, to spare the prefetch its look-ups | 1% | No |
| A further short cut for healthy samples of healthy rows | 15 to 20% alone, and 3 to 5% in the replay | No: it repeats the rules |
| Interleave the rows of one signal's tables | 19% with fifty runbooks, half of which huge pages alone give | No |

Half of the fold's time is spent waiting on prefetches, which is why fewer instructions gain so little. By the floor's loop, five aligned lines in place of seven would save about 9 ns, so rows were not rearranged.
**The fold is still four to five times its floor.**

## Fifty runbooks

`benchmarks/runbooks.py` puts 43 conditions on one signal of hosts, and 9 on one of instances. So an event updates 11.6 rows.

| cost | share | cure |
|---|---|---|
| NumPy told each table's listeners of every sample, and brakes judged every sampled host again | 18% of the gate | The fold notes only samples that may change a host's health |
| A call to expire each table in each round | 8% of the gate | One call for all |
| A hint stirred every kind that read the *signal*, and each took a census. An undrain took a census of every other drain. Idle signals were surveyed | Together 8% of the gate, and 18% of a worker | Hints go by condition, a calm row needs no census, and unused tables are passed over |

The gate's marks stayed the same. A worker cast the same 76 votes, two of them 0.1 s sooner or later.

`galewatch bench ordinary --scale 0.3 --duration 40` on four cores, in turns, at a load average of 60 to 130. Other work on the gate and the workers landed between the rows.

| | cores: default, fifty | p99, s | MB a machine |
|---|---|---|---|
| [Before](example-runbooks.md) | 1.94, 3.70 (+91%) | 2.7, 12.9 | 673, 1,755 |
| After the three cures, with a profiler on both | 1.73, 2.86 (+65%) | 3.0, 2.9 | 561, 1,178 |
| At the end | 1.71, 2.37 (+39%) | 2.35, 2.59 | 541, 1,157 |
| Another seed | 1.64, 2.48 (+51%) | 2.87, 2.38 | 543, 1,154 |

Fifty idle runbooks took 1.90 cores (+11%) and 698 MB. Each p99 is of about 60 actions, so it is the slowest one.
**The goal of +50% is for full size, which was not run,** since it needs about 15 GB. It is probably missed there: the extra rows grow with the fleet, and much of the default's cost does not.

What is left follows the number of rows: folding them, clearing their pages, and sealing them. Conditions on one signal could share a buffer of samples, but each needs its own machine and trace, which are half of a row.
Rows could be left out until a sample first fails a condition's `clears`, but with noise that is within minutes. Neither was built.
