# `--hide-names` kept the real names' order in sentences

Found by a model tester of the fixes to tables and sites. Script: `hidden_names_in_real_order`.

- **How it showed.** "leaves out Site 5, Site 2, Site 6".
- **Cause.** The fix for [hidden-names-in-order](hidden-names-in-order.md) sorted only some fields.
- **Fix.** Runs of aliases in sentences, and an omission's sites, are sorted too. An older test had pinned the leaking order, and now pins the sorted one.
- **Test.** `test_a_sentence_does_not_keep_the_order_of_the_names_either`
- **Cost.** None.
