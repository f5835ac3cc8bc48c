# A record for each person's word

**The problem.** A target and kind had one hold. Three side tables patched that: a hold beneath a veto, a veto's date, and its items. Bugs [2031](bug-2031-a-hold-erases-a-veto.md) and [2034](bug-2034-items-share-one-veto.md) were combinations that they missed.

**The design.** `Controls.holds` lists, under each name, one record for each author's hold and for each author's veto of each item. The side tables are gone. A late release is still checked against the name as a whole, and whenever one record ends, the rest count as set anew.

**What a release lifts** was the hard part. These were weighed, and none was measured.

| Option | Verdict |
|---|---|
| All under the name | Ending your own hold ends a colleague's, which is the bug again |
| Only the sender's | Every script that releases under another token breaks, and nobody owns the agent's vetoes |
| The sender's, or else all | The first version. If your hold has just expired, your release lifts a colleague's |
| The same, but refused if the sender's own ended beside those that stay | Chosen, with `placed_by` to name another's |

**Limits.** People who share a token are one author. The checker reads holds before it knows of vetoes. So it takes a release by a veto's author to lift others' holds too, and misses the refusal when only vetoes stay. It may then ask for an action that is rightly withheld.
