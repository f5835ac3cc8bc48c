"""Galewatch 0.5.0's gate, frozen, for opening the data of 0.5.0 and 0.4.0.

Those releases did not log what they decided, so only their own rules can work it out again from their logs.
`from_0_5/convert.py` runs this package as a process, once, at the upgrade.

Only this file, `__main__.py` and `pipe.py` are written by hand. `tests/formats/freeze_source.py` copies the
rest from the release, and a test checks that nobody has edited it. Nothing here imports `galewatch`.
"""
