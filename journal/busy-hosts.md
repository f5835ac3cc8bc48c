# What failed on busy hosts

`make test` failed twice in a fresh clone on a busy host, and an audit saw starts of 23 to 32 s with no known cause. The method
that found most was to pin a whole cluster to one core of a host that was already loaded, and to pause members at random.

## A trouble that never cleared

The test moves an archive, so the archive was suspected, and reading it gave a plausible race. That was the wrong guess. Fourteen
runs on one core all passed. With members paused for up to 0.7 s at random, one of 56 runs failed, and printed its troubles: "the disk
has stopped finishing writes" and "part of the log is on only 3 of the disks", on a sound cluster of three.

A member looks at its health once a second, and aged a trouble from the last look that was *good*. The test allows 0.5 s. So every
sound member reported both troubles for half of each second, and two that were half a second out of step were never clear together.
In production the same happened for a moment after a pause of 10 s. A trouble now ages from the first look that was bad.

## A race after `recover`

Machines that share a folder each delete their marker and sync its directory, and the last deletes that directory. They now take
turns, under a lock on it. Ignoring the error would have left the deletion unsynced. The same kind of race was in `write_file`, whose
draft had one name for all writers.

## Slow starts

CPU seconds until all five machines were ready, with all 30 processes on one core, on a host at a load of about 40. Each figure is one run.

| with TLS | CPU seconds |
|---|---|
| As released: 1.5 s for the connection, the handshake and the greeting together | 34, 37 |
| 15 s for all three | 22 |
| 1.5 s for the first two, and 10 s for the greeting | 20, 25 |
| Without TLS, as released, for comparison | 15 |

A server that is greeted by an unknown process dials back, with a handshake of its own, before it answers. On a host short of CPU that
outlasted the caller's 1.5 s, so both sides threw their work away and began again, which took more CPU. On a core that was shared with other
work, one test of such a cluster took 145 s, and another cluster was not ready after 180 s. The short limit is there to find a healed network, which is a
matter of connecting, so only the greeting got longer. The audit's host is gone, so this is a likely cause of what it saw, and not a proven one.

| bytecode, without TLS | CPU seconds |
|---|---|
| For everything | 19, 26 |
| For the libraries only, as in an editable install that may write none | 27, 29 |
| None | 64 |

`make` now compiles the sources. By import time alone, that takes a machine's six processes from about 3.3 s to 2.0 s.

## In the tests

- A kill or a freeze returned before the signal had taken effect, and the test then copied files or bound ports. Both now wait.
- The log's tests drew ports at random from the range in which other tests had claimed blocks. They now claim theirs.
- Certificates that expired after 25 s had to outlast a start. Their life is now 10 s and three times a start that the test has just timed.

These three were found by reading, and none was seen to fail for that reason.

## The least versions

`uv pip compile --resolution lowest-direct` and about 900 of the tests showed two more bounds to be wrong. Before 0.21, msgspec's errors are
no `ValueError`, so bad input escaped its handlers. Before 3.13.4, aiohttp does not bound the number of headers.

## Three more races, all in tests

They showed only while two or three whole test runs shared the host. A model-run review found my first repairs of the first and the last
weaker than the originals, and the table has the repairs that it asked for.

| test | cause | repair |
|---|---|---|
| A later release folds no entry of the old rules | It took a gate's index for what was settled. An unconfirmed tail is rightly folded anew | Ask the log what marks have confirmed |
| An upgrade that cannot finish | It asked a gateway that was not yet listening | Wait until it listens, and then demand 503 |
| The OpenTelemetry SDK's errors | Three exports 51 and 22 ms apart passed for copies of one reading | Stamp them a second apart |
