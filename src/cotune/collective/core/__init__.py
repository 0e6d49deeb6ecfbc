"""Who sends which part of a gradient to whom."""
