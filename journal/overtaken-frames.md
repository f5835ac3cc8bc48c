# Frames that a patch overtakes

## The problem

A frame holds numbers. If its subjects left and their slots were freed before it committed, 0.5.0 dropped its rows, although they had been
acknowledged. In a model-run trial, 225 of 300 hosts lost their `burn_in` that way, and were drained under test.

## Options

Only the last was built.

| option | why not |
|---|---|
| Always send names | Several times the bytes and ten times the CPU for each event. Kept for facts and deploys, which are rare and last for ever |
| Free a slot only some time after it retired | Needs no names at all, but a fast turnover then grows every table, and tables never shrink |
| Read the closed epoch's catalog | It is a file, and the fold does no IO |
| Keep the last N epochs' names | The log's leader knows nothing of epochs, so it could not tell which frames to refuse |
| **Keep freed names for 10 s of log time, and refuse a frame that is 5 s behind a patch** | Chosen. The leader knows times and patches |

The fold then reads each doubtful row as its names would be read at its position. A test sends every way of naming an instance through
random patches, up to ten patches late, and compares with plain dictionaries.

## What failed

- I first marked each series with the version at which it last became doubtful, and did not store the marks, since a mark that is too high
  costs only time. But a restored gate would then have checked rows that the others trusted, and could have found another answer. The test
  for doubt is now a function of stored state: the series is absent, or its instance shares a host.
- An instance that returned to its old slot named nothing new, so the catalog's version stood still, and a stray that it should have caught
  was never looked at again. The model test found that. Any instance that joins now raises the version.
- Former names expired only at the next patch. After twenty fast replacements of 12,000 instances, the stored world was 2.0 MB where it had been
  0.5. The gate now expires them at every step.

## Numbers that a sender holds

A recovered log gives out again the numbers that it lost. A sender's number now has a tag of the log's generation: 28 bits in 64, and 7 in
32. The tag is 0 in the first generation, so numbers from 0.5.0 hold. A first recovery always changes it. Between two later generations a
32-bit tag is the same once in 127 times, which is one more reason to ask for 64 bits, as the Python client does.

A hash of the series' names would have let numbers outlive a recovery, but no number from 0.5.0 would have passed.
