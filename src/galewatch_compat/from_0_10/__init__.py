"""What 0.10.0 stored differently. `steps.py` applies each module to a checkpoint as plain data."""
