# Two alarms that were not bugs

**A test run that seemed to hang.** One run was ended at 99% after nine minutes, on an idle machine. We first suspected the worker pool, then the simulator's shutdown:
750 closings of a pool in mid-job, and over 80 runs of the tests near them, hung nowhere. A full run with a limit of 240 s a test named it at once.
`test_the_kernels_pass_their_tests_under_sanitizers` takes 197 s alone, and in that run it had begun last. The search did find [a lost signal](bugs/stop-lost-while-tidying.md).

**Subtraction that seemed to show patients.** The script `one_patient_difference` began to fail, with 16 of 20 outcomes told against a limit of 15, after a new field in the request redrew its noise.
It takes the best of ten measures on 20 patients. Over seven seeds this release's mean is 72% and 0.3.0's is 71%. With 200 patients and 800 studies, the ten measures told 48% to 57%.
So the script still fails on its own seed, by chance.
Release 0.5.0 fails it too: on one of seeds 1 to 14, with 85%. Its mean over the first seven is 71%, as is that of the code with decoys, which failed on two.
