# Twice the load, for a minute

The goal: a cluster refuses early, loses nothing acknowledged, obeys a stop within 1 s, and is current 30 s after.

`benchmarks/faults/overload.py` confines five machines to a few cores, with noise and churn, and stops the agent twice. The capacity is what they took while those cores were full.
A stop is obeyed once it is answered and the target has had its last call. A cluster is current once no machine says again that it is unready.
Divided means two shards and two workers. Every run is below. The host's load average was 49 to 118 on 32 cores, and its gauge 37 to 71 ms.

| load, a second | layout, cores, scale | seed | taken | refused | longest held, s | stops, s | current after, s | p99 to a decision, s | missed |
|---|---|---|---|---|---|---|---|---|---|
| 2 million events | Whole, 3, 0.2 | 11103 | 1.09 million | 0 | 1.7 | 0.31, 0.18 | 1.2 | 4.9 | 0 of 72 |
| 2 million events | Divided, 3, 0.2 | 11105 | 0.80 million | 1% | 3.0 | 0.62, 0.24 | 1.6 | 5.0 | 0 of 73 |
| 6 million events | Whole, 3, 0.2 | 11103 | 0.99 million | 0 | 2.9 | 0.21, 0.24 | 0.8 | | **1 of 73** |
| 200 patches, 20 incidents | Whole, 2, 0.25 | 11106 | 109 | 4 tries | 2.3 | 0.11, 0.11 | 25.6 | 4.4 | 0 of 616 |
| 120 patches, 12 incidents † | Divided, 2, 0.25 | 11107 | 50 | 0 | 1.6 | 0.17, **1.09** | 0 | 5.1 | 0 of 425 |
| 500 patches, 50 incidents | Whole, 2, 0.25 | 11106 | 68 | 26% | 4.3 | 0.17, 0.10 | **31.8** | 10.8 | 0 of 673 |
| The same † | Whole, 2, 0.25 | 11106 | 39 | 71% | 3.6 | 0.21, 0.07 | **31.0** | 7.9 | 0 of 667 |
| 1,000 patches, 100 incidents | Whole, 2, 0.5 | 11104 | | | | | | | Not judged |

† With the window of patches, which was not kept. It refused nothing in the divided run.

- **Nothing acknowledged was lost,** and nothing was escalated.
- **It holds back more than it refuses.** These senders await each answer, so the surplus stays with them.
- **One stop took 1.09 s.** Some 60 processes shared two cores, and a log waited for one up to 94% of the time. Giving the log priority was [rejected earlier](life-of-a-request.md), and not tried again.
- **Senders of patches keep their backlog,** and go on for 30 s more. So those clusters were still overloaded for most of the time that they took to be current. The flood keeps none.
- **The miss broke two checks of P5, and was not the overload's.** An old instance's only sample before a deploy was a spike, as in [bug 1070](bug-1070-a-spike-leaves-a-version-unknown.md).
  That service's history alone, in process, was missed in four of five timings, and in none of 20 without the spike.
- **The last run was cut short** by the script, when an order had not been answered for 60 s. It now waits longer.

## A window of patches

Nothing paces patches, and at 500 a second two resumes took 15 and 41 s to be answered (bug 1112). I guessed that patches were what kept the gates behind.
`experiments/overload/patch_window.patch` lets only as many be unanswered as take 0.8 s, and refuses the rest after 0.4 s. Resumes still took 5 and 33 s, so the incidents probably fill the gates by themselves.
Decisions were quicker, but it took 43% fewer patches, in one pair of runs, and it was never run at ten times the size. So it was left out.
