"""Chooses for the whole fleet at once, from each job's outlook and each link's forecast."""
