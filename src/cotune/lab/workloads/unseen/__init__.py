"""Models for final figures only. Until then, run nothing but their exact recipes.

They were written without sight of the exchange that they judge, and tuned by exact training alone.
"""
