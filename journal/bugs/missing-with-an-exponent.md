# `missing = ["1e30"]` left that number in

Found by a model tester of the clients and connectors, as a lead.

- **How it showed.** It was blanked only where a CSV cell was spelt exactly so.
- **Cause.** A code with an exponent was taken for a word.
- **Fix.** It is a number too.
- **Test.** `test_a_code_for_a_blank_may_have_an_exponent`
- **Cost.** None.
