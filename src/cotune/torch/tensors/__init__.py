"""The memory of a model's gradients, weights and buffers."""
