"""The nuisance models as the Map and Fit rounds exchange them: feature maps, coefficients and curvature."""
