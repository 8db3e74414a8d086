# The gate hid that a fit did not converge

Left as a lead by a reader of the gate, and confirmed with a fit that was made to stall.

- **How it showed.** The site said only that it "cannot contribute, for a reason that it may not release".
- **Cause.** The reason named the model `control 2`, and the gate withholds any number that the analyst did not write. Proxies' models have numbers too. We read every other refusal for numbers of its own, and found none.
- **Fix.** The reason names only the kind of model. The gate is as strict as before.
- **Test.** `test_the_gate_releases_that_a_later_controls_fit_did_not_converge`
- **Cost.** It does not say which control or proxy.
