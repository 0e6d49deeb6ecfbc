"""Which releases work together: each talks to the one before it, and refuses any older.

Every connection opens with each end's release. Up to 0.5.1 none was named, so 0.5.0 is told from
0.5.1 by what it leaves out of its messages.
"""

Release = tuple[int, int]

RELEASE: Release = (0, 6)
PREVIOUS: Release = (0, 5)
# Taken for a peer that names none.
UNNAMED: Release = (0, 5)
# The end of a sentence that begins "it runs", for such a peer that lacks what 0.5.1 sends.
BEFORE_0_5_1 = "cotune 0.5.0, 0.4.0 or earlier, and this release works only with 0.5.1 or later"


def name_of(release: Release) -> str:
    return f"cotune {release[0]}.{release[1]}"
