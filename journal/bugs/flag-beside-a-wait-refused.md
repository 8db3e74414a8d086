# `readmitted = 1 AND days_to_readmit <= 30` was refused where some were lost to follow-up

Found by a model tester of the last fixes to the estimates. Script: `lost_patients_with_wait_refused`.

- **How it showed.** With the flag blank for the 20% who were lost, every site blamed the wait. The first remedy gave -0.078 for -0.1. The same study with a date was refused too.
- **Cause.** The check on left joins counted everyone whose outcome was unknown and whose wait was blank, though it was the flag's blank that made it unknown.
- **Fix.** Each patient whom the flag marks as no, with a blank wait, excuses one whose flag is blank. A flag that came from the same join marks nobody so. The study gives -0.095.
- **Test.** `test_a_flag_beside_a_wait_can_say_what_its_blanks_mean`, whose two sound cases failed without it.
- **Cost.** None.
- **Limit.** With a date, a study that lost 55% is still refused. Excusing several for each would let one patient move that decision by more than its noise.
