"""Real models to train, with data that needs no download.

They need the `torch` extra, and those from the model hub need the `lab` extra.
"""
