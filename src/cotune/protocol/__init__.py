"""State machines for rounds, the job lead, rejoining and pacing."""
