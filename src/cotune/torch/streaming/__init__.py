"""One worker's side of streaming. The cluster's engine and the emulation both run it."""
