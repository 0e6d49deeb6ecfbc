"""One self-contained HTML page from a history."""
