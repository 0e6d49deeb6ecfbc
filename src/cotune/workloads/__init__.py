"""Small real models, for the demo, the recordings and the benchmarks."""
