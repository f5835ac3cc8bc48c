# Bug 2084: one death in mid-upgrade stopped all decisions

**Found by** a model-run tester, from a limit that the manual admitted.

**How it showed.** Two machines were upgraded, and one of the other three died. Four connected machines stored nothing, and drained no faulty host.

**Cause.** Releases refused each other's connections, so neither side had the three members that the log needs.

**Fix.** Members of 0.8.0 and of this release [share the log](two-releases-one-log.md), and two gates of either release decide.

**Still open from 0.7.0 and earlier.** Their members refuse any greeting but their own, so this release would have to speak their protocols too. Their ledgers also differ:
0.7.0's has no retention, and sets an entry aside where today's only shortens a round. Members would disagree about what the log says, and a snapshot from an old leader would drop those fields.

`experiments/one-log-with-0.7.0.patch` tries it, by greeting the log's peers as 0.7.0 does. The tester's script then passes, so the messages are compatible. But the ledgers are not.
Given the same two failures in mid-round, the real 0.7.0 set entry 5 aside, while 0.8.0 and this release set nothing aside. A member keeps its ledger when it is upgraded, and a leader sends it to others, so gates would skip an entry that was confirmed.
A wrong history is worse than a pause, so the patch was not kept.

Sharing the log only until the hand-over would avoid that, and cover a death while two members are upgraded, though not while three are. It needs two greetings on one port, and a way to shut 0.7.0 out before the first new mark. That is left to try.
`tests/known_bugs/test_upgrade_from_0_7_0.py` is the expected failure.

**Tests.** `tests/formats/test_deaths_in_mid_upgrade.py` kills a machine before, during and after the hand-over, beside a real 0.8.0.
`tests/gate/server/test_half_upgraded.py` and `tests/scale/test_roster.py` hold the parts.

**Cost.** An upgrade may take an election or two more, and a worker asks its gate one more question before it joins. The design's entry has the runs.
