# A serial number in OpenSSL's spelling revoked nobody

Found by a model tester of the core. Script: `revocation_in_capitals`.

**Cause.** Serial numbers were compared as text, so capitals or a leading zero were acknowledged and matched nothing.

**Fix.** They are read as numbers, in stored records and homes too, so such a revocation of an earlier release takes effect at the upgrade. Anything else gets a 400.

**Test.** `test_a_serial_number_is_read_however_it_is_spelt`.
