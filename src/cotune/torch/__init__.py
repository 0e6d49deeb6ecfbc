"""The library that a PyTorch training script uses."""
