"""What moves a study on: admission, closing rounds, and writing each next stage."""
