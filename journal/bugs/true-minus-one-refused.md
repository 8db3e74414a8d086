# A true -1 was refused as a code for unknown, whatever the study said

**Found by** a model tester of the estimates. 0.3.0 has it too.

**How it showed.** A tenth of the treated got the drug on the day before admission. `days_to_drug <= 2` was refused at every site, and so was `days_to_drug >= -1 AND days_to_drug <= 2`.

**Cause.** A -1 below values that are otherwise never negative is taken for a code, even by a condition that names it.

**Fix.** In a condition that names -1, it is a value. A flag's third answer already had that rule. Larger codes do not get it, since 999 is also written as a bound that means none.

**Test.** `test_coding.py::test_minus_one_is_a_value_in_a_condition_that_names_it`

**Left.** `days_to_drug <= 2` alone is still refused, unless the column has under 32 other values: then -1 is always a value, and a later tester got -0.068 for -0.10 where it meant never (`test_minus_one_for_never_among_few_values`, expected to fail). A -1 for "never given" has the very same values, and would count those patients as treated.
