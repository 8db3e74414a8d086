"""Where a hospital's rows come from: flat tables in `sources`, and event tables in `omop`."""
