# A label that was cut inside a letter stopped a site

Found by a model tester of SAS and Stata files. Script: `xpt_cut_label_refuses_table`.

- **How it showed.** A transport file cuts labels at 40 bytes. If that split a letter, the site said that the file was not UTF-8, and advised cp1252. `encoding = "latin-1"` was refused too.
- **Cause.** With no encoding named, the library decodes strictly. It also passes the name to iconv, which knows other spellings than Python.
- **Fix.** A transport file's text goes through iconv, which drops a cut letter. A name that iconv lacks is refused with the way to spell it.
- **Undone.** We first turned each name into Python's standard one. The next tester found that no spelling of `euc-kr`, `euc-jp` or `macintosh` then worked, in `euc_encoding_refused`.
- **Test.** `test_a_transport_file_may_cut_its_text_inside_a_letter`
- **Cost.** Not measured.
