# A twin's fork reached the script's files, locks, handlers and threads

Ids: twins/1, twins/2, twins/4, twins/5, habits/1, versions/twin_fork_deadlocks_on_python_313, K19, K71. State: fixed.

Models found these, most of them from outside, in jobs with no option.

| how it showed | cause | test in `tests/pytorch/test_containment.py` |
| --- | --- | --- |
| 48 of 64 files were deleted, and a log's rows were written again | Other threads' `threading.local` objects were finalized in the copy before it was contained. | `test_a_copy_finalizes_other_threads_locals_to_no_effect` |
| The worker's gRPC calls got no answer | gRPC's hook ran in the copy, on the worker's descriptors. | `test_a_fork_leaves_the_originals_grpc_working`, `test_hooks_run_only_once_the_copy_is_contained` |
| A thread's HDF5 writes failed | It ran on while the copy still held its closed file, and so its lock. | `test_no_thread_meets_a_lock_that_it_has_given_up`, `test_a_copy_reads_a_mapped_file_and_keeps_no_lock_on_it` |
| A signal handler hung for good | It ran while the fork's hooks held their locks. | `test_a_handler_runs_once_the_forks_locks_are_free_and_its_exception_comes_out` |
| A handler's exception was swallowed | It passed for a twin's failure. | that one, and `test_a_handlers_exception_does_not_pass_for_a_twins_failure` in `test_twins.py` |
| A worker hung on Python 3.13 and later | It let other threads run while it held the runtime's lock on their list. | `test_a_fork_hangs_no_thread_that_begins_or_ends`, which shows it only there |
| The worker's OpenMP threads began to flush denormals | They were ended before each fork. | `test_the_original_keeps_its_openmp_threads_and_the_copy_has_its_own` |
| Native code in a twin could drain a named pipe | Only an audit hook stopped that. | `test_a_copy_changes_nothing` |
| SciPy's threaded FFT hung five twins | Its pool has no threads in a twin. | `test_a_copy_has_scipys_threaded_fft` |

**Fix.** [One native call](../the-fork-in-one-call.md) forks and contains the copy, for twins and for the trial of `resize_batches`.

**Cost.** Both now need the compiled module. The worker's other threads stand still until the copy is contained. A signal's handler waits for the fork's end, which once in a launch takes half a second longer if a library's hook hangs.
