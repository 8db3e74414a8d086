# A rare stage in a list was refused as a misspelling

Found by a model tester of the fixes on the hospital's side. Script: `rare_stage_in_list_refused`.

- **How it showed.** With six such patients a site, 'stage IV' got "Did you mean 'stage i'?".
- **Cause.** Since a registration no longer shows a rare value, a near miss is taken for a slip. Only digits were exempt.
- **Fix.** Roman numerals are too.
- **Test.** `test_swapped_letters_in_a_list_are_a_slip_and_another_stage_is_not`
- **Cost.** None.
