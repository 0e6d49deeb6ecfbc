#!/bin/bash
# Run with: sbatch --export=ALL,COTUNE_TICKET=job.ticket train.sbatch train.py [ARGUMENT ...]
#SBATCH --job-name=train
#SBATCH --nodes=2
#SBATCH --ntasks-per-node=1
#SBATCH --cpus-per-task=8
#SBATCH --time=12:00:00
# A pre-empted job saves its last step, and resumes from it when Slurm starts it again.
#SBATCH --requeue
#SBATCH --open-mode=append

# Without a ticket the script would run on plain DDP.
: "${COTUNE_TICKET:?give a ticket that every node can read}"
export OMP_NUM_THREADS=$SLURM_CPUS_PER_TASK

# If one worker dies, the others train on.
srun --cpus-per-task="$SLURM_CPUS_PER_TASK" --kill-on-bad-exit=0 python "$@"
