"""Six models of as many kinds, on made-up data. They were once the unseen ones."""
