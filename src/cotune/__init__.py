"""Joint tuning of gradient precision, send rate and accumulation for a fleet of training jobs."""
