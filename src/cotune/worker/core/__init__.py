"""State machines for a job's rounds, generations and lead."""
