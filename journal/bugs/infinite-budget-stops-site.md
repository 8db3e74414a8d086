# A policy with `budget = inf` stopped its site for good

Found by a model tester of the fixes on the hospital's side. Script: `budget_inf_stops_site`.

- **How it showed.** After a restart the site never registered again, even once the policy was changed.
- **Cause.** The sealed copy of the policy that the network keeps was JSON, which writes infinity as null.
- **Fix.** It is MessagePack.
- **Test.** `test_a_policy_with_no_limit_on_the_budget_outlasts_restarts`
- **Cost.** None.
