"""An independent judge of recorded runs. It knows the public interface and nothing of the gate."""
