"""Real clusters and toy jobs, shared by tests and benchmarks."""
