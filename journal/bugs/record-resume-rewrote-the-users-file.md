# `record --resume` rewrote the user's file

Ids: inputs/4. State: fixed.

A model found it, testing from outside. Other columns, titles, remarks and the rows after a `nan` were gone, and a row that nobody had measured was added.

The file was written anew from the runs that had been parsed. Its bytes are now kept, and new runs follow under a header of their own. Release 0.3.0 reads such a file rightly only if both headers have the same columns.

Test: `test_adding_to_a_recording_keeps_every_byte_of_it`.
