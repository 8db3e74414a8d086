# An upgraded site sent answers that it had kept from 0.5.0

**Found by** a tester (`upgraded_omop_site_repeats_refused`). A repeated study failed. It was in no release.

**Cause.** A site keys its kept answers by the package's version, which had not been raised with the protocol.

**Fix.** The version is raised. The tester's script passed once it was, and no test of the project shows it.
