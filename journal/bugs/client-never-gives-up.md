# A command never gave up on coordinators that refused slowly

Found by a model tester of the core. Script: `client_never_gives_up`.

- **How it showed.** With etcd's ports closed, each write was refused after 4 s. 9 of 12 runs of `submit` were still silent at 100 s.
- **Cause.** Patience starts again whenever a coordinator that is working on the call answers a ping. Hedged attempts overlapped, so one always was.
- **Fix.** Only an attempt that began within the call's patience is waited for. Six runs ended in 12 to 15 s.
- **Test.** `test_a_call_is_given_up_though_coordinators_that_refuse_slowly_answer_pings`, which failed without it. Its first form, with a patience shorter than a refusal, passed either way.
- **Cost.** None.
