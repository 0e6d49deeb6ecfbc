# All ranks' keepsakes did not fit in one message

State: partly fixed.

A model found it by reading the fix in [keepsakes never left the lead's machine](keepsakes-never-left-the-leads-machine.md). An heir put every rank's keepsake in its answer to a new lead.
One measured 11,508 bytes, and a message holds 1 MiB. So from about 91 workers that split their own data, losing the lead would have made the heirs raise.

Now an answer holds its neighbours' keepsakes and one batch of the others, and the heirs take the batches in turn. At 256 workers there are five batches.

Cost: a job with more than one batch needs a surviving heir for each, or else the lost ranks' neighbours. Without them it goes back to its checkpoint.
No job of that size was run.

Still open, by reading, and with no test: a generation that only saves sends the lead the keepsakes of all absent ranks in one `Start`. That passes the limit if about 90 are absent.

Tests: `test_what_an_heir_offers_fits_in_a_message`, `test_a_few_heirs_offer_every_keepsake_between_them`.
