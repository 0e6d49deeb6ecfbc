# A failover at 400 jobs

**Problem.** The next configuration came 4 to 12 s after the leader was killed, where 0.4.0 took 2.2. The guess was the replay of 30 s of every job's steps. The log showed worse: for
a minute after a failover the leader saved a few changes in ten seconds, where it had saved a hundred.

All runs are live, of `benchmarks/control_plane.py` with 400 jobs on 96 pods, which make 1,400 steps a second.

**The roofline.** An election takes 0.5 s, and loading the ledger 0.3. A step costs the leader about 0.1 ms, spread thinly over decoding, the account and the tuner.
So 40,000 unsaved steps are 4 s. But a job needs only its own steps to be replayed before it can be changed.

| on three busy cores; each row adds to the last | killed, s | out of reach, s | versions a second, with no fault |
| --- | --- | --- | --- |
| at first | 2.3, 3.1, 3.4 | not run | 8.7, 13.3 |
| reports that ask for something go first; outlooks are made when needed; a quicker status and step | 8.0, 11.0 | 11.2, 32.6 | 8.6 |
| entries go ahead of routine saves; a job with 64 unsaved steps is saved after 10 s; swamped means a wait of 1 s, not 0.5 | 3.1, 3.9 | 8.7, 11.1 | 22.1 |
| leads complain unasked; a pin waits for no plan (on a busier machine) | 3.2, 3.6 | 6.9, 12.5 | 20.4 |
| slices of 2 ms; a new leader's first plan is never skipped. **On a quiet machine,** nine of each | 1.2 to 1.9 | 4.3 to 6.1 | |

The changes of one row were not timed apart, and the first row was not run on the quiet machine.

**The second row made it worse, and so showed the cause.** Decisions and routine saves of steps shared one queue, and one trace nearly filled a write of 12 kB. The fleet needed 13 saves a second, and a busy
leader made fewer writes than that. A decision was dropped at the next plan before it reached the front. The first row had only been lucky, as its first plan came before the queue had grown.
This held the tuner back with no fault too.

**A status cost 0.6 s of the leader's time in a failover's first 12,** as it asked every job about every link. The benchmark's own polls, like a scrape of the metrics, so slowed what they measured.

**A write takes some twenty turns of the loop,** so slices of 10 ms made it last 200 ms or more while reports were queued. A slice is now three times the rest of the turn, from 2 to 10 ms.

**A leader out of reach** was noticed only at a standby's next heartbeat after 4.5 s of silence. Leads now say so at once, and the takeover came after 3.1 to 3.3 s, not 3.6 to 5.7. One whose
messages had waited 0.5 s counted as swamped, which once put that off until 10 s.

On the three busy cores, twice each, the next configuration came 1.9 and 2.6 s after the leader was paused, and 13.0 and 14.5 s after all replicas were killed. When all leads called again at once, they were back in 11 and 16 s.

## Not done

- Standbys that hear every report would have nothing to replay. Each would need the leader's memory and most of a core, and reports would take three times as much of a grant.
- A new leader plans before it has fitted its families again. In a simulated fleet of 200 jobs it made 76 moves in ten seconds, where 10 were due. Holding jobs until their fit cut that to 45. But over 90 s the three
  runs made 164, 173 and 161 moves, so the moves were only early. That was left alone.
- A planning pass has a median of 120 ms, of which 16 outlooks take 55, a fit 30, the checks of losses 20 and the moves 15. Its worst ones were full garbage collections, of up to 420 ms in the simulator. Those are now rare.
  To reach 50 ms it would have to learn less in each pass, or learn in another process.
