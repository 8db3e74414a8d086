# `--hide-names` listed chosen sites in the order of their real names

Found by a model tester of the clients and connectors, as a lead.

- **How it showed.** "We chose only Site 3, Site 2, Site 1" told which hospital was first in the alphabet.
- **Cause.** Each name was replaced where it stood.
- **Fix.** Lists of names are sorted by alias.
- **Test.** `test_a_list_of_hidden_sites_does_not_keep_the_order_of_their_names`
- **Cost.** None.
