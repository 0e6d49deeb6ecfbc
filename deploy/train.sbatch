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

# A node's Slurm name need not resolve. Slurm itself reaches it by its NodeAddr.
first=$(scontrol show hostnames "$SLURM_JOB_NODELIST" | head -n 1)
address=$(scontrol show node "$first" | sed -n 's/.*NodeAddr=\([^ ]*\).*/\1/p')
export MASTER_ADDR=${MASTER_ADDR:-${address:-$first}}

# If one worker dies, the others train on.
srun --cpus-per-task="$SLURM_CPUS_PER_TASK" --kill-on-bad-exit=0 python "$@"
status=$?

# Slurm 22.05 does not requeue a job that ends within its GraceTime, so wait to be ended.
while scontrol show job "$SLURM_JOB_ID" | grep -q 'PreemptTime=[0-9]'; do
    sleep 30
done
exit $status
