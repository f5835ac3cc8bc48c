"""The HTTP interface. A gateway keeps no state of its own, so any machine answers any request."""
