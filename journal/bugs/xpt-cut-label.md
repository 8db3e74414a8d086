# A label that was cut inside a letter stopped a site

Found by a model tester of SAS and Stata files. Script: `xpt_cut_label_refuses_table`.

- **How it showed.** A transport file cuts labels at 40 bytes. If that split a letter, the site said that the file was not UTF-8, and advised cp1252, which would garble its other text. `encoding = "latin-1"` was refused too.
- **Cause.** With no encoding named, the library decodes strictly. It also passes the name to iconv, which knows other spellings than Python.
- **Tried and undone.** We sent every transport file through iconv, which drops a cut letter. The next tester found that a cp1252 "Sí" then read as "S" in silence: its last byte is also the start of a UTF-8 letter.
  We also turned each name into Python's standard one, and then no spelling of `euc-kr`, `euc-jp` or `macintosh` worked (`euc_encoding_refused`).
- **Fix.** Nothing uses the labels, so those of 40 bytes are blanked before the library sees the header. It costs nothing.
  In a cell the two cases cannot be told apart, so the message gives the remedy for each. A name that iconv lacks is refused with the way to spell it.
- **Tests.** The last four in `tests/data/sources/test_display_formats.py`.
