"""Packs bfloat16 values into fewer bytes, and gives back the very same bits."""
