# Far workers found no new lead

Ids: none. State: fixed. A model found it, testing from outside. 0.5.0 has it too.

**How it showed.** With a round trip of 400 ms between pods, or full queues of 250 ms, the lead's death stopped the job. Each survivor took the lead and waited for the other.

**Cause.** A door got 1 s for the handshakes of TCP and TLS and a greeting.

**Fix.** TCP's handshake, which the kernel answers, shows the round trip. The door then gets eight of those besides its second. A machine that needs over a second for that handshake still counts as silent.

**Cost.** A far worker that is paused is waited for that much longer. It was not measured.

**Test.** `tests/worker/test_far_doors.py`.
