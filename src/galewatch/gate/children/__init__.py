"""A gate in several processes. The one on the gate's port is the history, and the others are its children."""
