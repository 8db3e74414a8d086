# A policy that changed while the table was out of reach was not kept

A reviewer's lead, which a model tester of the operator's tools also found. Script: `denial_without_table_not_kept`.

- **How it showed.** A standby or an old disk then answered for the denied column.
- **Cause.** The sealed policy travelled only with a registration, which needs the table.
- **Fix.** While the table is out of reach, an enquiry carries it. The list of columns follows when the table is back.
- **Test.** `test_a_column_that_is_denied_while_the_table_is_out_of_reach_stays_denied`
- **Cost.** Two calls and one record for each such change.
- **Not chosen.** Registering the last snapshot. On an old disk that would replace later rows' count with an earlier one.
