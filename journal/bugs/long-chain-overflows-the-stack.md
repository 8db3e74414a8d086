# An outcome at the end of a long chain of derived columns failed

Found by a model fixer, who tried the longest formulas on [another fix](divisors-left.md). It was shown in one process.

- **How it showed.** Seven derived columns of 35 operations each, after a quotient, gave `RecursionError`. The limits allow 64 each, and 0.3.0 answers.
- **Cause.** This release walks an outcome's formula through the columns that it names, to bound it. That takes several frames a step, and Python allows 1,000.
- **Fix.** A site raises Python's limit to eight frames for each step of the outcome.
- **Test.** `test_the_longest_chain_of_derived_columns_can_be_an_outcome`, which failed without it.
- **Cost.** None.
