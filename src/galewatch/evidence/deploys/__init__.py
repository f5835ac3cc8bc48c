"""Each service's versions: what ran when, and whether it was well.

The rest of Galewatch asks its questions of these:

- `releases.py` has notices and verdicts, and says what a service runs and what it can go back to.
- `census.py` counts the instances that bear a premise out, by version.
- `doubts/` has the reasons to hold a rollback back, or to page, that neither of those shows.

`Observations` drives the others, each of which imports only from those below it:

- `updates/` takes notices, patches, late samples and retractions, and has verdicts taken in turn.
- `judging/` decides whether a replaced version was well.
- `storage/` keeps each service's timeline and ledger, and the pasts of its instances.
- `traces.py` reads what one series said over time.
"""
