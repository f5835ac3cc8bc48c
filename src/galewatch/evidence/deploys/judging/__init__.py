"""Decides whether a replaced version was well. `unanimous.Review` is the way in.

`testimony.py` says what each instance shows, `speakers.py` which instances count, and `verdicts.py` what they
come to together.
"""
