"""A small neural network that large sites train in turn, for shapes that products of atoms cannot follow."""
