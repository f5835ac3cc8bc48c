"""The loops that run once for every event, in C. Each `NAME.c` has a `NAME.py` that is its only caller.

The wrapper answers for types, lengths and contiguity. The C checks every index that comes from data,
allocates nothing and keeps no state. Its results are the same on every machine, and `tests/native/` compares
them with plain Python's.

The commons is the exception. Its C owns its counts, and trusts the rows that the gate's own deciders pack.
"""
