# `restore_drops_offline_newcomer` (W77)

**It is open,** and has no expected failure.

- **Found by** a model tester of `3e5f3fee`.
- **How it showed.** A strict study published without two thirds of the patients.
- **Cause.** A forgotten hospital is listed only when it calls.
- **Fix.** [One was written](../paths/unmerged-offline-newcomer.patch), too late for the release. Its controls and the full suite were not run.
