# Noise in the score of histories

It follows [finishing the score](finishing-the-score.md), and takes up three faults that that change left.
