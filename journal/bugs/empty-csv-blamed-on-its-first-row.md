# An empty CSV file was said to begin with a patient's values

**Found by** a tester.

**Cause.** One message served every file in which no header was found.

**Fix.** An empty file is called empty.

**Test.** `test_an_empty_file_is_called_empty`.
