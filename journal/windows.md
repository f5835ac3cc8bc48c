# Windows: the zone's data goes in the log

**Problem.** A `window` turns log time into local time inside the fold. Members with different time-zone data, as after one machine's
upgrade, would decide differently, and their marks would stop matching.

| option | verdict |
|---|---|
| The system's data | Diverges, and containers often have none |
| The `tzdata` package on each member | Diverges during a rolling upgrade, and a replay of an old log could differ |
| Log the zone's POSIX rule, such as `CET-1CEST,M3.5.0,M10.5.0/3` | Short, but wrong for zones whose future changes are listed one by one, such as Morocco's |
| Log the zone's whole TZif file with the parsed policy | **Chosen.** A few kB at most, and `ZoneInfo.from_file` reads it |

Only the last was built. Its cost is that a change of a country's rules needs the policy to be applied again. `policy diff` shows the data's hash.

**Daylight saving.** The rule is a test of the wall clock, with no instant worked out for an opening. So a repeated hour counts twice, and a skipped one never.
A blocked need wakes at the next edge by the wall clock, or the next quarter of an hour, since clocks change on those.
`tests/runbooks/test_windows.py` walks both of Oslo's changes and Lord Howe's half hour that way.

**Beyond the contract.** `from` and `to` default to 00:00, so a weekend's freeze needs only `days`. A window is asked before budgets, or a need that waits for
Saturday would page for a full budget all week. Replicas get no head start on the end of a hold-down that names kinds.
