"""Real models to train, with data that needs no download. They need the `torch` extra."""
