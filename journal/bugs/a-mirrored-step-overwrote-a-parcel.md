# A mirrored step overwrote a parcel

State: fixed before any release.

A summed step sends a lone worker's gradient uncopied, and keeps it to send again if a link breaks. The next step's sum goes into that memory. That is safe in a summed step, whose sum
needs a chunk from every pod, which shows that all have committed. A mirrored step's sum waits for no pod. So a link that broke just then delivered the wrong values, and the job failed, as its weights differed.

A model found it by reading. A worker now copies its parcels as it commits a summed step whose successor is mirrored. Copying at each send would have cost every summed step a pass.

Test: `test_a_plain_sum_is_sent_again_unharmed_by_the_mirrored_step_after_it`.
