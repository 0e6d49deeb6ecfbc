"""Stock scripts under every interface, with faults, beside the stock library.

A row is a recipe, a column an interface, and a cell one kind of fault at a seeded place.
journal/table-of-scripts.md has the design and the runs.
"""
