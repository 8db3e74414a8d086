# A second export passed if each file had its own random name

**Found by** a tester (`second_export_of_many_files_passes`). 40,000 patients were read as 80,007, in 0.5.0 too.

**Cause.** Each random name was taken for a whole export, and only two pairs were compared.

**Fix.** The oldest and the newest run are also compared with all the rest, and the older half with the newer. A column with one value in the oldest file and another in the newest is left out, since the rest may hold both.

**Test.** `test_a_second_export_is_refused_though_each_file_has_its_own_name`.
