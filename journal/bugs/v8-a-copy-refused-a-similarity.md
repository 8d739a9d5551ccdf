# `import --from` refused a similarity that the index defines

**How it showed.** Found by reading, before any release had it. A BM25 with a `b` of its own was listed as an obstacle, and with `--skip-unsupported` its fields would have been scored otherwise.

**The cause.** The survey tried each of its settings alone, and each field without them.

**The fix.** A similarity's settings stand or fall together, and fields are tried with them, as with analyzers.

**The test.** `a_similarity_is_taken_with_its_parameters_and_its_fields`, which failed first.
