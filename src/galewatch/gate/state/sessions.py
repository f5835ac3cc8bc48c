"""A worker's session is named so that a gate can tell its own release's workers from those of 0.8.0.

In the middle of an upgrade both write to one log. A worker of 0.8.0 then joins again and again, though no
gate answers it. If that counted as being heard, it would be given groups and never vote for them.
"""

import re
import secrets

_OF_0_8_0 = re.compile("[0-9a-f]{12}")


def new_session() -> str:
    return f"s-{secrets.token_hex(6)}"


def is_of_0_8_0(session: str) -> bool:
    return bool(_OF_0_8_0.fullmatch(session))
