# The documents disagreed again

Ids: K17. State: the documents agree with each other. Six places differ from the brief.

A model that listed the promises of 0.5.0 found 25 contradictions. The numbers below are its own. No test covers prose, and the mending cost nothing.

## With the brief

| | the brief | the product | why that stays |
| --- | --- | --- | --- |
| 1, 2 | One joint choice wins back 15 to 40% | A job keeps its batch by default, and `joint` gains little | A wider default would harm models. The gain needs work on speed |
| 3 | Each worker keeps to its share | Each job does. A session's collectives and the store's copies are now paced too | Only gateways send data over the spine. What is still unpaced is in the README |
| 4 | Workers without a controller keep their configuration | They keep its version and setting, but use half of a binding ceiling | A ceiling is a limit, so using less breaks none. Using all would let a relaunch pass the cap, or wait for good |
| 5 | No unsaved precision | A streamed step's bits vary within what the saved setting fixes | Each piece says how it is coded, so no sum mixes precisions |
| 6 | A failover loses no learning | It loses up to 30 s of measurements if the job's lead dies too, and a stall that is too short to see can recur | The second is an open bug |

## With each other

| | now |
| --- | --- |
| 7, 17 | A `min_bits` of 2 or less allows streaming, and the fewest bits need it |
| 8 | [A session's collectives](a-sessions-collectives-crossed-in-the-clear.md) are sealed and paced |
| 9 | The promise says when a step is *only* stashed. Behind a slow upload it is stashed *as well* |
| 10 | The claim that a job with `state` loses no step to any signal is gone. Only a whole step is saved, and the README lists the cases that are bugs |
| 11 | The contract points to the rules for streaming pods and trainers, which are unchanged |
| 12, 13, 14 | The store's page says what crosses, that the two caps add up, and that a whole pod may be lost |
| 15, 16, 18, 19, 20, 22, 24 | The page, help text or table that was wrong has been mended. Packing's 4 to 10 bits are for links under the 32 Mb/s a core at which it sends 11 |
| 21 | The way back is from 0.5.0 on. The step from 0.4.0 refuses before it changes anything |
| 23 | See [the short last step](../../README.md) |
| 25 | The limit of 1.05 stays promised, and its miss stays listed, as only work on speed can mend it |
