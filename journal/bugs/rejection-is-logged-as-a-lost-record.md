# A rejection came back as a refusal that the site had never sent

Found by a model tester of the core, in 0.7.0. Outside script: `rejection_is_logged_as_a_lost_record`.

- **How it showed.** After a plain restart the site logged `record_lost`, and its log gained that refusal.
- **Cause.** The stand-in for a rejection replaced the site's summary, and receipts took it for the site's own.
- **Fix.** A stand-in keeps the answer that it replaces, and receipts give that.
- **Test.** `tests/coordinator/test_consent.py`
