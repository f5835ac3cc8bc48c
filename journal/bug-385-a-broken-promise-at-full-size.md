# 385. One full-size run ended with a broken promise

Found while timing 0.7.0 beside 0.6.0, at commit 8f5b6f3. **Open, and not traced.**

`galewatch bench leader-killed --duration 60 --seed 7103` printed `promises=BROKEN`. Only the last 2,000 characters of its output were kept, which
do not name the check. It took no action against the script and acted on no look-alike. 0.6.0 kept every promise on that seed.

At 5fe093a, on a shared host, that seed kept every promise twice, and seed 7104 once. In that last run, at a load of about 100, 211 of 1,321 required actions were missed or escalated, with no control beside it.
The gate's verdicts and the checker both changed between those commits, and [they still disagree](review-of-changed-checks.md) on some random policies, so either may have been wrong.

**Test.** None. To look for it, repeat that command on a quiet host and keep the record.
