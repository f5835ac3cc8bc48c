"""Opens the data of 0.4.0 and 0.5.0. `convert.py` is the way in.

Those releases did not log what they decided, so their own rules must fold their logs once more. A frozen copy
of them, `galewatch_0_5_0`, does that in a process of its own:

    0.5.0's seal ───────its fold, up to the last confirmed mark──▶ a snapshot in 0.5.0's layout
    0.4.0's checkpoint ──its fold, up to its last entry──────────▶
"""
