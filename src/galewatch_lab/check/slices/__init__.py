"""Judges a run that is too large to read back whole, or to replay in one process.

The record then has an *outline* of the log, with every entry but the events, and a random sample of whole
pages. One process checks all that needs no evidence against those. For the rest it cuts a *slice* for each
sender's set: a small record with only the inventory, changes and decisions that bear on the set's subjects.
Each slice is replayed where its events are, by the same code as a whole record.
"""
