# 233. A replica that starts while no peer answers votes on a partial view

The manual admitted it. It shares its cause, fix, test and cost with [173](bug-173-unheard-witnesses.md).

**Checked later.** `tests/replica/causes/test_hearing_witnesses.py` fails if a worker is never new, and if having asked its peers is enough.
