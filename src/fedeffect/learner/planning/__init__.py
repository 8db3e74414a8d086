"""The coordinator's half of the Map and Fit rounds: one feature map, and one pooled fit."""
