"""The former home of these types, which goes with the commons that reads targets' states."""

from galewatch.gate.exchange import LAST, PAGE_AFTER_S, Ask, Block

__all__ = ["LAST", "PAGE_AFTER_S", "Ask", "Block"]
