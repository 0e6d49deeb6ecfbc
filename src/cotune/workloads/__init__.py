"""Where programs find the lab's workloads."""
