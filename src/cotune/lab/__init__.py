"""What evaluates the product: scenarios, the simulator, the testbed, workloads and rivals."""
