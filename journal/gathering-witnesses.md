# Witnesses in a zone of many workers

## The problem

A worker with a slice asks other workers about the witnesses of each rollback, and for a bulletin on all their services. It sent every request to every worker of its zone, and spaced its fetches by 12 ms for each of them.
With 45 workers that is 44 calls out and 44 in for each fetch, and half a second between fetches, which every rollback's call would wait out. This was worked out from the code: no zone of that size had run.

## Options

| option | verdict |
|---|---|
| Send each slot only to its reader | It saves bytes and no calls. The fleet's sample has 240 services, and a storm's surveys name thousands of instances a second, so each fetch still reaches every worker |
| Sample only a few workers' services | It would bound the sample, but not the neighbours on a host |
| A grid, in which each worker asks one in each row | 13 calls in place of 44, and two waits for a busy worker's pass |
| **The member's first replicas process gathers for the zone** | Chosen past twelve workers. It has no groups, and a zone already depends on it for its events |

It joins the requests of 60 ms, sends each worker the slots that it reads, and splits the answers (`replica/server/gathering.py`). A worker thus makes one call for a fetch and answers at most 17 a second, whatever the zone's size.
Up to twelve workers still ask one another, since the extra hop would cost them more than it saves. If the member is down, a worker asks another zone's, as it did when a mate was down.

The gatherer learns who reads what from each worker every 30 s, and from its answers. A slot that went to the wrong worker is unanswered once, and then goes to all.

## Tests

`tests/replica/causes/test_gathering.py` has 45 stand-ins for workers, whose groups move and which die. On real processes, one `hard-storm --scale 0.05 --nodes 15` was run with the limit set to 0, so that every fetch was gathered.
It kept every promise, and its 63 rollbacks took 2.4 s at most, at a load average of about 20. **No real zone of over twelve workers has run.**

## What still grows

- A bulletin lists its worker's groups and every service that was deployed within the rollback's window, and each worker gets all of them up to four times a second. At a hundred times that is about 0.6 MB each time in a storm, by estimate. It should carry only changes.
- Every 5 s a worker compares beliefs with all the workers of one other zone, and it keeps a connection to every worker of the cluster.

## The design in outline

The manual leaves these details out. They describe 0.10.0.

To weigh other causes of a deploy's errors, a worker that has only a slice asks its zone's other workers about their services. In a zone of more than twelve, the member gathers those answers for all of them.
Each answer may bring a *bulletin*: what has changed, since the asker last heard, in which services are in trouble or were just deployed.
