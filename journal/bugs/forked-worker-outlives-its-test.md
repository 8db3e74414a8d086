# A test of the workers failed now and then

Found by a run of the whole suite.

- **How it showed.** `test_a_worker_that_cannot_start_ends_no_study_and_is_a_fault_until_one_can` got a working worker while none could start. It passed when run again.
- **Cause, by reading.** A coordinator forks its first worker before it starts. A test that starts one in pytest's own process, and expects it to fail, leaves that worker in a module's list, and the next pool takes it. A real coordinator that fails exits.
- **Fix.** The workers' tests begin with that list empty.
