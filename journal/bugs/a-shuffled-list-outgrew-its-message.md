# A shuffled list outgrew its message

Ids: job/18. State: fixed.

A model found it, testing from outside. A stream that shuffles its own list of 10,000 long addresses failed the job as its second epoch began.

The list was saved whole, twice, with a limit on its length and none on its bytes. A shuffled list is now saved as places in its sorted items, and all such attributes are held to 100 kB.
What does not fit is left out, and a resume in mid-epoch that needs it is refused for its order.

[The data contract](../data-contract.md) has since replaced that: a state that is too large is refused before the first step.

Test: `test_a_state_that_would_not_fit_in_a_message_is_refused_at_the_start`.
