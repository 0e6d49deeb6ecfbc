"""Live races against outside methods: the parts of `peers.py` and `fleet.py`, and their sweep."""
