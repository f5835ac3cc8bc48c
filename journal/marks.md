# Marks: nothing leaves a gate on its own word

## The problem

Five gates fold one log, so a record that crashes one crashes all five, and again after each restart. A policy with
`per_s: .inf` did that. Logging "skip it" is unsafe, since one gate may already have folded the record and released an
action. A model of six protocols, checked over every interleaving, left one that survives a wiped disk: output waits for two
matching marks in the log, two failures set an entry aside, and the first pair wins.

## What a mark says

Gates read in batches of their own, so two rarely stop at the same entry.

| option | verdict |
|---|---|
| One index and digest. The ledger takes the lower of two indexes, and each gate compares digests itself | Rejected on paper: late marks of two faulty gates make the sound ones start over, again at each replay |
| **Every change of digest since the last confirmed entry, and how far the gate has folded** | Chosen. The ledger alone says what is confirmed, and takes a mark only if it passes through the confirmed point. About 75 bytes |

`tests/gate/server/test_marks.py` runs the real classes round a toy gate, through every state that three gates, one doubtful
record, one faulty gate and one wipe can reach. With either rule removed, it finds two histories or the faulty one.

## What it costs

`galewatch bench storm --scale 0.25 --duration 60`, seeds 1 and 2, with the same fold in every row. The host was busy and
grew busier, so CPU is given as a multiple of the gateways', which marks do not touch.

| | marks in 77 s | gates' CPU | logs' CPU | median to a decision, s | p99, s |
|---|---|---|---|---|---|
| No marks or seals (four runs) | 0 | 1.32-1.38 | 2.05-2.18 | 0.06-0.07 | 2.0-2.2 |
| All five mark at once, and read the log every 3 ms while they wait | 4,810 | 1.81-1.84 | 2.26-2.38 | 0.08 | 1.9-2.0 |
| The last matching pair goes first | not counted | 1.65 | 2.30 | 0.10 | 1.7-2.2 |
| **The same, and gates ask the ledger** | not counted | 1.55-1.68 | 2.27-2.45 | 0.11-0.17 | 2.1-2.3 |

A later run of the last row, with the new fold and a leader killed, logged 2,266 marks in 87 s.

The p99 is the reasoner's, and no row differs from another by more than the noise. The median pays 40 ms or more. At
Northgale, profiles put marks at 3 to 6% of a gate's main thread.

The last row is not the quickest at the median. It was chosen for a gate with a backlog, whose mark lands at the head of the
log: reading in order, it would wait out its whole lag a second time. That was reasoned, not measured.

## What went wrong

- In a burst a pass could take a second, and a mark needs several turns of the event loop. A saturated cluster logged 1 to 10 marks
  in 5 s. Passes now end at 50,000 positions or 16 records.
- Arming a CPU timer round each pass, to catch a gate that spins, was 2.4% of the gate's profile. A watchdog that is fed
  about once a second does the same.
