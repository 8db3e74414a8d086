"""Study designs. The modules here do what a study does by default: augmented inverse probability weighting.

Any other design is one folder. It has a module of the same name for each part that it does differently, with
a subclass of the same name. docs/adding-a-design.md describes the parts.
"""
