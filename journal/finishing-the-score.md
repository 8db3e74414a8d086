# Finishing the score of histories

The trials are being written up.
