"""The checks that follow the replay, promise by promise."""
