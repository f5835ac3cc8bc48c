"""The state machines that follow a gate's dealer. `transport.py` says what every part must do."""
