# After a diverged pin, a job left its owner's setting

Ids: none. State: fixed.

A model saw it once, live: on loopback, a job whose pin had diverged started again at 16 bits. Another repeated it with made-up measurements.

A job stays as written while its exchange is free in some rounds, since a busy machine spoils the means. That was forgotten at the first step under another setting, and set aside after any setting's failure. The restart then went by the means.

It is now kept from the last round at the owner's setting, and only a failure of that setting sets it aside. It cost nothing.

Test: `test_a_job_whose_exchange_was_free_goes_back_to_its_own_setting_when_a_pin_diverges`.
