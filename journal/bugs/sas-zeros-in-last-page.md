# The zeros in a SAS file's last page became patients

Found by a model tester of the clients and connectors. Script: `sas_zero_tail`.

- **How it showed.** A copy that stopped inside its last page gave 97 patients of 400 with every value 0.
- **Cause.** Pages are padded with zeros, so the check of a file's last bytes was skipped for this format.
- **Fix.** Its last rows are read instead, as many as fill 512 bytes. If all are zeros, it is refused.
- **Test.** `test_the_zeros_in_the_last_page_of_a_sas_file_are_not_patients`
- **Cost.** None.
- **What no fix can tell.** A sound table of flags alone, sorted so that it ends in such rows, has the very bytes of an unfinished copy. The same tester showed that refusal in `sound_file_ending_in_zeros_refused`, which still fails. The message now says to save such a table as Parquet or CSV.
