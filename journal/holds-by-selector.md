# Holds by selector, and holds that expire

A hold had to cover whatever matches at each moment. No step could grow with the fleet, and a decision had to stay cheap among 1,000 such holds.

## Which targets a selector covers

| Option | Verdict |
|---|---|
| Expand it to a hold on each host | Not built. A fleet-wide hold would write 100,000 rows, and every patch would have to redo them |
| Try every selector at each decision | 1.8 to 4.3 ms for each lookup among 1,000. That is far more than the decision |
| Cache the answer for each target | Not built. In a storm nearly every target is new to the cache |
| Index the selectors (chosen) | Each is filed under one `=` matcher. Regexes on one label are joined in bundles of 64, which RE2 tries as one |

CPU time of one gate in one process with 100,000 hosts, in two runs at a load average of about 40:

| Step | Cost |
|---|---|
| A hold over every host, all healthy | 0.22 to 0.36 ms. With 1,000 hosts, 0.24 to 0.30 ms |
| A lookup among 1,000 racks' holds | 3 to 4 µs |
| The same among 1,000 regexes | 30 µs |
| The same among 1,000 selectors that have only `!=`, none of which matches | 0.9 to 1.6 ms |
| 1,000 holds that expire in one round | 14 to 22 ms |
| With 5,000 failing hosts (one run): a rack's hold, and a hold over all | 15 ms, and 89 ms |

Selectors with only negative matchers are not indexed. Each covers nearly the whole fleet, so nobody needs many.

A change of a selector looks at each target that has a need, and at no healthy one. Held needs could have waited in a queue of their hold instead.
But a queue wakes all its needs whenever one leaves, and placing a hold would still need the search.

## Expiry

It goes by log time alone, unlike a hold-down. Steady time stands still while the cluster is down, and a person who was told "until 04:00" expects that.
It counts as a release for late orders, so one that was meant for the expired hold cannot lift the next.

A veto and a hold on one kind share a name, and no veto used to be cast where such a hold stood. With expiry, the agent would then have redone what a person had undone.
So the veto takes the name, the hold is kept in `under_vetoes`, and each ends by itself.

## What went wrong

Three more fields took the hold's record to 16. msgspec then writes a longer map header, even if the defaults are omitted, and the log no longer recognised the record's type.
Executors would have missed every hold in their last check. An existing test caught it, and `record_type` now reads both headers.
