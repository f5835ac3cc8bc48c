"""What 0.9.0 stored differently. `steps.py` applies each module to a checkpoint as plain data."""
