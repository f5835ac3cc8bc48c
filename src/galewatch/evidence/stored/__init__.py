"""Evidence as it leaves a process: in parts, in the fleet's numbers, and the same bytes from any slice."""
