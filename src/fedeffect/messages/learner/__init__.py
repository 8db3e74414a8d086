"""What both ends of the learner's rounds agree on: the shared models, the requests and their sums."""
