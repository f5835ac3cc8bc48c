"""Something wrong with one machine, which a person must put right.

The machine's own executor pages for it, and not the gate, because the trouble may be that the log is stuck.
"""

import msgspec


class Trouble(msgspec.Struct, frozen=True):
    key: str
    """The same for as long as the cause lasts, such as `disk_full`."""
    summary: str
