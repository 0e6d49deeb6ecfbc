# Lending a share of a cap

**Problem.** A `fleet_cap` is kept by splitting it into ceilings. A job that mirrors sends only its votes, but kept its whole share. With ten such jobs beside two senders, five sixths of the cap lay idle.
No job that could mirror ever sent, as a twelfth of the cap was too little for any.

## Options

| option | why it was or was not taken |
| --- | --- |
| Let ceilings overlap | The cap is a promise, and must hold while the controller is away |
| Lend the surplus, but choose settings as if nothing were lent | Nothing feeds back, so nothing can swing. But a job that could use the whole cap still mirrors |
| **Plan with the ceilings that jobs would have** | Taken. Each job is weighed at the ceiling that it would get as a sender, and is charged for what that takes from the other senders |

A lender keeps a quarter, since a mismatch makes it sum once. It keeps all if its checkpoints cross the spine, as a signal's save needs them to be quick. A resting job keeps all too, as its state must cross at its end.
Only the planner changed. The controller still raises a ceiling only into room that a committed cut has freed.

A cut takes effect at once, but a raise only with the next step. A job that returned at a quarter of a fortieth could spend half a minute on one sum. So it mirrors on until its ceiling has come.

## Figures

Simulated, one run each. Twelve jobs have 200 ms of compute and 400 steps. Times are over compute, and include about 0.15 for starting together under a cap.

| cap | jobs | before | after |
| --- | --- | --- | --- |
| 25 MB/s | two of 4 MB that cannot mirror, beside ten of 40 MB | 3.34 | 2.20 |
| 25 MB/s | one of 4 MB that can, beside eleven of 40 MB | 2.44 | 1.86 |
| 25 MB/s | one of weight 8 among twelve of 4 MB | 2.23 | 1.70 |
| 25 MB/s | all twelve of 4 MB | 2.22 | 2.19 |
| 75 MB/s | all twelve of 4 MB | 2.15 | 1.97 |

## Costs

Ceilings move more: reversals rose from about 0.2 to 0.4 to 0.8 a job-minute in these short runs. The lenders in the first row took 2.37 for 2.34.
A borrower that is killed [strands half](goodbyes.md) of a larger grant, and a lender half of a smaller one. The ceilings still add up to the cap, so a kill at random strands as much as before.

Stranded halves still compound. Each silent launch may be alive, and the third promise says what it then sends, so we found nothing that frees more and keeps that promise.

Twelve jobs that start together under a cap take 15 s to be all running. The first ones open at 32 bits with large ceilings, and each cut waits for such a round. That is not mended.
