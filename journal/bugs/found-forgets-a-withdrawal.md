# `coordinator found`, given by mistake before a restore, forgot a withdrawal

Found by a model tester of the last fixes to the core. Script: `found_forgets_withdrawal`.

- **How it showed.** The site's older disk then answered, and was published.
- **Cause.** [`found` forgot the home's withdrawals](old-withdrawal-enters-new-network.md) whatever the authority.
- **Fix.** It does so only if the home has never served its present authority's network.
- **Test.** `test_a_new_network_does_not_inherit_the_withdrawals_of_its_founders_home[True]`.
- **Cost.** A network that is founded anew under the same authority keeps them.
