"""The gate: the fold from committed entries to decisions, and the process around it.

    log ──▶ shard (evidence, votes) ──────statuses──▶ arbiter (rules, actions, the sequence) ──▶ decisions
     └──────────────── orders, claims, results ────────▶

`gate.py` joins the two. `server/` follows the log and serves the result, and `history/` stores it.
"""
