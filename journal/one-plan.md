# One plan for a fleet whose jobs may keep off the link
