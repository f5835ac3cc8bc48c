"""A survey by 0.9.0 held a sign of life for every host and tenant. Today's says which it has one for."""

from typing import Any

import numpy as np

from galewatch.evidence.fleet import SIGN, SLOT


def name_surveyed_targets(state: dict[str, Any]) -> None:
    for name, section in state.items():
        if name.startswith("partition") and (view := section.get("observed", {}).get("view")):
            view["signs"] = view.pop("signs_of_life", {})
            view["awaited"] = {
                of: np.arange(len(signs) // SIGN.itemsize, dtype=SLOT).tobytes()
                for of, signs in view["signs"].items()
            }
