# 177. An upgrade from 0.5.0 loses some requests' keys, and can end all series numbers

Found by model-run testers of the operator's tools and of suspected losses.

**How it showed.** A release of a service, sent again under its key after the upgrade, lifted a newer hold. A resent reasoner setting undid a later
one. On a cluster that had once been recovered, every series number got 409.

**Cause.** 0.5.0's receipts hash the order as its gateway had completed it, and today's gateway completes it otherwise. And 0.5.0 put no
generation's tag into series numbers.

**Fix.** An order is also looked up in the forms that 0.5.0 would have kept. The conversion notes the generation that was current, and numbers in that one carry no tag.

**Test.** `tests/formats/state/test_repeats_across_an_upgrade.py`, with the real 0.5.0. Both scripts pass.

**Cost.** Two more hashes for a hold. Not timed. A retraction with `last` that is resent across that upgrade is still logged twice, over the same positions.
