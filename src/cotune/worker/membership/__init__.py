"""Who is in a job: finding its lead, being one, and leaving."""
