"""Whatever is needed only to open the data of 0.4.0. `start.py` is the way in.

The log needs no conversion. The gate's state does, because 0.4.0 had no seals:

    its checkpoint ──0.4.0's fold, up to its last entry──▶ today's state ──▶ the log's first seal
"""
