# Old rows were scored with a new extract's encoding

Found by a model tester of a hospital's node, in `study_mixes_two_extracts`. [The entry on planning](outsider-shapes-study.md) has the cause, the fix and the test.
