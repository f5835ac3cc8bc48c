"""Keeps each service's timeline and ledger, and the pasts of its instances. `histories.py` is the way in."""
