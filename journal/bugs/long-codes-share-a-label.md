# Two long codes had one label

Found by a model tester of the clients and connectors. Script: `long_codes_share_a_label`.

- **How it showed.** 4329847 and 4329848 were both 4.32985e+06 in the console, the report and `predict`.
- **Cause.** Values were shown to six digits.
- **Fix.** A whole number keeps all its digits.
- **Test.** `test_long_codes_keep_labels_of_their_own`
- **Cost.** None.
