"""A script's loader: read in its own order, dealt to workers, and resumed."""
