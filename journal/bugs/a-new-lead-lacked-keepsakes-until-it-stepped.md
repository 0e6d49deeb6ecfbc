# A new lead lacked keepsakes until it had stepped

Ids: ways/6. State: fixed.

A model found it, testing from outside. A streaming job whose ranks split the data lost its lead, and then another rank before the next step. It gave up 36 steps that a living rank held.

Heirs offered all keepsakes only to a lead that had not been in the last generation. But a generation that only settles renews none, so the new lead still lacked some.

Now heirs also offer them while any that they hold is older than the last generation. Cost: larger answers to such a roll call.

The lead has since come to ask for just those that it lacks, which replaced that rule.

Test: `test_it_goes_on_from_its_last_step_when_the_lead_and_all_heirs_are_lost`.
