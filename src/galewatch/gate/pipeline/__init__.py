"""What lies between a gate's history and its log: the dealer and its parts, in one process or in many.

`api.py` has the interface. `local.py` runs them all in the history's process. `processes.py` gives each a
process of its own (`part_process.py`), on the machines that `placement.py` chooses.
"""
