# A true header with `race` and `payer` was taken for a patient's row

Found by a model tester of the clients and connectors. Script: `sound_header_refused_again`.

- **How it showed.** A file with `age`, `race`, `payer`, `treated`, `died` and `smoker`, of which the last three are also values, was refused as having no header. 0.3.0 read it.
- **Cause.** The fix for a first patient's rare word stopped counting any name above three or more levels.
- **Fix.** One such word is excused as a rare value. Any more count for a header.
- **Test.** `tests/data/sources/test_true_headers.py`.
- **Cost.** A headerless table whose first patient has two rare words, a word among figures, and no identifier, can pass at a site's first start.
