"""What the events say of conditions, facts and versions."""
