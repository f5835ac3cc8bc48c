# Bug 126: a stalled reader of standard error hung the cluster

Found by a model-run tester of field reports.

## How it showed

With all five pipes full, the next election stored nothing and decided nothing until they were read.

## Cause

Logging wrote from the event loop.

## Fix

A thread writes from a queue of 10,000 lines. Lines that find it full are counted and dropped. A process that ends waits
2 s at most for the queue.

## Test

`tests/system/test_stalled_output.py`.

## Cost

One more thread in each process. One that is killed can lose its last lines. Time was not measured.
