"""Workers that follow a recording and send real bytes."""
