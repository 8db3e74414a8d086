# An empty `keys/pin-secret` was used without a word

Found by a model tester of the last fixes to the operator's tools. Script: `empty_secret_used_silently`.

- **How it showed.** `site check` passed. With `site_secret`, two unrelated networks gave the same summary, so anyone with the table could repeat the noise.
- **Cause.** Nothing checked the file, which hospitals copy by hand to a standby.
- **Fix.** A secret of under 16 bytes, or of zeros, is named as damaged, by `site check` and by the node.
- **Test.** `tests/site/test_damaged_secret.py`
- **Cost.** The node stops until the file is put back or deleted, even without `site_secret`, since it also seals the policy. A study that was waiting then went on.
