# Whose clock log time follows

## The problem

Log time never falls, so a wrong step forwards lasts: at 90% speed, for ten times its size. Meanwhile every sample looks old, every
series is unknown, and the agent decides nothing. [An audit](tests/audit.md#what-the-checks-did-catch) on separate machines met this. Two clocks were
an hour ahead, and a partition left them with one other member.

## Options

| option | two clocks an hour ahead, and two members away | one slow clock, and two members away | |
|---|---|---|---|
| The median of the clocks that the leader knows | An hour ahead, and no decision in the run's last 102 s | Right | Replaced |
| The latest time that a majority of all five has reached | Never ahead. With the third clock slow, 1.5 s behind after a 14 s cut | Loses 0.1 s a second, and mends once a member returns | Kept for 0.2.0 |
| The same, forgetting a silent member's reading after 5 s | The same | The same, and now also under a leader that had heard them | Replaced within the hour. It dated a reading by its arrival |
| The same, dating a reading by when it was asked for | The same | The same | **Kept.** Otherwise two stale readings and a third fast clock move log time an hour, with only one clock wrong |

## The wrong guess

The majority's time was already used, but only for a leader's first 0.25 s, as if every member had been heard by then. The test of two wrong
clocks kept all five members up. Falling behind mends at once and running ahead does not, so the two errors were never worth trading.

I made the same kind of guess again with expiry, and took a message's arrival for its age. An audit held two fast clocks' replies in the network,
put those clocks right, set a third wrong, and let the replies go. Log time jumped 3,592 s in three runs of three. Only the asker's own
monotonic clock can bound a reading's age, so the leader dates it by its round of heartbeats, and a candidate by when it stood. No message changed.
A review then found that a refusal carries the voter's term and not the canvass's, so only granted votes are read. What is left: on disks so
slow that votes are 5 s old on arrival, a leader's first entries follow no clock, and are stamped just after the last, until a heartbeat is answered.
