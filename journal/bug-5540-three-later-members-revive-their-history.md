# Bug 5540: three members of an abandoned history take restored members with them

**Found by** a model-run tester of healing, on real processes. It is open, and is what the fix of [bug 5240](bug-5240-a-lost-historys-member-is-elected.md) leaves.

**How it showed.** n6 to n8 healed n1 to n3. With those three down, n1 to n5 were restored by hand from older copies, and acknowledged events and a hold. The power failed, and n6 to n8 were back 10 s before the five.
They elected n6, and answered as a ready cluster with none of the events and no hold. The logs of n4 and n5 failed. In [bug 5542](bug-5542-workers-revive-an-old-log.md) the same path lost the restored history on every machine that answered.

It is a race, and that was one run of three. In another the restored five prevailed, but 25 s later the three still said that they were ready, in generation 0 and with no hold. The third showed nothing, and nor did a control in which only two came back.

It did not show when the three started beside running members, started together with them, or thawed. They were made workers first, or took the restored entries by relay.

**Cause, by reading.** A generation's high term keeps restored members from voting for the three. But three need no other vote. They learn the high term from n4 and n5, which are members in both histories, and a member follows any leader of a higher term.

| Option | Why not yet |
|---|---|
| Name the generation in each message, and ignore a leader of an earlier one | After a start, a member cannot tell whether its own generation committed, so it could ignore the true leader for good. That must first be kept on disk. |
| Have a restore change the lineage, as `recover` does | The lineage is in every machine's folder, which the log cannot rewrite |

Neither would keep the three from acting by themselves, which is a limit after `recover` too.

**Until it is fixed,** restore with `recover`, or first empty the later members' data folders, as the manual now says.

**Test.** `test_5540_a_restored_member_keeps_its_log_when_later_members_return`, which is expected to fail.
