"""The statistics, in five packages by who runs them.

Only `site` reads patients' rows, and only what `disclosure` passes may leave it. A coordinator runs
`planning` and `combining`, which see nothing but `messages`. This file imports none of them, so that
importing one side never loads the other.
"""
