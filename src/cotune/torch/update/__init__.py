"""From a backward pass to the optimizer's step."""
