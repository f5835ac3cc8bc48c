# No one machine's clock dates evidence or times a hold

Bugs 2201 to 2203 each trusted one machine's clock. Bug 2035 took a step of most clocks for time that had passed. Only the kept options were built.

| problem | option | verdict |
|---|---|---|
| Dating | The fold gives undated rows their entry's log time | It misses discovery, queries and tokens, which need the time before they write |
| | Every process follows log time | After fast clocks are put right it stays ahead, so a deploy would be dated after its own samples |
| | The leader answers each barrier with its members' median, capped at log time | **Kept.** A process holds its own clock within the answer's round trip. 0.8.0 ignores the extra field |
| Pace | Drop log time's floor of 90% | Log time would stand still under one slow clock with two members down |
| | Scale the leader's monotonic clock by the median of the members' rates | **Kept.** It takes two spans of 1 s to notice, so each new leader at twice the rate gains about 1 s |
| Holds | Require steady time too | No outage would count, and it is promised to |
| | Put expiries off by each jump of log time over steady time under one leader | **Kept.** Jumps are rounded to seconds, so that the checker finds the same from ticks alone. One under 1.5 s is ignored |

**Limits.** A step while there is no leader leaves the same log as an outage, and counts. A pause of all members that keeps the leader leaves the same log as a step, and does not.
That weakened the promise that outages count, so a leader that was paused for 10 s now resigns. Counting the pause as steady time was rejected, since workers would be taken for gone.
A shorter pause still prolongs a hold, and so does a suspension in which the monotonic clocks stand still, since every clock then reads as it does after a step.
While log time runs at 90% to come back, a hold lasts up to a ninth longer. A step still expires a wait for approval or a token early, which starts no action.

**Cost.** One float in each answer of the leader, and no further message. It was not timed.

## The design in outline

The manual leaves these details out. They describe 0.10.0.

The leader stamps each entry twice. *Log time* follows a majority of the members' clocks, and never falls: if it is ahead, it runs at 90% until they catch up. *Steady time* counts only what a monotonic clock saw pass.
A leader whose clock runs fast slows both to the other members' pace. Undated records, queries' answers and discovery's findings are dated by the median of the members' clocks. So are calls to actuators and alerts to Alertmanager.
Hold-downs, rate limits and retention need both to have advanced, so no clock jump shortens them. The log's own safety depends on no clock.
A timed hold counts the gap between two leaders, which is an outage. A jump of log time under one leader moves its expiry instead.
