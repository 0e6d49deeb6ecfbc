"""Checks cotune's promises from outside, under faults. It reads none of cotune's own histories."""
