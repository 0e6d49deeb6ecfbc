# A new lead forgot the absent pod

Id: K15. State: fixed where any heir survives.

A model found it in the audit, at seed 6102. Rank 0 was replaced while the other pod was away. A job that was pinned to stream then ran at 32 bits, and another was granted the whole link, twelve times the fleet's cap.

A new process knows no absent rank's pod, and counted those ranks in the pods that had answered. The job so seemed to lie in one pod, and to use no link.
Heirs now tell the lead each rank's last pod. Only they do, or a roll call would grow with the square of the workers. Every worker of a job of up to four is one.

Cost: about a byte for each rank, in up to 16 answers. It was not measured.

Test: `test_a_replaced_lead_learns_the_pods_of_absent_ranks_and_so_keeps_the_jobs_placing`.
