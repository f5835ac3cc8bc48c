# Bug 2008: a drill at a replaced member's address took the original's writes

**Found by** a model-run tester. A worker acknowledged events that were only in the drill's log, and `stop --local` stopped the drill while the original drained a host.

**Cause.** A log's client asks every machine that it has ever known as a member, and followed whichever claimed the highest term. A link also kept a connection on which another name answered.

**Fix.** A link refuses another name. A client believes a machine only while the answers that list it as a member outnumber those that do not, together with those still awaited.
Machines that this one's roster has retired cannot vouch for one another, which covers a worker that is cut off from the original.

| option | why not |
|---|---|
| Never ask a former member again | A client whose leader never changed has not asked since the replacement, so it does not know |
| Follow only the generation that it last saw | The original begins generations too, and a new process has seen none |
| Compare members' addresses | Folders may rightly differ, as behind relays |

**Test.** `tests/log/serving/test_copies_at_old_addresses.py`, on seeded replacements, outages and orders of answers, and `tests/wire/test_identity.py`.

**Cost.** A new route waits for three answers in place of one, and for up to 0.5 s if three members have just fallen silent.
A worker that slept through the replacement, and reaches the copy but none of the original, has nothing to tell them apart by.
