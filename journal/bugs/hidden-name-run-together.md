# `--hide-names` left a variant called `nocounty` beside "Site 3"

Found by a model tester of the clients and connectors, as a lead.

- **How it showed.** The variant's line said that it excludes Site 3, and its name said which hospital that is.
- **Cause.** A name of under eight letters was sought only between the edges of words, since it may lie in another word by chance.
- **Fix.** A word of the analyst's that begins or ends with a name of five letters or more is hidden whole. So is a word in the name of a variant that chooses
  sites, if it holds any site's name, as `nomgh` does.
- **Test.** `test_a_name_that_is_run_together_with_a_word_is_hidden`, in `tests/console/test_hidden_names.py`.
- **Cost.** With a hospital called `north`, the level `northeast` is hidden too. A name of up to four letters still passes inside other words, or `west` would hide "lowest".
