"""Galewatch: a replicated on-call agent. `docs/architecture.md` is the map."""
