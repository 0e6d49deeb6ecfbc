"""Copies of a worker's process, which predict other ranks' gradients so that none need cross."""
