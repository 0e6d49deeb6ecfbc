# A saving was scaled up from a wait for a core

Ids: N6. State: fixed.

A model saw `explain` claim 5.9 to 9.2 minutes for a job that was short of cores, though its exact gradients would all have crossed in 80 s.

With no monitor, the tuner takes a link's pace from the job's own crossings: their time over their bytes. At 0.35 bits a crossing is small, and much of its time may be a wait for a core. The owner's setting was priced at that pace,
which multiplied the wait by about 90. In a simulation where each crossing reads a second too long, a true saving of 5 minutes was given as 59 to 120. Two live runs beside busy loops claimed no more than their exact gradients needed to cross, and the first run
left no history, so that this was its cause is an inference.

Now the estimate and its lower end trust the measured pace only up to the size of the job's largest crossings. Further bytes go at the pace that the cluster file and the monitors prove. Where that cuts the twin's round by over a third,
no upper end is shown. The same simulation reads "at least 86 s". The tuner's choices do not use this figure.

Test: `test_small_crossings_that_wait_for_a_core_do_not_inflate_the_saving`.
