# Testing the shared log of an upgrade, the archive's fixes, and drills

A model-run tester tried the fixes of bugs 2084, 2004, 226, 2007 and 2008, on real processes beside a real 0.8.0, with no load.

## Found

A machine of 0.8.0 needs no gate for much of its work, and now reaches the log after the hand-over. That gave bugs
[2290](../bug-2290-both-releases-send-each-query.md), [2291](../bug-2291-an-old-members-backup-cannot-be-recovered.md) and [2292](../bug-2292-an-old-machine-reads-samples-without-labels.md).
The others are [2293](../bug-2293-release-fails-against-0-8-0.md) and [2294](../bug-2294-a-full-disk-holds-the-upgrades-fence.md).

## What held

With two members upgraded, and again with three, a revoked token got 401 at all five, discovery added a host, and an old gateway's events drained it.
A stop at an upgraded machine bound the old gates. It and the holds outlived the hand-over. Killing the third member in mid-hand-over let 0.8.0 decide again.

Fifteen earlier reproductions passed: of archives' moves and outages, of drills, and of old members beside a recovery. One needed a second run, since its drill did not start, for an unknown reason.
The fix of 226 was only read.

## The changed checks

| check | verdict |
|---|---|
| `test_mount_points.py` | Stricter |
| `check_series_numbers` | As strict: it leaves out only a query's signal |
| `test_a_drain_and_an_undrain_take_turns` | As strict for what ran. It no longer checks that a cancelled decision was in turn |
| `benchmarks/faults/upgrade.py` | Weaker. From 0.8.0 an old member usually leads, so `leader-killed` seldom kills an upgraded one |

Both have since been tightened. The test holds cancelled decisions to every check of order and time, and `leader-killed` also kills an upgraded member if the leader is not one. One run from 0.8.0 at 6,000 events a second killed both, kept every promise and missed none of 116 actions. No decision came for 7.9 s.

## Leads, from reading

- A failure of the old leader's query may end the series that a new member has just read.
- In `Router._believed`, retired machines still vote against present members. A drill on three retired addresses may tie with three survivors, at a worker.
- A deletion is now noted in every archive first. A former archive that is full may so prevent all deletions.
- Upgraded gates cannot fetch seals from old ones. Under retention, three whose own seals have all expired may hold a fence that they cannot finish.
- Once, a new cluster of 0.8.0 refused its own token to `settings set`. That was not explained.
