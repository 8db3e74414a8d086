# Long codes in doubles were written with an exponent

Found by a model tester of the connectors. Script: `long_codes_as_text`.

- **How it showed.** 50458057830 became 5.045805783e+10, so IN missed it: -0.061 for -0.1.
- **Cause.** Arrow's cast spelt the numbers, and `:g` spelt those under `[codes]`.
- **Fix.** `sources/texts.py` spells every type, for `text`, `[codes]` and identifiers. PostgreSQL sends such a
  `numeric` as digits. Codes too long for a double set their column aside.
- **Test.** `tests/data/sources/test_every_format.py` and `test_formats.py`
- **Cost.** None.
