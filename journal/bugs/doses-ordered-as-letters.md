# `dose >= '40mg'` took in 5mg

Found by a model tester of the clients and connectors. Script: `doses_ordered_as_letters`.

- **How it showed.** It gave -0.065 (-0.073 to -0.058) for -0.1, with no warning.
- **Cause.** The refusal of text that does not sort as its numbers do was made only for a bound that is a bare numeral.
- **Fix.** Any bound with a figure in it is also compared word by word and number by number. If that differs for some value, the site refuses. Codes such as I50 and 0DT40ZZ still sort by letter.
- **Test.** `test_text_whose_numbers_do_not_sort_as_its_letters_is_not_ordered`, `test_text_that_sorts_as_it_reads_is_ordered`
- **Cost.** None.
- **A wrong guess.** We expected the band 5-17 to be refused beside `>= '65-74'`. Both orders put it first, so the answer is right and it is not.
