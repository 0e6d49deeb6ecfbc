# Joined recordings were refused if each had a mark or a title

Ids: fleet/2. State: fixed.

A model found it from outside: `cat` of two files from Excel gave "bits: '\ufeffbits' is not a number". Only the first part could have a byte-order mark or a title.

A mark is now dropped at the start of any line. Lines above a later header are its title if none of their cells is a number, so a damaged last row is still an error. It costs nothing.

Tests: `tests/lab/test_joined_recordings.py`.
