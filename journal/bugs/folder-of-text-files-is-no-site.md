# A hospital whose tables were `.txt` files was dropped in silence

Found in 0.6.0 by `folder_of_text_files_is_no_site`. `run` published for two hospitals of three, and nothing named the third.

**Cause.** A folder counted as a site only if some file in it had a suffix that is read. Any other folder was passed over, though a loose file of the same kind was an error.

**Fix.** OMOP tables may end in `.txt`, so that hospital is now in the result. A folder is judged by the test that loose files already had, so one with a table in any format is an error. Every other folder, and every broken link, is named on standard error, since an empty one may be a disk that is not mounted. Only a network's own home is passed over.

Refusing every such folder was the other choice. It would stop anyone who keeps notes or reports beside the tables, as 0.6.0 allowed.

**Tests.** `test_tables_may_be_txt_files_and_a_note_is_no_table`, `test_a_folder_of_tables_in_any_format_is_not_left_out_in_silence` and `test_a_folder_with_no_table_is_named_unless_it_is_a_home`.
