# Many parameter groups overflowed a message

Ids: a lead of last. State: fixed.

A model saw a job with 1,504 parameter groups end with "a message of 118564... bytes". A rank's own part holds the recipe, which spelt out a dozen facts for each group, twice. At about 1,300 groups that passed a message's 1 MiB, so the first save failed the job.

The facts are now compressed, and the latest are kept only where they differ. With 3,000 groups and a scheduler the part takes 254 kB, or 85 bytes a group for 950 before.

Test: `test_a_ranks_own_part_fits_in_a_message_though_there_are_very_many_groups`.
