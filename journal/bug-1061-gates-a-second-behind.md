# Bug 1061: an overload keeps the gates a second behind (open)

The fix of [bug 901](bug-901-storm-waits-at-gateways.md) widened the gateways' window. The model of an overload then failed, and its limits were raised: from 1.25 to 1.8 s for the worst lag,
and from 0.75 by way of 0.8 to 1.1 s once settled. That was against our rules. The first limits are back, as an expected failure in `tests/known_bugs/test_overload.py`.
The raised ones remain in `tests/scale/test_pace.py`, only so that it gets no worse.

**Tried,** in that model: a lower aim for the delay, and closing the wide window before that delay is reached. The healthy storm is 6 million events a second on gates that fold 8 million,
with 0.5 s in transit and pauses of 0.4 s. Each figure is the worst of the test's cases, in seconds.

| aim | closes at | overload: worst lag | settled lag | healthy storm: longest wait | with 0.6 s in transit |
|---|---|---|---|---|---|
| The limits | | 1.25 | 0.75 | 0.5 | |
| 0.8 (kept) | 0.8 | 1.70 | 1.02 | 0.38 | 0.34 |
| 0.8 | 0.55 | 1.28 | 1.02 | 0.56 | 1.04 |
| 0.7 | 0.55 | 1.22 | 0.96 | 0.70 | 1.19 |
| 0.6 | 0.55 | 1.20 | 0.94 | 0.81 | 16 |
| 0.55 | 0.55 | 1.12 | 0.78 | 1.10 | 16 |
| 0.5 | 0.5 | 1.08 | 0.74 | 15 | 16 |

Only the last row meets the limits, and it lets in as little as 1.7 million events a second of the healthy storm.

**Cause.** A gateway sees one delay, and cannot tell a queue from a pipeline that is long. Subtracting the least delay that it has seen might pass the model, whose transit is constant.
A real gate's grows with its load, so that was not built. The gates would have to say how much of their time is idle.

[Real overloads](twice-the-load.md) of twice the capacity escalated nothing.

**Since then** a lasting overload is [refused by the gates' lag](refusing-by-lag.md). That entry says what is left.
