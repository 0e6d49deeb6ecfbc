# A damaged seat stops every replica

Ids: stores/2. State: open.

A model found it from outside. One flipped bit in the `seat` of the freshest replica's database passes that copy's check. After a cold restart it seeds the others, and all three nodes exit with a decoding error.

The ledger's checksum covers only `data/`, and nothing catches the error in `storage/ledger/seat.py`. The check of a copy should read the seat too. Not attempted, for lack of time, and it has no test yet.
