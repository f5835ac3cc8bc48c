# Where the time goes, before the redesign

## The questions for separate machines

One host of 32 cores is full before a storm at ten times begins, so it cannot say which of the product's parts makes others wait.

1. At the brief's size on five machines of 4 cores, and at ten times on fifteen of 8: how long does each phase of a decision take, what do the machines do meanwhile, and why are the last ones last?
2. Do `--meet` and `--read-back` work between real machines, and how long does the sliced check of ten times take?
3. Can one machine of 8 cores send a sixth of a hundred times on schedule?
