"""What `testing/all` and `testing/reproducers/run` share."""
