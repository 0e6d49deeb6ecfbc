"""What each of a job's settings would cost it, from what it and its family have reported."""
