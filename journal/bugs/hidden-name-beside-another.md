# `--hide-names` printed the variant `nocountyOrMercy` as "nocountyOrSite 2"

Found by a model tester of privacy and the recent fixes.

- **Cause.** [Words that hold a name](hidden-name-run-together.md) were sought after the marked names had been replaced, when this word was no longer the variant's.
- **Fix.** A word of such a variant's name that still holds a name, once the marked ones are taken out, is hidden whole before anything is replaced.
- **Test.** `test_a_name_that_is_run_together_is_hidden_beside_another`, in `tests/console/test_hidden_names.py`.
