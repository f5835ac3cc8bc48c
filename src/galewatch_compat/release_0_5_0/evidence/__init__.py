"""Events: how they are parsed, packed into frames, and folded into conditions and premises."""
