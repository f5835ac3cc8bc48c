# Bug 340: in a storm, a scraper with facts in its bodies is held back (partly open)

**Found by** the model-run tester of the gateway. The fix of bug 188 brought it in.

**How it showed.** While 14,000 services had a bad deploy, a sender of 1,000 facts and 1,000 samples every 1.5 s waited 35 to 46 s.

**Cause.** A gateway blames any lag of the gates on the facts that it has let in, and pauses further ones.

**What is fixed.** Since the fix of bug 337, a pause takes 4,000 facts on their way. The tester's script passes, with samples
at most 2.7 s old (load 72).

**What is open.** If the scraper sends each round's 10,000 facts at once, its samples are up to 31 s old (load 71).
`tests/known_bugs/test_statements.py` shows it.

**An attempt that failed.** Senders within 800 facts and notices a second at each gateway, in bursts of 12,000, never waited.
That brought the 31 s down to 6.2 s (load 106). But it undid the fix of bug 188: under bodies of 400 notices at all five
gateways, none of ten unrelated hosts was drained within 60 s. Without it the slowest took 16 s, which is itself just late
(one run each, load 30). A fix probably has to learn from the gates how much of their time statements took.
