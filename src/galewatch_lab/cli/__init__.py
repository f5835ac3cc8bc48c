"""The harness's commands: the benchmark, chaos, the checker, the demo and the simulator."""
