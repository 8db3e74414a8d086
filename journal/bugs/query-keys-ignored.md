# `?dry_run=true` queued a real study

Found by a model tester of the clients and connectors, as a lead. We reproduced it on a running network.

- **How it showed.** `POST /v1/studies?dry_run=true` queued a whole study, which spends ten times a dry run's share of the sites' budgets. A misspelt filter listed
  everything. A body that gave `dry_run` or `outcome` twice was taken at its last word.
- **Cause.** Handlers looked up only the parameters that they knew, and the JSON decoder keeps the last of two equal keys.
- **Fix.** A call from an analyst, auditor or operator gets 400 for a parameter that its route does not declare, and for a parameter or a key that it gives twice.
  Nodes are exempt, so that neighbouring releases can talk. So are the console's pages, and the calls that monitors make, such as health and metrics.
- **Test.** `test_a_call_that_could_be_misread_queues_nothing`, in `tests/end_to_end/test_studies.py`.
- **Cost.** A person's body is parsed twice. A program that added parameters of its own must drop them.
