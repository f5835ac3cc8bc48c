# 232. A rollback in an outage can wait 33 s

The manual admitted it. **Partly open.** [231's entry](bug-231-scores-in-outages.md) has what was fixed, what is left and the scores.
