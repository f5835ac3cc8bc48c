"""Finds a process that hangs. The process keeps up a `pulse`, and its parent keeps a `watch` on that."""
