# Packing can leave a job at 32 bits

Ids: K13. State: the first cause is fixed.

A model found it in [the last outside check](../last-outside-check-of-0.5.md). A job on three pods packed five steps, and its link then became quick. The tuner moved it to 32 bits, and kept it there for 195 steps.
Once the link was slow again, those took 1.2 to 3.4 s each, where packed ones take 0.35 to 0.65.

`Timing` learns a rung's bytes on the wire as a multiple of the bits that its coders report. Those are the bits of the pods' own payloads. With three pods or more a merged payload crosses too, and it packs far worse, so the
multiple was about 3.7. When packing stops, that multiplies 16 bits, and at 32 it is never measured again.

That cause rests on one record, and on the test below. There is a second: in two of three further runs, one with packing off, the same job never left 32 bits. Its bytes were under way for only 0.3 s
of a 1.6 s wait, so the tuner probably took the rest as fixed. Jobs on two pods always moved.

The multiple is now forgotten whenever packing begins or ends. That costs nothing. The second cause was not reproduced: two live sessions with a sparse table, on three pods capped at 2 Mb/s, left 32 bits after 4 and 7 steps.
So the tuner was not changed for it. A test that is expected to fail gives `Timing` the recorded times.

Test: `test_16_bits_look_cheaper_than_32_once_they_are_no_longer_packed`.
